package org.deskfarm.client.table;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.ListJobs;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.query.Cutter;
import org.deskfarm.sql.change.StatementReader;
import org.deskfarm.sql.change.TableStatement;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.jspecify.annotations.Nullable;

/** Runs the statements that make, change or drop a declared table. */
public final class TableStatements {
  interface Planning {
    /** Null if there is nothing to do. */
    @Nullable SubmitJob plan(ChangeDraft draft) throws IOException, InterruptedException;
  }

  private final Names names;
  private final Tables tables;
  private final Queries queries;
  private final Jobs jobs;

  public TableStatements(Names names, Tables tables, Queries queries, Jobs jobs) {
    this.tables = tables;
    this.names = names;
    this.queries = queries;
    this.jobs = jobs;
  }

  /**
   * Waits for any other writer of the table, and then submits the change.
   *
   * @param job with no output
   * @return empty if the statement needed no job, and is done
   * @throws RefusedStatementException with the reason
   */
  public Optional<JobStatus> submit(
      QueryPlanner planner, Queries.Statement statement, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    TableStatement read = StatementReader.read(statement.text(), planner);
    if (read instanceof TableStatement.Drop drop) {
      drop(drop);
      return Optional.empty();
    }
    return submit(
        read.path(),
        () -> new ChangeDraft(queries, planner, statement, job, watcher),
        draft -> plan(read, draft),
        watcher);
  }

  /**
   * Writes about this share of a table anew, without its dead rows. It waits as {@link #submit}
   * does.
   *
   * @return empty if none of it would gain by that
   */
  public Optional<JobStatus> compact(
      QueryPlanner planner, String path, double share, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    var statement =
        new Queries.Statement(
            "compact " + path, Map.of(), Cutter.usualLimits(job.getProgram().getMemoryBytes()));
    return submit(
        path,
        () -> new ChangeDraft(queries, planner, statement, job, watcher),
        draft -> {
          requireTable(path);
          return Compactor.plan(draft, draft.open(path), share);
        },
        watcher);
  }

  /** Each of its commits is a job like this one. */
  public Eraser eraser(QueryPlanner planner, String path, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    requireTable(path);
    return new Eraser(names, this, jobs, path, drafts(planner, job, watcher), watcher);
  }

  /** For changes that no statement spells, and which go by their job's name. */
  private Supplier<ChangeDraft> drafts(QueryPlanner planner, SubmitJob job, Jobs.Watcher watcher) {
    var statement =
        new Queries.Statement(
            job.getName(), Map.of(), Cutter.usualLimits(job.getProgram().getMemoryBytes()));
    return () -> new ChangeDraft(queries, planner, statement, job, watcher);
  }

  /** Whether this very path is a declared table or a view. */
  public boolean isTable(String path) throws IOException, InterruptedException {
    try {
      return find(path).filter(Entry::getTable).isPresent();
    } catch (Refused refused) {
      if (refused.reason() == Refusal.Reason.FORBIDDEN) {
        return false;
      }
      throw refused;
    }
  }

  /** For a sync. Each of its commits is a job like this one. */
  public TableLoader loader(QueryPlanner planner, String path, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    requireTable(path);
    return new TableLoader(names, this, tables, jobs, path, drafts(planner, job, watcher), watcher);
  }

  /** What {@link #submit} would, if it would start a job. */
  public Optional<SubmitJob> plan(
      QueryPlanner planner, Queries.Statement statement, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    return Optional.ofNullable(
        plan(
            StatementReader.read(statement.text(), planner),
            new ChangeDraft(queries, planner, statement, job, watcher)));
  }

  private @Nullable SubmitJob plan(TableStatement statement, ChangeDraft draft)
      throws IOException, InterruptedException {
    return switch (statement) {
      case TableStatement.Create create ->
          create.ifAbsent() && isTable(create.path()) ? null : draft.create(create);
      case TableStatement.Change change -> {
        requireTable(change.path());
        yield draft.change(
            draft.open(change.path()), change.rows(), TableChange.newBuilder(), _ -> true);
      }
      case TableStatement.CreateView view -> {
        Optional<Entry> old = find(view.path());
        if (old.filter(Entry::getView).isEmpty() && old.isPresent() && view.replaces()) {
          throw new NotATable(view.path() + " is no view, so a view can't replace it");
        }
        yield view.ifAbsent() && old.filter(Entry::getView).isPresent() ? null : draft.create(view);
      }
      case TableStatement.Drop _ -> null;
    };
  }

  /** It tries for as long as it is other writers who get in first. */
  Optional<JobStatus> submit(
      String path, Supplier<ChangeDraft> drafts, Planning planning, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    long lastWriter = 0;
    for (int tries = 1; ; tries++) {
      try {
        SubmitJob change = planning.plan(drafts.get());
        return change == null ? Optional.empty() : Optional.of(jobs.submit(change));
      } catch (Refused refused) {
        if (refused.reason() != Refusal.Reason.CHANGED) {
          throw refused;
        }
        long running = refused.toMessage().getWriter();
        JobStatus writer = running != 0 ? jobs.status(running) : latestWriter(path);
        if (writer.getJob() != lastWriter && writer.getJob() != 0) {
          lastWriter = jobs.await(writer, watcher).getJob();
          tries = 0;
        } else if (tries == Jobs.MOST_SUBMITS) {
          throw refused;
        }
      }
    }
  }

  /** Not another user's that still runs. Its number is 0 if none is known. */
  private JobStatus latestWriter(String path) throws IOException, InterruptedException {
    List<JobStatus> writers = jobs.list(ListJobs.newBuilder().setOutput(path).build());
    return writers.isEmpty() ? JobStatus.getDefaultInstance() : writers.getLast();
  }

  void requireTable(String path) throws IOException, InterruptedException {
    List<Entry> found = names.find(path);
    if (found.stream().anyMatch(Entry::getView)) {
      throw new NotATable(path + " is a view; change the tables that it reads");
    } else if (!found.stream().allMatch(Entry::getTable)) {
      throw StoredTable.notDeclared(path);
    }
  }

  private void drop(TableStatement.Drop drop) throws IOException, InterruptedException {
    Optional<Entry> found = find(drop.path());
    if (found.isEmpty() && !drop.ifPresent()) {
      throw new NotATable(drop.path() + " does not exist");
    } else if (found.isPresent()) {
      if (!found.get().getTable() || drop.view() != found.get().getView()) {
        throw new NotATable(
            "%s is no %s; `deskfarm rm` removes anything"
                .formatted(drop.path(), drop.view() ? "view" : "declared table"));
      }
      var _ = names.remove(found.get().getPath(), true, false);
    }
  }

  /** What has just this name, which is no pattern. */
  private Optional<Entry> find(String path) throws IOException, InterruptedException {
    try {
      String name = Spellings.composed(Paths.tidy(path));
      return names.find(path).stream()
          .filter(entry -> Spellings.composed(entry.getPath()).equals(name))
          .findAny();
    } catch (Refused refused) {
      // Whatever is then done with the name says what is wrong with it.
      if (refused.reason() == Refusal.Reason.NOT_FOUND
          || refused.reason() == Refusal.Reason.INVALID) {
        return Optional.empty();
      }
      throw refused;
    }
  }
}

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
import org.deskfarm.format.wire.GivenToken;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.ListJobs;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableDrop;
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

  private interface Attempt {
    Optional<JobStatus> make(ChangeDraft draft) throws IOException, InterruptedException;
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
   * @return empty if the statement needed no job, and is done. One whose token has acted before is
   *     {@code repeated}
   * @throws RefusedStatementException with the reason
   */
  public Optional<JobStatus> submit(
      QueryPlanner planner, Queries.Statement statement, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    TableStatement read = StatementReader.read(statement.text(), planner);
    GivenToken token = token(read.path(), statement, job);
    return inTurn(
        read.path(),
        () -> new ChangeDraft(queries, planner, statement, job, watcher),
        draft -> {
          Optional<JobStatus> done = spent(token);
          if (done.isPresent() && !read.dependsOnInput()) {
            return done;
          } else if (read instanceof TableStatement.Drop drop) {
            drop(drop, token);
            return Optional.empty();
          }
          try {
            return submit(plan(read, draft, !job.getToken().isEmpty()));
          } catch (Refused | NotATable | RefusedStatementException unfit) {
            if (done.isEmpty()
                || (unfit instanceof Refused refused
                    && refused.reason() != Refusal.Reason.NOT_FOUND)) {
              throw unfit;
            }
            return unplannable(done.get(), unfit);
          }
        },
        watcher);
  }

  /** Input that is gone has nothing new to give. Any other flaw may be that of new input. */
  private static Optional<JobStatus> unplannable(JobStatus done, Exception unfit) {
    if (unfit instanceof Refused) {
      return Optional.of(done);
    }
    throw new RefusedStatementException(
        "Job %d has run this statement under that token, and it no longer fits its tables. Leave it out, or mend it and give new tokens to it and to the statements that are to follow it.\n%s"
            .formatted(done.getJob(), unfit.getMessage()));
  }

  private static GivenToken token(String path, Queries.Statement statement, SubmitJob job) {
    return GivenToken.newBuilder()
        .setTable(path)
        .setToken(job.getToken())
        .setStatementDigest(QueryPlanner.digest(statement.text()))
        .setParametersDigest(QueryPlanner.digest(statement.parameters()))
        .build();
  }

  private Optional<JobStatus> spent(GivenToken token) throws IOException, InterruptedException {
    return token.getToken().isEmpty() ? Optional.empty() : jobs.findToken(token);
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
    Optional<JobStatus> done = spent(token(path, statement, job));
    if (done.isPresent()) {
      return done;
    }
    return submit(
        path,
        () -> new ChangeDraft(queries, planner, statement, job, watcher),
        draft -> {
          requireTable(path);
          return Compactor.plan(draft, draft.open(path), share);
        },
        watcher);
  }

  /** Each of its commits is a job like this one. Any jobs that it follows must have committed. */
  public Eraser eraser(QueryPlanner planner, String path, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    requireTable(path);
    // Its first commit leaves the table other than the jobs that it has followed did.
    SubmitJob each = job.toBuilder().clearAfter().build();
    return new Eraser(names, this, jobs, path, drafts(planner, each, watcher), watcher);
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
            new ChangeDraft(queries, planner, statement, job, watcher),
            !job.getToken().isEmpty()));
  }

  private @Nullable SubmitJob plan(TableStatement statement, ChangeDraft draft, boolean hasToken)
      throws IOException, InterruptedException {
    return switch (statement) {
      case TableStatement.Create create when create.ifAbsent() && isTable(create.path()) ->
          hasToken ? draft.nothing(create.path()) : null;
      case TableStatement.Create create -> draft.create(create, names);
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
        if (view.ifAbsent() && old.filter(Entry::getView).isPresent()) {
          yield hasToken ? draft.nothing(view.path()) : null;
        }
        yield draft.create(view);
      }
      case TableStatement.Drop _ -> null;
    };
  }

  /** It waits its turn, as a statement does. */
  Optional<JobStatus> submit(
      String path, Supplier<ChangeDraft> drafts, Planning planning, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    return inTurn(path, drafts, draft -> submit(planning.plan(draft)), watcher);
  }

  private Optional<JobStatus> submit(@Nullable SubmitJob change)
      throws IOException, InterruptedException {
    return change == null ? Optional.empty() : Optional.of(jobs.submit(change));
  }

  /** It tries for as long as it is other writers who get in first. */
  private Optional<JobStatus> inTurn(
      String path, Supplier<ChangeDraft> drafts, Attempt attempt, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    long lastWriter = 0;
    var replanning = new Replanning(jobs);
    for (int tries = 1; ; tries++) {
      ChangeDraft draft = drafts.get();
      try {
        return attempt.make(draft);
      } catch (Refused refused) {
        if (refused.reason() != Refusal.Reason.CHANGED) {
          throw refused;
        }
        long running = refused.toMessage().getWriter();
        JobStatus writer = running != 0 ? jobs.status(running) : latestWriter(path);
        if (writer.getJob() != lastWriter && writer.getJob() != 0) {
          lastWriter = jobs.await(writer, watcher).getJob();
          tries = 0;
          replanning.beginAgain();
        } else if (tries == Jobs.MOST_SUBMITS) {
          throw refused;
        } else {
          replanning.overtaken(draft.inputs(path));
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

  private void drop(TableStatement.Drop drop, GivenToken token)
      throws IOException, InterruptedException {
    var asked = TableDrop.newBuilder().setView(drop.view()).setIfPresent(drop.ifPresent());
    if (!token.getToken().isEmpty()) {
      asked.setToken(token);
    } else if (drop.ifPresent() && find(drop.path()).isEmpty()) {
      // It needs no right to write there.
      return;
    }
    names.drop(drop.path(), asked.build());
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

package org.deskfarm.client.table;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Store;
import org.deskfarm.client.direct.DirectQueries;
import org.deskfarm.client.direct.ScannedFile;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.core.env.Refused;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryStatus;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.Fragments;
import org.deskfarm.sql.block.BlockStream;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.change.StoredViews;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.RefusedStatementException;

/** Plans statements on this PC, submits them, and reads the answers of those with no output. */
public final class Queries {
  /** Hears of a query that is asked, and takes its answer. */
  public interface AnswerSink {
    /** Otherwise a small query may be answered directly, and its status then has no number. */
    default boolean needsJob() {
      return false;
    }

    /** Called again if the query has to run again. */
    default void submitted(JobStatus query) {}

    /** Whether or not it has committed. */
    default void ended(JobStatus query) throws IOException {}

    /** Called once, before any rows, and only if there is an answer. */
    void start(List<SqlColumn> columns) throws IOException;

    /** The block holds until the call returns. */
    void accept(RowBlock rows) throws IOException;
  }

  /**
   * A statement, with the values of its parameters by their names.
   *
   * @param typed its answer's blocks have the columns' own types, and not text
   */
  public record Statement(
      String text, Map<String, PlanExpression> parameters, CutLimits limits, boolean typed) {
    public Statement(String text, Map<String, PlanExpression> parameters, CutLimits limits) {
      this(text, parameters, limits, false);
    }

    public Statement withTypedAnswer() {
      return new Statement(text, parameters, limits, true);
    }
  }

  /** The query was sound and has committed, but its rows can't be had. */
  public static final class AnswerLost extends IOException {
    private static final long serialVersionUID = 1;

    AnswerLost(String message) {
      super(message);
    }
  }

  /** So many answers in a row aren't lost by chance: this PC can't reach their holders. */
  private static final int MOST_RUNS = 5;

  /** Seats remember a statement, and each look at its job carries it. */
  static final int MOST_RECORDED_CHARACTERS = 100_000;

  private static final int LEFT_OUT_SHOWN = 5;
  private static final int READ_BYTES = 1 << 20;

  /** An answer is read once, and a gateway reads many at a time. */
  private static final int CACHE_BYTES = 24 << 20;

  private final Tables tables;
  private final Store store;
  private final Jobs jobs;

  private final RecentTables recent;
  private final DirectQueries direct;

  public Queries(Tables tables, RecentTables recent, Store store, Jobs jobs, DirectQueries direct) {
    this.recent = recent;
    this.direct = direct;
    this.tables = tables;
    this.store = store;
    this.jobs = jobs;
  }

  /**
   * Adds the statement's plan to a job, with its tables as the job's input. A PIVOT that lists no
   * values has them found first, by a query of its own. If ties give its source other values the
   * second time, it fails.
   *
   * @param job any options for reading in it are for the tables that jobs wrote
   * @param watcher hears of any job that has to find a table's types first
   * @throws RefusedStatementException with the reason
   */
  public SubmitJob plan(
      QueryPlanner planner, Statement statement, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    QueryDrafter drafter = drafter(planner, job, watcher);
    SubmitJob query = plan(drafter, planner, statement, job, watcher);
    drafter.requireOptionsUsed();
    return query;
  }

  QueryDrafter drafter(QueryPlanner planner, SubmitJob job, Jobs.Watcher watcher) {
    return new QueryDrafter(
        tables.withPriority(job.getPriority()),
        recent,
        store,
        planner,
        job.getProgram().getText(),
        watcher);
  }

  SubmitJob plan(
      QueryDrafter drafter,
      QueryPlanner planner,
      Statement statement,
      SubmitJob job,
      Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    String listed =
        planner.withPivotValues(
            statement.text,
            statement.parameters,
            (text, parameters) ->
                values(
                    drafter,
                    new Statement(text, parameters, statement.limits),
                    job,
                    watcher,
                    "a PIVOT's values could not be found"));
    SubmitJob query =
        drafter.draft(
            new Statement(listed, statement.parameters, statement.limits, statement.typed), job);
    SubmitJob.Builder recorded = query.toBuilder();
    recorded
        .getProgramBuilder()
        .getQueryBuilder()
        .setStatement(TaskException.shortened(statement.text, MOST_RECORDED_CHARACTERS));
    return recorded.build();
  }

  /** The one column of the answer to a query that is asked on the way to planning a job. */
  List<String> values(
      QueryDrafter drafter,
      Statement statement,
      SubmitJob job,
      Jobs.Watcher watcher,
      String failure)
      throws IOException, InterruptedException {
    SubmitJob lookUp =
        job.toBuilder()
            .clearOutput()
            .clearReplace()
            .clearToken()
            .clearShipped()
            .setProgram(job.getProgram().toBuilder().clearPythons().clearFunctionColumns())
            .build();
    SubmitJob query = drafter.draft(statement, lookUp);
    List<String> values = new ArrayList<>();
    var sink =
        new AnswerSink() {
          @Override
          public void start(List<SqlColumn> columns) {}

          @Override
          public void accept(RowBlock rows) {
            IntStream.range(0, rows.rows())
                .mapToObj(at -> rows.columns().getFirst().text(at))
                .forEach(values::add);
          }
        };
    Submitter submitter = () -> new SubmittedQuery(jobs.submit(query), Fragments.texts(1));
    JobStatus ended = ask(submitter.submit(), submitter, false, watcher, sink);
    if (ended.getState() != JobState.COMMITTED) {
      throw new IOException(failure + ": " + ended.getFailure());
    }
    return values;
  }

  /** As {@link #plan}, which is done again if a table changes before the submit. */
  public SubmittedQuery submit(
      QueryPlanner planner, Statement statement, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    var replanning = new Replanning(jobs);
    for (int tries = 1; ; tries++) {
      QueryDrafter drafter = drafter(planner, job, watcher);
      try {
        SubmitJob query = plan(drafter, planner, statement, job, watcher);
        drafter.requireOptionsUsed();
        return submit(query);
      } catch (Refused refused) {
        requireRetryable(refused, tries);
        replanning.overtaken(drafter.names());
      }
    }
  }

  /**
   * Submits a SELECT that has an output, without looking at its tables. A task plans it once the
   * jobs that it follows have committed. Its PIVOTs must list their values.
   */
  public JobStatus submitUnplanned(QueryPlanner planner, Statement statement, SubmitJob job)
      throws IOException, InterruptedException {
    var views = new ViewFinder(planner, tables::lookForView);
    Map<String, TableDefinition> found = views.among(planner.paths(statement.text));
    if (!found.isEmpty()) {
      jobs.checkReadAtSubmit(job, List.copyOf(found.keySet()), "a query of a view");
    }
    String text = StoredViews.expand(statement.text, found);
    QueryPlan.Builder plan =
        planner
            .unplanned(text, statement.parameters)
            .mergeFrom(job.getProgram().getQuery())
            .setLimits(statement.limits)
            .setStatement(TaskException.shortened(statement.text, MOST_RECORDED_CHARACTERS));
    plan.getUnplannedBuilder()
        .addAllViews(StoredViews.checks(found))
        .setUnites(QueryDrafter.UNION.matcher(text).find());
    SubmitJob.Builder query = job.toBuilder().putAllRead(views.versions());
    for (QueryTable.Builder table : plan.getTablesBuilderList()) {
      query.addInputs(table.getPath());
      if (OptionsInForce.any(job.getProgram().getText())) {
        table.setForOutputs(job.getProgram().getText());
      }
    }
    query.getProgramBuilder().clearText().setQuery(plan);
    return jobs.submit(query.build());
  }

  private SubmittedQuery submit(SubmitJob query) throws IOException, InterruptedException {
    return new SubmittedQuery(
        jobs.submit(query),
        query.getShippedCount() > 0
            ? Fragments.FUNCTION_OUTPUT
            : Cutter.answerColumns(query.getProgram().getQuery()));
  }

  private static void requireRetryable(Refused refused, int tries) {
    if (refused.reason() != Refusal.Reason.CHANGED || tries == Jobs.MOST_SUBMITS) {
      throw refused;
    }
  }

  /**
   * Runs a query with no output, and gives its answer to the sink, in order. Many threads may ask
   * at once. Whatever ends the call also cancels the query.
   *
   * @return its last status. Unless that is COMMITTED, the sink has not been started
   */
  public JobStatus ask(
      QueryPlanner planner,
      Statement statement,
      SubmitJob job,
      Jobs.Watcher watcher,
      AnswerSink sink)
      throws IOException, InterruptedException {
    Submitter afresh = () -> submit(planner, statement, job, watcher);
    if (sink.needsJob() || !DirectQueries.isPlain(job, statement.limits)) {
      return ask(afresh.submit(), afresh, statement.typed, watcher, sink);
    }
    var replanning = new Replanning(jobs);
    for (int tries = 0; ; tries++) {
      QueryDrafter drafter = drafter(planner, job, watcher);
      if (tries == 0) {
        drafter.trustRecentTables();
      }
      SubmitJob query;
      Optional<InputStream> answer;
      SubmittedQuery submitted = null;
      try (var _ = direct.backlog.enter()) {
        query = plan(drafter, planner, statement, job, watcher);
        drafter.requireOptionsUsed();
        Optional<List<List<ScannedFile>>> scanned =
            drafter.scannedIfSmall(query.getProgram().getQuery());
        answer = scanned.isEmpty() ? Optional.empty() : direct.answer(query, scanned.get());
        if (answer.isEmpty()) {
          submitted = submit(query);
        }
      } catch (Refused refused) {
        requireRetryable(refused, tries);
        replanning.overtaken(drafter.names());
        continue;
      } catch (RefusedStatementException | NotATable unfit) {
        if (tries == 0 && drafter.isOutdated()) {
          continue;
        }
        throw unfit;
      }
      return submitted == null
          ? give(answer.orElseThrow(), query.getProgram().getQuery(), drafter.leftOut(), sink)
          : ask(submitted, afresh, statement.typed, watcher, sink);
    }
  }

  private static JobStatus give(
      InputStream answer, QueryPlan plan, List<String> leftOut, AnswerSink sink)
      throws IOException {
    JobStatus status =
        JobStatus.newBuilder()
            .setState(JobState.COMMITTED)
            .addAllLeftOut(leftOut.stream().limit(LEFT_OUT_SHOWN).toList())
            .setLeftOutTotal(leftOut.size())
            .setInputBytes(plan.getTablesList().stream().mapToLong(QueryTable::getBytes).sum())
            .setQuery(
                QueryStatus.newBuilder()
                    .setSkippedBytes(
                        plan.getTablesList().stream().mapToLong(QueryTable::getSkippedBytes).sum()))
            .build();
    sink.submitted(status);
    sink.ended(status);
    List<SqlColumn> columns = Cutter.answerColumns(plan);
    sink.start(columns);
    pass(answer, columns, plan.getTypedAnswer(), sink);
    return status;
  }

  private static void pass(
      InputStream answer, List<SqlColumn> columns, boolean typed, AnswerSink sink)
      throws IOException {
    RowBlock rows = RowBlock.of(typed ? columns : Fragments.texts(columns.size()));
    for (var blocks = new BlockStream(); blocks.next(answer); ) {
      blocks.unpack(rows);
      sink.accept(rows);
    }
  }

  private interface Submitter {
    SubmittedQuery submit() throws IOException, InterruptedException;
  }

  private JobStatus ask(
      SubmittedQuery first, Submitter again, boolean typed, Jobs.Watcher watcher, AnswerSink sink)
      throws IOException, InterruptedException {
    for (int runs = 1; ; runs++) {
      SubmittedQuery query = runs == 1 ? first : again.submit();
      try (var _ = new AnswerClaim(jobs, query.job().getJob())) {
        sink.submitted(query.job());
        JobStatus ended = jobs.await(query.job(), watcher);
        sink.ended(ended);
        if (ended.getState() != JobState.COMMITTED
            || read(ended, query.columns(), typed, sink, runs)) {
          return ended;
        }
      }
    }
  }

  /** Gives false, and nothing to the sink, if the answer's PCs have left since the commit. */
  private boolean read(
      JobStatus committed, List<SqlColumn> columns, boolean typed, AnswerSink sink, int runs)
      throws IOException {
    if (!committed.getQuery().hasAnswer()) {
      throw new AnswerLost(
          "the answer of job "
              + committed.getJob()
              + " is no longer kept; --output stores one for good");
    }
    var file =
        NamedFile.newBuilder()
            .setPath("the answer")
            .setManifest(committed.getQuery().getAnswer())
            .build();
    boolean started = false;
    try (RangeReader chunks = store.rangeReader(CACHE_BYTES)) {
      var in = new BufferedInputStream(new FetchedBytes(file, chunks).asStream(), READ_BYTES);
      // The sink is started only once the first chunk has come.
      in.mark(1);
      var _ = in.read();
      in.reset();
      started = true;
      sink.start(columns);
      pass(in, columns, typed, sink);
      return true;
    } catch (TaskException outOfReach) {
      if (started) {
        throw new IOException(outOfReach.getMessage(), outOfReach);
      } else if (runs == MOST_RUNS) {
        throw new AnswerLost(
            "the query ran %d times, and no answer could be read: %s"
                .formatted(runs, outOfReach.getMessage()));
      }
      return false;
    }
  }

  /** A query's status at its submit, and the columns of its answer. */
  public record SubmittedQuery(JobStatus job, List<SqlColumn> columns) {}
}

package org.deskfarm.client.table;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Store;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.core.env.Refused;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.Fragments;
import org.deskfarm.query.StoredColumns;
import org.deskfarm.sql.block.BlockStream;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.QueryTables;

/** Plans statements on this PC, submits them, and reads the answers of those with no output. */
public final class Queries {
  /** Hears of a query that is asked, and takes its answer. */
  public interface AnswerSink {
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

  private static final int READ_BYTES = 1 << 20;

  /** A query runs in one task if it reads no more than so many small tables' worth. */
  private static final int TINY_QUERY_TABLES = 8;

  private final Tables tables;
  private final Store store;
  private final Jobs jobs;

  public Queries(Tables tables, Store store, Jobs jobs) {
    this.tables = tables;
    this.store = store;
    this.jobs = jobs;
  }

  /**
   * Adds the statement's plan to a job, with its tables as the job's input.
   *
   * @param watcher hears of any job that has to find a table's types first
   * @throws RefusedStatementException with the reason
   */
  public SubmitJob plan(
      QueryPlanner planner, Statement statement, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    SubmitJob.Builder query = job.toBuilder();
    Map<String, QueryTable> found = new HashMap<>();
    List<DescribedTable> described = new ArrayList<>();
    for (String path : planner.paths(statement.text())) {
      TableDescription description = tables.describe(path, watcher);
      TableSchema schema = description.table();
      described.add(new DescribedTable(description.files(), schema));
      found.put(path, QueryTables.of(path, schema));
      query.addInputs(path).putRead(path, description.version());
    }
    QueryPlan plan =
        planner.plan(
            statement.text(),
            statement.parameters(),
            path -> requireNonNull(found.get(path)),
            limits(statement.limits(), found.values()));
    if (!job.getOutput().isEmpty()) {
      try {
        var _ = StoredColumns.of(plan);
      } catch (IllegalArgumentException e) {
        throw new NotATable(String.valueOf(e.getMessage()), e);
      }
    }
    QueryPlan.Builder skipping =
        query
            .getProgramBuilder()
            .setQuery(plan)
            .getQueryBuilder()
            .setTypedAnswer(statement.typed());
    try (RangeReader chunks = store.rangeReader()) {
      for (int place = 0; place < described.size(); place++) {
        DescribedTable table = described.get(place);
        var skipper =
            new ChunkSkipper(
                table.files,
                table.schema,
                plan,
                place,
                store::sections,
                file -> new FetchedBytes(file, chunks));
        query.addSkipped(skipper.find());
        skipping.getTablesBuilder(place).setSkippedBytes(skipper.skippedBytes());
      }
    }
    return query.build();
  }

  /**
   * One task is done with a few chunks sooner than several could share them and hand their rows on.
   */
  private static CutLimits limits(CutLimits asked, Collection<QueryTable> tables) {
    boolean tiny =
        tables.stream().mapToLong(QueryTable::getBytes).sum() / TINY_QUERY_TABLES
                < asked.getSmallTableBytes()
            && tables.stream().mapToLong(QueryTable::getRows).sum()
                < asked.getSmallTableBytes() / Integer.BYTES;
    return tiny ? asked.toBuilder().setSmallTableBytes(Long.MAX_VALUE).build() : asked;
  }

  private record DescribedTable(List<NamedFile> files, TableSchema schema) {}

  /** As {@link #plan}, which is done again if a table changes before the submit. */
  public SubmittedQuery submit(
      QueryPlanner planner, Statement statement, SubmitJob job, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      SubmitJob query = plan(planner, statement, job, watcher);
      try {
        return new SubmittedQuery(
            jobs.submit(query), Cutter.answerColumns(query.getProgram().getQuery()));
      } catch (Refused refused) {
        if (refused.reason() != Refusal.Reason.CHANGED || tries == Jobs.MOST_SUBMITS) {
          throw refused;
        }
      }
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
    while (true) {
      SubmittedQuery query = submit(planner, statement, job, watcher);
      try (var _ = new AnswerClaim(jobs, query.job().getJob())) {
        sink.submitted(query.job());
        JobStatus ended = jobs.await(query.job(), watcher);
        sink.ended(ended);
        if (ended.getState() != JobState.COMMITTED
            || read(ended, query.columns(), statement.typed(), sink)) {
          return ended;
        }
      }
    }
  }

  /** Gives false, and nothing to the sink, if the answer's PCs have left since the commit. */
  private boolean read(JobStatus committed, List<SqlColumn> columns, boolean typed, AnswerSink sink)
      throws IOException {
    if (!committed.getQuery().hasAnswer()) {
      throw new IOException(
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
    try (RangeReader chunks = store.rangeReader()) {
      var in = new BufferedInputStream(new FetchedBytes(file, chunks).asStream(), READ_BYTES);
      var blocks = new BlockStream();
      RowBlock rows = RowBlock.of(typed ? columns : Fragments.texts(columns.size()));
      boolean more = blocks.next(in);
      started = true;
      sink.start(columns);
      for (; more; more = blocks.next(in)) {
        blocks.unpack(rows);
        sink.accept(rows);
      }
      return true;
    } catch (TaskException outOfReach) {
      if (started) {
        throw new IOException(outOfReach.getMessage(), outOfReach);
      }
      return false;
    }
  }

  /** A query's status at its submit, and the columns of its answer. */
  public record SubmittedQuery(JobStatus job, List<SqlColumn> columns) {}
}

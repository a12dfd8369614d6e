package org.deskfarm.cli.gateway;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.deskfarm.cli.jobs.JobText;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.cli.sql.AnswerPrinter;
import org.deskfarm.cli.sql.PostedQuery;
import org.deskfarm.cli.text.Causes;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.s3.SignatureV4;
import org.deskfarm.client.table.Queries;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.Fragments;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.change.StatementReader;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.jspecify.annotations.Nullable;

/** Answers {@code POST /sql}, for any number of clients at once. */
final class SqlEndpoint {
  static final String PATH = "/sql";

  private static final String ARROW = "application/vnd.apache.arrow.stream";

  /** DuckDB recurses into a statement, and an overflow in native code would end the process. */
  private static final long STACK_BYTES = 64 << 20;

  private final Cluster cluster;
  private final Terminal terminal;
  private final boolean attached;
  private final AtomicInteger looksUntilIdle = new AtomicInteger();
  private final FutureTask<QueryPlanner> planner =
      new FutureTask<>(() -> new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load())));

  /**
   * @param attached only the program that started the gateway has its keys
   */
  SqlEndpoint(Cluster cluster, Terminal terminal, boolean attached) {
    this.cluster = cluster;
    this.terminal = terminal;
    this.attached = attached;
    if (attached) {
      Thread.ofPlatform().daemon().start(planner);
    }
  }

  void answer(S3Request request, Exchange exchange) throws IOException, InterruptedException {
    if (!request.header("Origin").isEmpty()) {
      throw S3Exception.denied("A web page may not ask queries.");
    } else if (!exchange.takesChunks()) {
      throw new S3Exception(505, "HttpVersionNotSupported", "A query needs HTTP/1.1.");
    }
    try (var watch = new JobWatch(terminal)) {
      var call = new Call(exchange, watch, request.header("Accept").contains("text/csv"));
      var running = new FutureTask<>(call::run);
      Thread.ofPlatform().daemon().stackSize(STACK_BYTES).start(running);
      try {
        call.conclude(running.get());
      } catch (ExecutionException e) {
        call.fail(e);
      }
    } finally {
      looksUntilIdle.set(2);
    }
  }

  /** True once after each spell of queries: when none has ended since the last call. */
  boolean hasBecomeIdle() {
    return looksUntilIdle.decrementAndGet() == 0;
  }

  /** No header is sent until the query has committed, so nearly every failure has its status. */
  private final class Call implements Queries.AnswerSink, Jobs.Watcher {
    private final Exchange exchange;
    private final JobWatch watch;
    private final boolean csv;
    private OutputStream body = OutputStream.nullOutputStream();
    private @Nullable AnswerPrinter printer;
    private boolean detached;
    private boolean named;

    Call(Exchange exchange, JobWatch watch, boolean csv) {
      this.exchange = exchange;
      this.watch = watch;
      this.csv = csv;
    }

    JobStatus run() throws IOException, InterruptedException, ExecutionException {
      var posted = PostedQuery.parse(exchange.requestBody(), attached);
      SubmitJob job = posted.job();
      Queries.Statement statement = posted.statement();
      named = posted.namesJob();
      planner.run();
      if (StatementReader.changesStore(statement.text())) {
        return change(statement, job);
      } else if (!job.getOutput().isEmpty()) {
        // A function takes values with their types.
        statement = job.getShippedCount() > 0 ? statement.withTypedAnswer() : statement;
        JobStatus query = cluster.queries().submit(planner.get(), statement, job, this).job();
        submitted(query);
        exchange.responseHeaders().set("Deskfarm-Job", Long.toString(query.getJob()));
        detached = posted.detaches();
        return detached ? query : cluster.jobs().await(query, this);
      }
      return cluster
          .queries()
          .ask(planner.get(), csv ? statement : statement.withTypedAnswer(), job, this, this);
    }

    /** Its answer is the count of rows that it has changed, as DuckDB's is. */
    private JobStatus change(Queries.Statement statement, SubmitJob job)
        throws IOException, InterruptedException, ExecutionException {
      if (!attached) {
        throw new Refused(
            Reason.FORBIDDEN,
            "The gateway only reads. Change tables with `deskfarm sql`, or from Python.");
      } else if (!job.getOutput().isEmpty() || job.getShippedCount() > 0) {
        throw new RefusedStatementException("Only a SELECT's answer can be stored or mapped.");
      }
      Optional<JobStatus> submitted =
          cluster.statements().submit(planner.get(), statement, job, this);
      JobStatus ended =
          submitted.isEmpty()
              ? JobStatus.newBuilder().setState(JobState.COMMITTED).build()
              : cluster.jobs().await(submitted.get(), this);
      if (ended.getState() == JobState.COMMITTED) {
        List<SqlColumn> columns =
            List.of(
                SqlColumn.newBuilder()
                    .setName("Count")
                    .setType(SqlTypes.of(SqlType.Kind.BIGINT))
                    .build());
        RowBlock count = RowBlock.of(csv ? Fragments.texts(1) : columns);
        BlockColumn value = count.columns().getFirst();
        if (csv) {
          value.addText(Long.toString(ended.getQuery().getChangedRows()));
        } else {
          value.resize(1);
          value.low[0] = ended.getQuery().getChangedRows();
        }
        start(columns);
        accept(count);
      }
      return ended;
    }

    @Override
    public boolean needsJob() {
      return named;
    }

    @Override
    public void submitted(JobStatus query) {
      if (query.getLeftOutTotal() > 0) {
        exchange
            .responseHeaders()
            .set("Deskfarm-Warning", SignatureV4.encode(JobText.leftOut(query)));
      }
    }

    @Override
    public void running(JobStatus job) throws IOException {
      if (exchange.isAbandoned()) {
        throw new IOException("the client has gone");
      }
      watch.running(job);
    }

    @Override
    public void outOfTouch(String cause) {
      watch.outOfTouch(cause);
    }

    @Override
    public void start(List<SqlColumn> columns) throws IOException {
      exchange.responseHeaders().set("Content-Type", csv ? "text/csv; charset=utf-8" : ARROW);
      body = new BufferedOutputStream(exchange.begin(200));
      printer =
          AnswerPrinter.of(
              csv ? AnswerPrinter.Format.CSV : AnswerPrinter.Format.ARROW, columns, body);
    }

    @Override
    public void accept(RowBlock rows) throws IOException {
      requireNonNull(printer).accept(rows);
    }

    void conclude(JobStatus ended) throws IOException, InterruptedException {
      if (detached) {
        say(200, "job " + ended.getJob() + " has been submitted");
      } else if (ended.getState() != JobState.COMMITTED) {
        String log = JobText.lastWords(ended, cluster.jobs().logs(ended.getJob()));
        say(422, JobText.outcome(ended) + "\n" + log);
      } else if (printer == null) {
        say(200, JobText.outcome(ended));
      } else {
        printer.finish();
        body.flush();
      }
    }

    void fail(Throwable failure) throws IOException {
      switch (failure) {
        case ExecutionException e -> fail(requireNonNull(e.getCause()));
        case Unreachable e -> say(503, Causes.of(e));
        case Queries.AnswerLost e -> say(422, Causes.of(e));
        case IOException e -> say(400, Causes.of(e));
        case Refused e ->
            say(
                switch (e.reason()) {
                  case FORBIDDEN -> 403;
                  case UNAVAILABLE -> 503;
                  default -> 400;
                },
                e.toMessage().getMessage());
        case RefusedStatementException e -> say(400, String.valueOf(e.getMessage()));
        default -> say(500, failure.toString());
      }
    }

    private void say(int status, String message) throws IOException {
      if (!exchange.hasBegun()) {
        exchange.answer(status, "text/plain; charset=utf-8", message.strip() + "\n");
        return;
      } else if (printer != null) {
        printer.abandon(AnswerPrinter.CUT_SHORT + ": " + message);
        body.flush();
      }
      throw new IOException(message);
    }
  }
}

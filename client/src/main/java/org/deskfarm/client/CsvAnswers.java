package org.deskfarm.client;

import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.deskfarm.client.table.Queries;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.Fragments;
import org.deskfarm.sql.block.BlockCsv;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.plan.QueryParameters;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.jspecify.annotations.Nullable;

/** Answers a Java program's queries as CSV. DuckDB is loaded at the first, and stays. */
final class CsvAnswers {
  /** DuckDB recurses into a statement, and an overflow in native code would end the process. */
  private static final long STACK_BYTES = 64 << 20;

  private static @Nullable QueryPlanner planner;

  private CsvAnswers() {}

  static void write(
      Queries queries,
      String text,
      Map<String, String> parameters,
      Jobs.Watcher watcher,
      OutputStream out)
      throws IOException, InterruptedException {
    SubmitJob.Builder job = Jobs.newSubmit("a query from Java");
    job.getProgramBuilder().putAllParameters(parameters);
    Map<String, PlanExpression> typed = new LinkedHashMap<>();
    parameters.forEach((name, value) -> typed.put(name, QueryParameters.typed(value)));
    var statement =
        new Queries.Statement(text, typed, Cutter.usualLimits(job.getProgram().getMemoryBytes()));
    var asking =
        new FutureTask<>(() -> queries.ask(planner(), statement, job.build(), watcher, sink(out)));
    Thread thread = Thread.ofPlatform().daemon().stackSize(STACK_BYTES).start(asking);
    try {
      JobStatus ended = asking.get();
      if (ended.getState() != JobState.COMMITTED) {
        throw new IOException("query " + ended.getJob() + " failed: " + ended.getFailure());
      }
    } catch (ExecutionException e) {
      Crew.rethrow(e.getCause());
    } catch (InterruptedException e) {
      // That cancels the query. Nothing may be written once the call has ended.
      thread.interrupt();
      thread.join();
      throw e;
    }
  }

  private static synchronized QueryPlanner planner() throws IOException {
    if (planner == null) {
      planner = new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load()));
    }
    return planner;
  }

  private static Queries.AnswerSink sink(OutputStream out) {
    var csv = new BlockCsv();
    return new Queries.AnswerSink() {
      @Override
      public void start(List<SqlColumn> columns) throws IOException {
        RowBlock header = RowBlock.of(Fragments.texts(columns.size()));
        for (int place = 0; place < columns.size(); place++) {
          header.columns().get(place).addText(columns.get(place).getName());
        }
        accept(header);
      }

      @Override
      public void accept(RowBlock rows) throws IOException {
        csv.write(rows, out);
      }
    };
  }
}

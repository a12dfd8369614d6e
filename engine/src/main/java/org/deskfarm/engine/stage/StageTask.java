package org.deskfarm.engine.stage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.function.Interpreter;
import org.deskfarm.format.object.ExtentFiles;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.query.Fragments;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.run.BlockSource;
import org.deskfarm.sql.run.DuckDbException;
import org.deskfarm.sql.run.FragmentRunner;
import org.deskfarm.sql.run.Passes;
import org.jspecify.annotations.Nullable;

/** One map or reduce of a query. Its units are a map's splits, or a reduce's buckets. */
final class StageTask implements Passes.Work {
  private final Workload workload;
  private final FragmentRunner runner;
  private final TaskContext context;
  private final SqlProgram program;
  private final List<Split> splits;
  private final StoredSources stored;
  private final @Nullable ExchangeReader exchange;
  private final @Nullable Interpreter python;
  private BlockSink sink;

  private long rowsOut;

  StageTask(
      Workload workload,
      FragmentRunner runner,
      ExtentFiles files,
      TaskContext context,
      @Nullable Interpreter python)
      throws IOException {
    this.workload = workload;
    this.runner = runner;
    this.context = context;
    this.python = python;
    Task task = workload.getTask();
    program = task.getProgram().getStage().getSql();
    splits = task.getMap().getSplitsList();
    stored = new StoredSources(workload, files, context);
    exchange = task.hasReduce() ? new ExchangeReader(workload, files, context) : null;
    sink = newSink(task.getAttempt());
  }

  TaskOutput run() throws IOException {
    var passes = new Passes(this, program.getStepwise());
    if (exchange != null) {
      passes.add(0, ExchangeLayout.buckets(program));
    }
    for (int from = 0, to = 1; from < splits.size(); from = to++) {
      while (to < splits.size() && splits.get(to).getFragment() == splits.get(from).getFragment()) {
        to++;
      }
      passes.add(from, to);
    }
    try {
      passes.run();
    } catch (DuckDbException e) {
      throw new TaskException(Blame.INPUT, e.withoutStatement());
    } catch (Passes.TooLargeException e) {
      throw tooLarge(e.unit);
    } catch (UncheckedIOException e) {
      throw TaskException.of(requireNonNull(e.getCause()));
    }
    TaskOutput.Builder output = sink.finish();
    if (python == null) {
      output.setOutputRecords(rowsOut);
    }
    return (exchange == null ? output : exchange.report(output)).build();
  }

  @Override
  public SqlFragment fragment(int unit) {
    return exchange == null ? program.getMaps(splits.get(unit).getFragment()) : program.getReduce();
  }

  @Override
  public long[] weights() throws IOException {
    return exchange == null
        ? splits.stream().mapToLong(_ -> 1).toArray()
        : exchange.bytesByBucket();
  }

  @Override
  public long rowsGiven() {
    return rowsOut;
  }

  @Override
  public void run(int from, int to, Passes.Sieve sieve) throws IOException {
    int map = exchange == null ? splits.get(from).getFragment() : 0;
    SqlFragment fragment = fragment(from);
    List<BlockSource> sources = new ArrayList<>();
    List<SplitChain> chains = new ArrayList<>();
    for (SqlSource source : fragment.getSourcesList()) {
      if (source.hasExchange()) {
        sources.add(
            sieve.of(
                sources.size(), requireNonNull(exchange).open(source.getExchange(), from, to)));
      } else {
        chains.add(
            source.getBroadcast()
                ? stored.broadcast(source, from, to)
                : stored.share(source, from, to));
        sources.add(sieve.of(sources.size(), chains.getLast()));
      }
    }
    try {
      boolean spelled =
          program.getAnswer()
              && !routes()
              && python == null
              && (publishes() || !program.getTyped());
      runner.run(
          spelled ? asText(fragment) : fragment, routes(), sources, block -> give(map, block));
    } finally {
      for (SplitChain rows : chains) {
        rows.close();
      }
    }
  }

  private void give(int map, RowBlock block) {
    context.alive();
    rowsOut += block.rows();
    try {
      if (block.rows() > 0) {
        sink.add(map, block);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Nothing is sealed twice under one id. */
  @Override
  public void startAgain() throws IOException {
    TaskOutput.Builder dropped = sink.finish();
    long next = workload.getTask().getAttempt();
    for (ObjectRef object :
        Stream.concat(
                dropped.getRunsList().stream().map(MapOutput::getObject),
                dropped.getChunksList().stream().map(Chunk::getObject))
            .toList()) {
      Files.delete(BlockSink.fileOf(workload, object.getId()));
      next = Math.max(next, object.getId() + 1);
    }
    sink = newSink(next);

    rowsOut = 0;
  }

  private BlockSink newSink(long firstId) {
    Workload.Builder numbered = workload.toBuilder();
    numbered.getTaskBuilder().setAttempt(firstId);
    if (routes()) {
      return new ExchangeWriter(numbered.build());
    } else if (python != null) {
      return new FunctionSink(program, python, FunctionOutput.of(numbered.build()));
    }
    return publishes() ? published().sink(numbered.build()) : new BlockChunks(numbered.build());
  }

  private SqlFragment asText(SqlFragment fragment) {
    return publishes() && python == null
        ? published().feeding(fragment)
        : Fragments.asText(fragment);
  }

  private PublishedRows published() {
    return new PublishedRows(workload.getTask().getProgram().getStage());
  }

  private boolean publishes() {
    return workload.getTask().getProgram().getStage().getPublishes();
  }

  private boolean routes() {
    return program.hasReduce() && workload.getTask().hasMap();
  }

  private TaskException tooLarge(int unit) throws IOException {
    var failure =
        TaskFailure.newBuilder().setBlame(Blame.INPUT).setGoStepwise(!program.getStepwise());
    String message =
        "%s. Its cap is %d MB; --memory raises it."
            .formatted(
                program.getStepwise()
                    ? whatDidNotFit(unit)
                    : "A step of the query doesn't fit in a task's memory",
                workload.getTask().getProgram().getMemoryBytes() / 1_000_000);
    return new TaskException(failure.setMessage(message).build(), null);
  }

  private String whatDidNotFit(int unit) throws IOException {
    if (exchange == null) {
      return "What the query makes of one row doesn't fit in a task's memory";
    }
    String key = BusiestKey.among(program, runner, exchange, unit);
    String rows =
        key.isEmpty()
            ? "All the rows of a step with no key, such as a list with no GROUP BY, a lag with no"
                + " PARTITION BY or a recursion,"
            : "The rows with the key " + key;
    return rows + " must be in one task, and don't fit in its memory";
  }
}

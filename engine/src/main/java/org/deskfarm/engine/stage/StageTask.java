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
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.query.Fragments;
import org.deskfarm.query.StageSources;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.run.BlockSource;
import org.deskfarm.sql.run.DuckDbException;
import org.deskfarm.sql.run.FragmentRunner;
import org.jspecify.annotations.Nullable;

/**
 * One map or reduce of a query. It runs a fragment on all of its rows at once, and on halves of
 * them if DuckDB then runs out of memory: a map's by their splits, and a reduce's by their buckets.
 */
final class StageTask {
  /**
   * One run of a fragment, on the splits or the buckets from one number up to another. A single
   * split may be taken in parts.
   */
  private record Pass(int from, int to, int part, int parts) {
    Pass(int from, int to) {
      this(from, to, 0, 1);
    }

    List<Pass> halves() {
      int middle = (from + to) / 2;
      return middle > from
          ? List.of(new Pass(from, middle), new Pass(middle, to))
          : List.of(
              new Pass(from, to, 2 * part, 2 * parts), new Pass(from, to, 2 * part + 1, 2 * parts));
    }
  }

  /** If a split's rows don't fit in so many parts, the fault is not with their number. */
  private static final int MOST_PARTS = 32;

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
    List<Pass> passes = firstPasses();
    for (int next = 0; next < passes.size(); ) {
      Pass pass = passes.get(next);
      long before = rowsOut;
      try {
        run(pass);
        next++;
      } catch (DuckDbException e) {
        if (!e.isOutOfMemory()) {
          throw new TaskException(Blame.INPUT, e.withoutStatement());
        } else if (!canHalve(pass)) {
          throw new TaskException(Blame.INPUT, tooLarge(pass));
        }
        passes.addAll(next, passes.remove(next).halves());
        if (rowsOut > before) {
          startAgain();
          next = 0;
        }
      } catch (UncheckedIOException e) {
        throw TaskException.of(requireNonNull(e.getCause()));
      }
    }
    TaskOutput.Builder output = sink.finish().setOutputRecords(rowsOut);
    return (exchange == null ? output : exchange.report(output)).build();
  }

  private boolean canHalve(Pass pass) {
    return pass.to - pass.from > 1
        || (exchange == null
            && pass.parts < MOST_PARTS
            && StageSources.shared(program.getMaps(splits.get(pass.from).getFragment()))
                .isPresent());
  }

  private List<Pass> firstPasses() {
    List<Pass> passes = new ArrayList<>();
    if (exchange != null) {
      passes.add(new Pass(0, ExchangeLayout.buckets(program)));
    }
    for (int from = 0, to = 1; from < splits.size(); from = to++) {
      while (to < splits.size() && splits.get(to).getFragment() == splits.get(from).getFragment()) {
        to++;
      }
      passes.add(new Pass(from, to));
    }
    return passes;
  }

  private void run(Pass pass) throws IOException {
    int map = exchange == null ? splits.get(pass.from).getFragment() : 0;
    SqlFragment fragment = exchange == null ? program.getMaps(map) : program.getReduce();

    List<BlockSource> sources = new ArrayList<>();
    List<SplitChain> chains = new ArrayList<>();

    for (SqlSource source : fragment.getSourcesList()) {
      if (source.hasExchange()) {
        sources.add(requireNonNull(exchange).open(source.getExchange(), pass.from, pass.to));
        continue;
      }
      SplitChain rows =
          source.getBroadcast()
              ? stored.whole(source)
              : stored.share(source, pass.from, pass.to, pass.part, pass.parts);
      sources.add(rows);
      chains.add(rows);
    }
    try {
      boolean spelled = program.getAnswer() && !routes() && (publishes() || !program.getTyped());
      runner.run(
          spelled ? Fragments.asText(fragment) : fragment,
          routes(),
          sources,
          block -> give(map, block));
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

  /** Drops all that has been written. Nothing is sealed twice under one id. */
  private void startAgain() throws IOException {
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
      return new FunctionSink(program, python, new BlockChunks(numbered.build()));
    }
    return publishes() ? new CsvPart(numbered.build()) : new BlockChunks(numbered.build());
  }

  private boolean publishes() {
    return workload.getTask().getProgram().getStage().getPublishes();
  }

  private boolean routes() {
    return program.hasReduce() && workload.getTask().hasMap();
  }

  private String tooLarge(Pass pass) throws IOException {
    String key = exchange == null ? "" : BusiestKey.among(program, runner, exchange, pass.from);
    return "%s must be in one task, and don't fit in its memory. Its cap is %d MB; --memory raises it."
        .formatted(
            key.isEmpty() ? "The rows of one step of the query" : "The rows with the key " + key,
            workload.getTask().getProgram().getMemoryBytes() / 1_000_000);
  }
}

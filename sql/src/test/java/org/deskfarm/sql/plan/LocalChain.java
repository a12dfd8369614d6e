package org.deskfarm.sql.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.format.wire.StageSize;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.plan.LocalTask.TooLarge;
import org.deskfarm.sql.run.BlockSource;
import org.deskfarm.sql.run.FragmentRunner;
import org.deskfarm.sql.run.PackedRows;

/**
 * Runs a query's jobs on one thread, and takes each liberty that {@code SqlProgram} gives a
 * cluster: rows are dealt out among tasks, a task with no rows doesn't run, and stages commit in
 * any order. Like a cluster, it starts again stepwise if a task does not fit.
 */
final class LocalChain {
  private final FragmentRunner runner;
  private QueryPlan plan;
  private final Map<String, DealtRows> tables;
  private final Map<Integer, DealtRows> intermediates = new HashMap<>();
  final List<SqlProgram> jobs = new ArrayList<>();

  /** The rows that each run of a reduce was sent. */
  final List<Long> reduceRows = new ArrayList<>();

  /** The most that had to be in one task, samples aside. */
  long mostRowsOfOneRoute;

  LocalChain(FragmentRunner runner, QueryPlan plan, Map<String, DealtRows> tables) {
    this.runner = runner;
    this.plan = plan;
    this.tables = tables;
  }

  /** Gives the answer's rows as text. */
  List<List<String>> run() {
    try {
      return runStages();
    } catch (TooLarge e) {
      if (plan.getLimits().getStepwise()) {
        throw e;
      }
      plan = plan.toBuilder().setLimits(plan.getLimits().toBuilder().setStepwise(true)).build();
      return runStages();
    }
  }

  boolean wasStepwise() {
    return plan.getLimits().getStepwise();
  }

  private List<List<String>> runStages() {
    var random = new Random(plan.getNodesCount());
    Map<Integer, StageSize> committed = new HashMap<>();
    List<QueryStage> started = new ArrayList<>();
    while (true) {
      // Every query of the tests, TPC-DS among them, fits in what a full seat allows.
      List<QueryStage> ready = WorkBudget.least().run(() -> Cutter.ready(plan, committed));
      assertThat(ready.containsAll(started)).as("started stages stay as they were").isTrue();
      started = new ArrayList<>(ready);
      QueryStage stage = started.remove(random.nextInt(started.size()));
      SqlProgram program = stage.getProgram();
      List<SqlColumn> columns =
          (program.hasReduce() ? program.getReduce() : program.getMaps(0)).getColumnsList();
      if (program.getAnswer()) {
        var answer = new PackedRows(columns);
        job(program, answer::add);
        committed.put(stage.getNumber(), StageSize.getDefaultInstance());
        assertThat(Cutter.ready(plan, committed)).isEmpty();
        return texts(answer, columns);
      }
      var output = new DealtRows(columns);
      job(program, output::add);
      intermediates.put(stage.getNumber(), output);
      committed.put(
          stage.getNumber(),
          StageSize.newBuilder()
              .setRows(output.rows)
              .setBytes(wasStepwise() ? output.bytes : output.rows * Long.BYTES * columns.size())
              .build());
    }
  }

  private void job(SqlProgram program, Consumer<RowBlock> output) {
    jobs.add(program);
    // For each run of the reduce, what each map fragment sent it, with the routes.
    Map<Long, List<PackedRows>> exchange = new TreeMap<>();
    Function<Long, List<PackedRows>> inbox =
        run ->
            exchange.computeIfAbsent(
                run,
                _ ->
                    program.getMapsList().stream()
                        .map(map -> new PackedRows(LocalTask.routed(map.getColumnsList())))
                        .toList());
    Map<Long, Long> rowsByRoute = new HashMap<>();
    for (int place = 0; place < program.getMapsCount(); place++) {
      int map = place;
      map(
          program.getMaps(map),
          program.hasReduce(),
          program.hasReduce()
              ? block -> {
                Arrays.stream(block.columns().getLast().low, 0, block.rows())
                    .forEach(route -> rowsByRoute.merge(route, 1L, Long::sum));
                route(program, block, run -> inbox.apply(run).get(map));
              }
              : output);
    }
    if (!program.getMaps(0).getSelect().contains("QUALIFY hash(")) {
      rowsByRoute.values().forEach(rows -> mostRowsOfOneRoute = Math.max(mostRowsOfOneRoute, rows));
    }
    for (long run = 0; run < program.getPartitions(); run++) {
      var _ = inbox.apply(run);
    }
    assertThat(program.getPartitions()).isIn(0, exchange.size());
    assertThat(program.getReduce().getSourcesList())
        .allMatch(each -> each.getBroadcast() != each.hasExchange());
    for (List<PackedRows> sent : exchange.values()) {
      new LocalTask(
              runner,
              program.getReduce(),
              false,
              source ->
                  source.hasExchange()
                      ? sent.get(source.getExchange()).source()
                      : stored(source).read(source, 0))
          .run(
              program.getPartitions() > 0 ? 1 : wasStepwise() ? 1 << 16 : 64,
              wasStepwise(),
              output);
      reduceRows.add(sent.stream().mapToLong(each -> each.rows).sum());
    }
  }

  private void map(SqlFragment map, boolean routed, Consumer<RowBlock> output) {
    List<SqlSource> shared =
        map.getSourcesList().stream().filter(each -> !each.getBroadcast()).toList();
    assertThat(shared).hasSizeLessThan(2).noneMatch(SqlSource::hasExchange);
    int tasks =
        shared.isEmpty() ? 1 : (int) Math.min(DealtRows.SHARES, stored(shared.getFirst()).rows);
    IntStream.rangeClosed(1, tasks)
        .forEach(
            task -> task(map, routed, source -> stored(source).read(source, tasks - task), output));
  }

  private static void route(SqlProgram program, RowBlock block, Function<Long, PackedRows> inbox) {
    long[] runs =
        Arrays.stream(block.columns().getLast().low, 0, block.rows())
            .map(
                route ->
                    program.getPartitions() == 0
                        ? new SplittableRandom(route).nextInt(DealtRows.SHARES)
                        : route)
            .toArray();
    Arrays.stream(runs)
        .distinct()
        .forEach(
            run ->
                inbox
                    .apply(run)
                    .add(
                        block,
                        IntStream.range(0, runs.length).filter(at -> runs[at] == run).toArray()));
  }

  private void task(
      SqlFragment fragment,
      boolean routed,
      Function<SqlSource, BlockSource> sources,
      Consumer<RowBlock> output) {
    new LocalTask(runner, fragment, routed, sources).run(1, wasStepwise(), output);
  }

  private DealtRows stored(SqlSource source) {
    return source.hasTable()
        ? tables.get(plan.getTables(source.getTable()).getPath())
        : intermediates.get(source.getStage());
  }

  private List<List<String>> texts(PackedRows answer, List<SqlColumn> columns) {
    var fragment =
        SqlFragment.newBuilder()
            .setSelect("SELECT COLUMNS(*)::VARCHAR FROM source(0)")
            .addSources(SqlSource.newBuilder().addAllColumns(columns));
    columns.forEach(_ -> fragment.addColumnsBuilder().setType(SqlTypes.of(Kind.VARCHAR)));
    List<List<String>> rows = new ArrayList<>();
    task(
        fragment.build(),
        false,
        _ -> answer.source(),
        block ->
            IntStream.range(0, block.rows())
                .forEach(
                    row ->
                        rows.add(block.columns().stream().map(each -> text(each, row)).toList())));
    return rows;
  }

  private static String text(BlockColumn column, int row) {
    return column.nulls[row] == 1
        ? null
        : new String(column.text, (int) column.high[row], (int) column.low[row], UTF_8);
  }
}

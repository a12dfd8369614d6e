package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Task;
import org.deskfarm.lab.sim.trial.Contents.Row;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.query.StageSources;

/**
 * The one query that simulated users ask. The product's cutter cuts it, and each modelled fragment
 * passes its rows on. A first stage draws a key for each record of the first table. Two more stages
 * each read what it stored, and the answer has both their rows and the second table's. So the keys
 * pair up only if both read the same run of the first.
 */
final class ModelQuery {
  /** The key of the second table's records. */
  private static final int UNDRAWN = 0;

  private static final int KEYS = 40;

  /** With this cap, one task in ten proves too large, in any stage, until the cut is stepwise. */
  static final long TIGHT_MEMORY = Code.AMPLE_MEMORY + 1;

  private ModelQuery() {}

  static boolean overflows(Task task, RandomGenerator random) {
    return task.getProgram().getMemoryBytes() == TIGHT_MEMORY
        && !task.getProgram().getStage().getSql().getStepwise()
        && random.nextInt(10) == 0;
  }

  /** Intermediates of up to {@code broadcastRows} are read whole. An empty output is none. */
  static SubmitJob.Builder of(String first, String second, String output, int broadcastRows) {
    var plan = QueryPlan.newBuilder();
    plan.getLimitsBuilder().setTaskBytes(1 + (long) broadcastRows * Contents.RECORD_BYTES);
    for (String path : List.of(first, second)) {
      plan.addTablesBuilder()
          .setPath(path)
          .addColumnsBuilder()
          .setName("record")
          .setType(column(1).getType());
    }
    plan.addNodesBuilder().addMade(column(1)).getScanBuilder().addColumns(0);
    addShuffle(plan, 1);
    var union = PlanNode.newBuilder().addMade(column(5));
    union.getSetOperationBuilder().setAll(true);
    for (int made = 2; made <= 4; made++) {
      PlanNode.Builder node = plan.addNodesBuilder().addMade(column(made));
      if (made < 4) {
        node.addInputs(1).getReuseBuilder().addItems(PlanExpressions.of(column(1)));
        addShuffle(plan, made);
      } else {
        node.getScanBuilder().setTable(1).addColumns(0);
      }
      union.addInputs(plan.getNodesCount() - 1);
      union
          .getSetOperationBuilder()
          .addOperandsBuilder()
          .addItems(PlanExpressions.of(column(made)));
    }
    plan.addNodes(union).addResults(column(5)).addNames("record");
    var query =
        SubmitJob.newBuilder()
            .addInputs(first)
            .addInputs(second)
            .setOutput(output)
            .setCurrentInput(true);
    query.getProgramBuilder().setQuery(plan).setMemoryBytes(Code.AMPLE_MEMORY);
    return query;
  }

  /** A Python function's map of so many items, each a share, whose results are stored. */
  static SubmitJob.Builder ofItems(int items, String output) {
    var query = SubmitJob.newBuilder().setOutput(output);
    query.addShippedBuilder().setName("function").setPath(User.CODE_PATH);
    Program.Builder program = query.getProgramBuilder().addPythons("python3").setShares(items);
    program.addFunctionColumnsBuilder().setName("record").setType(column(1).getType());
    QueryPlan.Builder plan = program.getQueryBuilder().addResults(column(1)).addNames("record");
    plan.addNodesBuilder().addMade(column(1)).getValuesBuilder();
    return query;
  }

  /** The result of the item that is this split. */
  static Row item(Split split) {
    return new Row(UNDRAWN, split.getSlice(), 0);
  }

  /** What a map gives for one split. {@code shared} are the split's own rows. */
  static List<Row> map(
      Task task, Split split, List<Row> shared, Contents contents, RandomGenerator random) {
    List<Row> given = new ArrayList<>();
    for (SqlSource source :
        task.getProgram().getStage().getSql().getMaps(split.getFragment()).getSourcesList()) {
      for (Row row : source.getBroadcast() ? broadcast(task, source, contents) : shared) {
        int drawn = source.getTable() == 0 ? random.nextInt(UNDRAWN + 1, KEYS) : UNDRAWN;
        given.add(new Row(source.hasTable() ? drawn : row.key(), row.record(), 0));
      }
    }
    return given;
  }

  /** Whether these rows are an answer for tables with these records, which are sorted. */
  static boolean isAnswer(List<Row> rows, List<Long> first, List<Long> second) {
    Map<Boolean, List<Row>> drawn =
        rows.stream().collect(Collectors.partitioningBy(row -> row.key() != UNDRAWN));
    List<Row> twice = requireNonNull(drawn.get(true));
    return records(requireNonNull(drawn.get(false))).equals(second)
        && records(twice).equals(first.stream().flatMap(each -> Stream.of(each, each)).toList())
        && twice.stream()
            .collect(Collectors.groupingBy(row -> row, Collectors.counting()))
            .values()
            .stream()
            .allMatch(count -> count % 2 == 0);
  }

  private static List<Long> records(List<Row> rows) {
    return rows.stream().map(Row::record).sorted().toList();
  }

  private static List<Row> broadcast(Task task, SqlSource source, Contents contents) {
    return task.getShippedList().stream()
        .filter(file -> file.getName().equals(StageSources.name(source)))
        .flatMap(file -> file.getManifest().getChunksList().stream())
        .flatMap(chunk -> contents.rows(chunk.getObject().getId()).stream())
        .toList();
  }

  private static void addShuffle(QueryPlan.Builder plan, int key) {
    int input = plan.getNodesCount() - 1;
    plan.addNodesBuilder().addInputs(input).getDistinctBuilder().addKeys(column(key));
  }

  private static PlanColumn column(int id) {
    return PlanColumn.newBuilder().setId(id).setType(SqlTypes.of(Kind.BIGINT)).build();
  }
}

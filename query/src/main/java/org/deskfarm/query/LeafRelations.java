package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Gatherers;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.CutLimits;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SqlType.Kind;

/** The relations that have no input. */
final class LeafRelations {
  /** The most that a job is given of numbered partitions. */
  static final int MOST_PARTITIONS = 4096;

  private static final int LEAST_TEXT_BYTES = 16;

  /** No file has it, since such a name is refused. So rows are counted, and nothing is decoded. */
  private static final SqlColumn NO_COLUMN =
      SqlColumn.newBuilder().setName("\0").setType(SqlTypes.of(Kind.BOOLEAN)).build();

  private LeafRelations() {}

  static Relation stored(SqlSource source, List<PlanColumn> columns, Relation.Ceiling ceiling) {
    return new Relation(
        List.of(
            SelectText.reading(
                new FragmentInput.Stored(source.toBuilder().setRows(ceiling.rows()).build()),
                columns)),
        columns,
        source.getBroadcast() ? Partitioning.SINGLE : Partitioning.ANYWHERE,
        ceiling);
  }

  static Relation scan(QueryPlan plan, PlanNode node, Predicate<PlanColumn> needed) {
    QueryTable table = plan.getTables(node.getScan().getTable());
    long smallBytes = plan.getLimits().getSmallTableBytes();
    // A broadcast is read whole.
    boolean small =
        smallBytes > 0
            && !plan.getLimits().getStepwise()
            && !table.getScattered()
            && table.getSkippedBytes() == 0
            && bytes(table, table.getColumnsList()) <= smallBytes;
    var source = SqlSource.newBuilder().setTable(node.getScan().getTable()).setBroadcast(small);
    List<PlanColumn> columns = node.getMadeList().stream().filter(needed).toList();
    ToIntFunction<PlanColumn> places = PlanColumns.places(node.getMadeList());
    for (PlanColumn column : columns) {
      source.addColumns(table.getColumns(node.getScan().getColumns(places.applyAsInt(column))));
    }
    if (columns.isEmpty()) {
      source.addColumns(NO_COLUMN);
    }
    var ceiling =
        new Relation.Ceiling(
            (long) (unskipped(table) * table.getRows()),
            readBytes(table, source.getColumnsList()),
            small,
            false,
            true);
    Relation rows = stored(source.build(), columns, ceiling);
    for (int at = 0; at < columns.size() && table.hasClustering() && !small; at++) {
      if (source.getColumns(at).getName().equals(table.getClustering().getKey())) {
        rows = rows.lying(Partitioning.clusteredBy(columns.get(at)));
      }
    }
    return columns.isEmpty() ? rows.project(List.of(), List.of()) : rows;
  }

  /** The cells come row after row. */
  static Relation values(List<PlanColumn> columns, List<String> cells) {
    String select;
    if (cells.isEmpty()) {
      List<String> nulls =
          columns.stream().map(each -> ExpressionPrinter.cast("NULL", each.getType())).toList();
      select = "SELECT " + PlanColumns.items(List.of(), columns, nulls) + " WHERE false";
    } else {
      select =
          cells.stream()
              .gather(Gatherers.windowFixed(columns.size()))
              .map(row -> "(" + String.join(", ", row) + ")")
              .collect(
                  joining(
                      ", ",
                      "SELECT * FROM (VALUES ",
                      ") t(" + ExpressionPrinter.names(columns) + ")"));
    }
    var ceiling =
        new Relation.Ceiling(cells.size() / columns.size(), select.length(), true, false, true);
    return new Relation(List.of(SelectText.of(select)), columns, Partitioning.SINGLE, ceiling);
  }

  /** One map hands out the stretches of a long series, and a reduce counts through each. */
  static Relation series(PlanNode node, CutLimits limits) {
    PlanNode.Series series = node.getSeries();
    long count = series.getCount();
    long bytes = (long) ((double) count * Long.BYTES);
    int partitions = partitions(bytes, limits);
    List<PlanColumn> index = List.of(PlanColumns.temporary(1, Kind.BIGINT));
    Relation indexes =
        new Relation(
            List.of(
                SelectText.of(
                    "SELECT * FROM range(" + (partitions == 1 ? count : partitions) + ") t(x1)")),
            index,
            Partitioning.SINGLE,
            new Relation.Ceiling(count, bytes, bytes <= limits.getBroadcastBytes(), false, true));
    if (partitions > 1) {
      long stretch = Math.ceilDiv(count, partitions);
      String place = "x1 * " + stretch + " + x2";
      // A join holds its right side in memory.
      SelectText counted =
          SelectText.joined(
                  List.of(
                      SelectText.of("SELECT * FROM range(" + stretch + ") t(x2)"),
                      StageChain.route(indexes, index, "x1", partitions).branches().getFirst()),
                  "CROSS JOIN")
              .selectFromJoin("x1, x2", " WHERE " + place + " < " + count);
      indexes =
          new Relation(
              List.of(counted.select(place + " AS x1", "")), index, Partitioning.ANYWHERE, null);
    }
    String value =
        series.getStep() == 1 ? "x1" : "CAST(x1 AS HUGEINT) * (" + series.getStep() + ")";
    return indexes.project(
        node.getMadeList(), List.of("CAST(" + value + " + (" + series.getStart() + ") AS BIGINT)"));
  }

  /** How many tasks should share so many bytes. */
  static int partitions(long bytes, CutLimits limits) {
    return Math.clamp(Math.ceilDiv(bytes, limits.getTaskBytes()), 1, MOST_PARTITIONS);
  }

  /** Of these columns, in the chunks that are not skipped. */
  static long readBytes(QueryTable table, List<SqlColumn> columns) {
    return (long) (unskipped(table) * bytes(table, columns));
  }

  /** The same for a source, which may have only some of a clustered table's parts. */
  static long readBytes(QueryTable table, SqlSource source) {
    return (long)
        (StageSources.shareOfParts(table, source) * readBytes(table, source.getColumnsList()));
  }

  private static double unskipped(QueryTable table) {
    return Math.max(0, 1 - (double) table.getSkippedBytes() / Math.max(1, table.getBytes()));
  }

  /** A guess, which takes the texts to fill the table's files. */
  private static long bytes(QueryTable table, List<SqlColumn> read) {
    WorkBudget.spend(table.getColumnsCount() / 2);
    long texts = table.getColumnsList().stream().filter(LeafRelations::isText).count();
    return read.stream()
        .mapToLong(
            column ->
                isText(column)
                    ? Math.max(table.getRows() * LEAST_TEXT_BYTES, table.getBytes() / texts)
                    : table.getRows() * Long.BYTES)
        .sum();
  }

  private static boolean isText(SqlColumn column) {
    return column.getType().getKind() == Kind.VARCHAR || column.getType().getKind() == Kind.BLOB;
  }
}

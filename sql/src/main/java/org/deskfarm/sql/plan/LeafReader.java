package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.joining;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.NeededColumns;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.PlanDraft.Output;

/** Reads what stands in a FROM clause: tables, VALUES and the table functions. */
final class LeafReader {
  static final Set<String> TABLE_FUNCTIONS = Set.of("range", "generate_series", "unnest");

  private static final PlanExpression DUMMY =
      PlanExpressions.constant(SqlTypes.of(Kind.INTEGER), "0");

  private final PlanDraft draft;

  LeafReader(PlanDraft draft) {
    this.draft = draft;
  }

  /**
   * What the planner sees of a table: its types and its count of rows, with no data to draw false
   * conclusions from. The last value tells which table it is.
   */
  static String standIn(QueryTable table, int place) {
    List<SqlColumn> columns = allColumns(table);
    return "CREATE OR REPLACE VIEW %s AS SELECT %s FROM repeat_row(%s, %s, num_rows := %s)"
        .formatted(
            SqlText.identifier(table.getPath()),
            IntStream.range(0, columns.size())
                .mapToObj(at -> asSeen("column" + at, columns.get(at), table))
                .collect(joining(", ")),
            columns.stream()
                .map(each -> "NULL::" + SqlTypes.spell(each.getType()))
                .collect(joining(", ")),
            place,
            // It could take a table of one row, or none, to need no grouping or sorting.
            Math.max(2, table.getRows()));
  }

  private static String asSeen(String value, SqlColumn column, QueryTable table) {
    return (column.getUntyped() ? "NULL" : value)
        + (column.hasOriginal() ? "::" + SqlTypes.spell(column.getOriginal()) : "")
        + " AS "
        + SqlText.identifier(HiddenColumns.shownName(table, column.getName()));
  }

  static void refuseUnreadable(QueryPlan plan) {
    var needed = new NeededColumns(plan);
    for (int place = 0; place < plan.getNodesCount(); place++) {
      PlanNode node = plan.getNodes(place);
      if (node.hasScan()) {
        QueryTable table = plan.getTables(node.getScan().getTable());
        for (int at = 0; at < table.getUnreadableCount(); at++) {
          if (needed.above(place).test(node.getMade(table.getColumnsCount() + at))) {
            throw RefusedStatementException.unsupported(
                "the column "
                    + table.getUnreadable(at)
                    + " of "
                    + table.getPath()
                    + ", which is a list, a map or the like");
          }
        }
      }
    }
  }

  Output oneRow() {
    return values(List.of(DUMMY.getType()), List.of(DUMMY));
  }

  Output noRows(PlanJson json) {
    Output rows = values(types(json, "return_types"), List.of());
    List<PlanJson> bindings = json.objects("bindings");
    IntStream.range(0, bindings.size())
        .forEach(at -> draft.bind(bindings.get(at), rows.columns.get(at)));
    return rows;
  }

  /** A VALUES that has columns or subqueries is worked out for each row of its input. */
  Output values(PlanJson json, Supplier<Output> input) {
    List<SqlType> types = types(json, "expr_types");
    PlanJson below = json.objects("children").getFirst();
    if (below.text("type").equals("LOGICAL_DUMMY_SCAN")) {
      below.ignore("table_index");
      return values(types, cells(json, new ExpressionReader(draft, List.of())));
    }
    Output rows = input.get();
    List<PlanExpression> cells = cells(json, rows.expressions());
    List<PlanExpression> columns = new ArrayList<>();
    for (SqlType type : types) {
      List<PlanExpression> downwards =
          IntStream.iterate(columns.size(), at -> at < cells.size(), at -> at + types.size())
              .mapToObj(cells::get)
              .toList();
      columns.add(
          ExpressionReader.unnest(
              type, PlanExpressions.form(SqlTypes.listOf(type), Form.NESTED, downwards)));
    }
    rows.columns = rows.make(columns, PlanNode.Builder::setUnnest);
    return rows;
  }

  Output workingTable(PlanJson json) {
    json.ignore("bound_columns");
    return draft.over(
        List.of(),
        PlanNode.newBuilder()
            .setWorkingTable((int) json.number("cte_index"))
            .addAllMade(types(json, "chunk_types").stream().map(draft::column).toList()));
  }

  /** Row after row. */
  private static List<PlanExpression> cells(PlanJson json, ExpressionReader reader) {
    return json.items("expressions").stream()
        .flatMap(row -> row.getAsJsonArray().asList().stream())
        .map(cell -> reader.read(json.open(cell)))
        .toList();
  }

  private Output values(List<SqlType> types, List<PlanExpression> cells) {
    return draft.over(
        List.of(),
        PlanNode.newBuilder()
            .addAllMade(types.stream().map(draft::column).toList())
            .setValues(PlanDraft.listOf(cells)));
  }

  /**
   * Reads a call of a table function, as which a table appears too.
   *
   * @param lateral the rows that give the arguments, unless they are constants
   */
  Output call(PlanJson json, Optional<Output> lateral) {
    json.ignore(
        "names",
        "returned_types",
        "named_arguments",
        "named_parameters",
        "input_table_names",
        "input_table_types",
        "table_filters_by_projection");
    json.object("table_filters");
    json.object("extra_info").ignore("file_filters", "total_files", "filtered_files");
    List<PlanExpression> constants =
        json.objects("parameters").stream().map(PlanValues::constant).toList();
    List<PlanColumn> passed =
        json.numbers("projected_input").stream()
            .map(place -> lateral.orElseThrow().columns.get(place))
            .toList();
    Output rows =
        json.function().equals("repeat_row")
            ? scan(Integer.parseInt(constants.getLast().getConstant()))
            : generated(json, constants, lateral);
    List<PlanExpression> chosen = new ArrayList<>();
    for (PlanJson column : json.objects("column_indexes")) {
      column.ignore("type");
      long place = column.number("index");
      // One that is past the end stands for no column at all.
      chosen.add(
          place >= 0 && place < rows.columns.size()
              ? PlanExpressions.of(rows.columns.get((int) place))
              : DUMMY);
    }
    rows.columns = rows.asColumns(chosen);
    draft.bind(json.number("table_index"), rows.columns);
    rows.pick(json.numbers("projection_ids")).append(passed);
    return rows;
  }

  private Output scan(int table) {
    var node = PlanNode.newBuilder();
    for (SqlColumn column : allColumns(draft.table(table))) {
      node.getScanBuilder().setTable(table).addColumns(node.getMadeCount());
      node.addMade(draft.column(column.getType()));
    }
    return draft.over(List.of(), node);
  }

  private Output generated(
      PlanJson json, List<PlanExpression> constants, Optional<Output> lateral) {
    String function = json.function();
    // A constant list is numbered by a window above it.
    boolean numbered =
        json.text("source_ordinality").equals("WITH_ORDINALITY")
            && json.number("ordinality_idx") == 1;
    if (!TABLE_FUNCTIONS.contains(function)
        || json.items("returned_types").size() != (numbered ? 2 : 1)) {
      throw RefusedStatementException.unsupported("the table function " + function + "()");
    }
    SqlType type = types(json, "returned_types").getFirst();
    if (lateral.isEmpty()
        && !numbered
        && constants.stream()
            .allMatch(each -> each.hasConstant() && each.getType().getKind() == Kind.BIGINT)) {
      return draft.over(
          List.of(),
          PlanNode.newBuilder()
              .addMade(draft.column(type))
              .setSeries(series(constants, function.equals("generate_series"))));
    }
    List<PlanExpression> arguments =
        lateral
            .map(
                input ->
                    PlanDraft.valuesOf(
                        input.columns.subList(0, json.items("input_table_types").size())))
            .orElse(constants);
    PlanExpression list =
        function.equals("unnest")
            ? arguments.getFirst()
            : PlanExpression.newBuilder()
                .setType(SqlTypes.listOf(type))
                .setFunction(function)
                .addAllArguments(arguments)
                .build();
    List<PlanExpression> columns = new ArrayList<>(List.of(ExpressionReader.unnest(type, list)));
    if (numbered) {

      columns.add(places(list));
    }
    Output rows = lateral.orElseGet(this::oneRow);
    rows.columns = rows.make(columns, PlanNode.Builder::setUnnest);
    return rows;
  }

  /** A row for each place in a list, from 1. */
  private static PlanExpression places(PlanExpression list) {
    SqlType count = SqlTypes.of(Kind.BIGINT);
    return ExpressionReader.unnest(
        count,
        PlanExpression.newBuilder()
            .setType(SqlTypes.listOf(count))
            .setFunction("generate_series")
            .addArguments(PlanExpressions.constant(count, "1"))
            .addArguments(
                PlanExpression.newBuilder().setType(count).setFunction("len").addArguments(list))
            .build());
  }

  private static PlanNode.Series series(List<PlanExpression> arguments, boolean inclusive) {
    List<BigInteger> numbers =
        arguments.stream().map(each -> new BigInteger(each.getConstant())).toList();
    BigInteger start = numbers.size() == 1 ? BigInteger.ZERO : numbers.getFirst();
    BigInteger end = numbers.get(numbers.size() == 1 ? 0 : 1);
    BigInteger step = numbers.size() == 3 ? numbers.getLast() : BigInteger.ONE;
    if (step.signum() == 0) {
      throw new RefusedStatementException("The step of a range can't be 0.");
    }
    BigInteger reach =
        (step.signum() > 0 ? end.subtract(start) : start.subtract(end))
            .subtract(inclusive ? BigInteger.ZERO : BigInteger.ONE);
    BigInteger count =
        reach.signum() < 0 ? BigInteger.ZERO : reach.divide(step.abs()).add(BigInteger.ONE);
    if (count.bitLength() > 60) {
      throw RefusedStatementException.unsupported("a range of " + count + " rows");
    }
    return PlanNode.Series.newBuilder()
        .setStart(start.longValue())
        .setStep(step.longValue())
        .setCount(count.longValue())
        .build();
  }

  /** Those that can't be read come last. Without them, SELECT * would drop them in silence. */
  private static List<SqlColumn> allColumns(QueryTable table) {
    return Stream.concat(
            table.getColumnsList().stream(),
            table.getUnreadableList().stream()
                .map(
                    name ->
                        SqlColumn.newBuilder()
                            .setName(name)
                            .setType(SqlTypes.of(Kind.VARCHAR))
                            .build()))
        .toList();
  }

  private static List<SqlType> types(PlanJson json, String field) {
    return json.objects(field).stream().map(PlanValues::type).toList();
  }
}

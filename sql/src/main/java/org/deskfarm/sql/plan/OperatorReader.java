package org.deskfarm.sql.plan;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.PlanNode.Aggregate;
import org.deskfarm.format.wire.PlanNode.KeySet;
import org.deskfarm.format.wire.PlanNode.SetOperation;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.NeededColumns;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.PlanDraft.Output;

/**
 * Turns the operators of DuckDB's optimised plan into nodes, and refuses any that it doesn't know.
 */
final class OperatorReader {
  /**
   * @param correlated the ids of the columns through which subqueries see the rows around them
   */
  record ReadPlan(QueryPlan plan, Set<Integer> correlated) {}

  private static final PlanExpression FILLER =
      PlanExpressions.constant(SqlTypes.of(Kind.INTEGER), "42");

  private final PlanDraft draft;
  private final LeafReader leaves;
  private final Map<Long, Output> commonTables = new HashMap<>();
  private final Set<Long> recursions = new HashSet<>();

  /** The common tables in which DuckDB keeps the rows around a correlated subquery. */
  private final Set<Long> outerRows = new HashSet<>();

  private final Set<Integer> correlated = new HashSet<>();

  /** The common tables that have been read, in that order. */
  private final List<Long> commonReads = new ArrayList<>();

  /** What DuckDB puts for a key that is given twice. Its alias may wrongly lead there. */
  private final Set<PlanColumn> fillers = new HashSet<>();

  private OperatorReader(QueryPlan.Builder plan) {
    draft = new PlanDraft(plan);
    leaves = new LeafReader(draft);
  }

  /** Gives nodes, results and an order to a plan that has its tables. */
  static ReadPlan read(String serialised, QueryPlan.Builder plan) {
    PlanJson json = PlanJson.of(PlanJson.parse(serialised));
    var reader = new OperatorReader(plan);
    Output root = reader.read(json.objects("plans").getFirst());
    json.refuseUnread();
    plan.addAllResults(root.columns).addAllOrder(root.order);
    var read = new ReadPlan(plan.build(), reader.correlated);
    reader.refuseUsedFillers(read.plan());
    return read;
  }

  private void refuseUsedFillers(QueryPlan plan) {
    if (fillers.isEmpty()) {
      return;
    }
    var needed = new NeededColumns(plan);
    for (int place = 0; place < plan.getNodesCount(); place++) {
      if (plan.getNodes(place).getMadeList().stream()
          .filter(fillers::contains)
          .anyMatch(needed.above(place))) {
        throw new RefusedStatementException(
            "A GROUP BY gives one column twice, by its number and by its name. Give it once.");
      }
    }
  }

  private Output read(PlanJson json) {
    String type = json.text("type").replace("LOGICAL_", "");
    return switch (type) {
      case "GET" ->
          leaves.call(json, json.objects("children").stream().findFirst().map(this::read));
      case "DUMMY_SCAN" -> named(json, leaves.oneRow());
      case "EMPTY_RESULT" -> leaves.noRows(json);
      case "EXPRESSION_GET" -> named(json, leaves.values(json, () -> child(json, 0)));
      case "PROJECTION" -> named(json, projection(json, child(json, 0)));
      case "FILTER" -> filter(json, child(json, 0));
      case "UNNEST" -> {
        Output rows = child(json, 0);
        yield extended(
            rows,
            json.number("unnest_index"),
            rows.make(expressions(json, rows), PlanNode.Builder::setUnnest));
      }
      case "WINDOW" -> {
        Output rows = child(json, 0);
        yield extended(
            rows,
            json.number("window_index"),
            WindowReader.read(json.objects("expressions"), rows));
      }
      case "AGGREGATE_AND_GROUP_BY" -> aggregate(json, child(json, 0));
      case "DISTINCT" -> distinct(json, child(json, 0));
      case "ORDER_BY" -> ordered(json, child(json, 0)).pick(json.numbers("projections"));

      case "LIMIT" -> LimitReader.read(json, child(json, 0));
      case "ASOF_JOIN" -> asOfJoin(json);
      case "COMPARISON_JOIN", "ANY_JOIN", "CROSS_PRODUCT" ->
          JoinReader.read(draft, json, child(json, 0), child(json, 1));
      case "UNION", "EXCEPT", "INTERSECT" ->
          named(json, setOperation(json, SetOperation.Type.valueOf(type)));
      case "MATERIALIZED_CTE" -> {
        json.ignore("column_count", "materialize");
        if (json.text("ctename").startsWith("__duckdb_delim_")) {
          outerRows.add(json.number("table_index"));
        }
        refuseBareJoin(json.objects("children").getFirst());
        commonTables.put(json.number("table_index"), child(json, 0));
        yield child(json, 1);
      }
      case "CTE_REF" ->
          named(
              json,
              recursions.contains(json.number("cte_index"))
                  ? leaves.workingTable(json)
                  : reuse(json));
      case "RECURSIVE_CTE" -> named(json, recursion(json));
      case "SAMPLE" ->
          throw new RefusedStatementException(
              "A query can't use SAMPLE. WHERE hash(id) % 100 = 0 takes a hundredth, and the same"
                  + " one each time.");
      default ->
          throw RefusedStatementException.unsupported("the operator that DuckDB calls " + type);
    };
  }

  /** The optimiser reorders a join's columns, but the table's readers go by their old places. */
  private static void refuseBareJoin(PlanJson table) {
    String type = table.text("type");
    if (type.equals("LOGICAL_FILTER")) {
      refuseBareJoin(table.objects("children").getFirst());
    } else if (type.endsWith("_JOIN") || type.equals("LOGICAL_CROSS_PRODUCT")) {
      throw new RefusedStatementException(
          "A query can't use this subquery in the ON of an outer join, one side of which is a join"
              + " itself. Put that side in a WITH.");
    }
  }

  /** DuckDB would find the nearest row among those of all the outer rows together. */
  private Output asOfJoin(PlanJson json) {
    Set<Long> around = Set.copyOf(outerRows);
    int first = commonReads.size();
    Output left = child(json, 0);
    int second = commonReads.size();
    Output right = child(json, 1);
    if (!isCorrelated(left, around, commonReads.subList(first, second))
        && isCorrelated(right, around, commonReads.subList(second, commonReads.size()))) {
      throw RefusedStatementException.unsupported(
          "an ASOF JOIN whose right side names a column of the query around it");
    }
    return JoinReader.read(draft, json, left, right);
  }

  /** Outer rows that are few are copied, and not kept in a common table. */
  private boolean isCorrelated(Output side, Set<Long> around, List<Long> reads) {
    return !Collections.disjoint(around, reads)
        || side.columns.stream().anyMatch(each -> correlated.contains(each.getId()));
  }

  private Output child(PlanJson json, int place) {
    return read(json.objects("children").get(place));
  }

  private Output named(PlanJson json, Output rows) {
    draft.bind(json.number("table_index"), rows.columns);
    return rows;
  }

  private Output extended(Output rows, long operator, List<PlanColumn> made) {
    draft.bind(operator, made);
    rows.append(made);
    return rows;
  }

  private static Output projection(PlanJson json, Output rows) {
    rows.columns = rows.asColumns(expressions(json, rows));
    return rows;
  }

  private static Output filter(PlanJson json, Output rows) {
    List<PlanExpression> conditions = expressions(json, rows);
    if (!conditions.isEmpty()) {
      rows.add(PlanNode.newBuilder().setFilter(PlanDraft.listOf(conditions)));
    }
    return rows.pick(json.numbers("projection_map"));
  }

  private Output aggregate(PlanJson json, Output rows) {
    json.ignore("distinct_validity");
    List<PlanExpression> keys = rows.expressions().read(json.objects("groups"));
    List<PlanExpression> calls = expressions(json, rows);
    var aggregate =
        Aggregate.newBuilder()
            .addAllKeys(rows.asColumns(keys))
            .addAllCalls(calls)
            .addAllGroupings(keySets(json, "grouping_functions"));
    List<KeySet> sets = keySets(json, "grouping_sets");
    if (sets.size() > 1 || sets.stream().anyMatch(set -> set.getKeysCount() < keys.size())) {
      aggregate.addAllSets(sets);
    }
    List<PlanColumn> groups = draft.columnsFor(keys);
    // Only the keys that DuckDB adds for a subquery's outer values have names such as #[2.0].
    if (calls.isEmpty()
        && json.objects("groups").stream()
            .allMatch(each -> each.text("alias").matches("#\\[\\d+\\.\\d+]"))) {
      groups.forEach(each -> correlated.add(each.getId()));
    }
    for (int at = 0; at < keys.size(); at++) {
      if (keys.get(at).equals(FILLER)
          && json.objects("groups").get(at).number("query_location") < 0) {
        fillers.add(groups.get(at));
      }
    }
    List<PlanColumn> totals = draft.columnsFor(calls);
    List<PlanColumn> groupings =
        aggregate.getGroupingsList().stream()
            .map(_ -> draft.column(SqlTypes.of(Kind.BIGINT)))
            .toList();
    draft.bind(json.number("group_index"), groups);
    draft.bind(json.number("aggregate_index"), totals);
    draft.bind(json.number("groupings_index"), groupings);
    return draft.over(
        List.of(rows),
        PlanNode.newBuilder()
            .setAggregate(aggregate)
            .addAllMade(groups)
            .addAllMade(totals)
            .addAllMade(groupings));
  }

  private static List<KeySet> keySets(PlanJson json, String field) {
    return json.items(field).stream()
        .map(set -> set.getAsJsonArray().asList().stream().map(JsonElement::getAsInt).toList())
        .map(keys -> KeySet.newBuilder().addAllKeys(keys).build())
        .toList();
  }

  private static Output distinct(PlanJson json, Output rows) {
    json.ignore("distinct_type");
    List<PlanColumn> keys =
        rows.asColumns(rows.expressions().read(json.objects("distinct_targets")));
    return distinct(
        rows,
        keys,
        json.has("order_by")
            ? rows.expressions().order(json.object("order_by").objects("orders"))
            : List.of());
  }

  private static Output distinct(Output rows, List<PlanColumn> keys, List<SortKey> order) {
    rows.add(
        PlanNode.newBuilder()
            .setDistinct(PlanNode.Distinct.newBuilder().addAllKeys(keys).addAllOrder(order)));
    rows.order = List.of();
    return rows;
  }

  private static Output ordered(PlanJson json, Output rows) {
    List<SortKey> keys = rows.expressions().order(json.objects("orders"));
    rows.order = by(keys, rows.asColumns(keys.stream().map(SortKey::getValue).toList()));
    return rows;
  }

  private static List<SortKey> by(List<SortKey> directions, List<PlanColumn> columns) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            at ->
                directions.get(at).toBuilder()
                    .setValue(PlanExpressions.of(columns.get(at)))
                    .build())
        .toList();
  }

  private Output recursion(PlanJson json) {
    json.ignore("column_count", "ctename", "internal_types");
    if (json.flag("ref_recurring") || !json.items("key_targets").isEmpty()) {
      throw RefusedStatementException.unsupported("USING KEY or a recurring table");
    }
    recursions.add(json.number("table_index"));
    List<Output> operands = List.of(child(json, 0), child(json, 1));
    var recursion =
        PlanNode.Recursion.newBuilder()
            .setId((int) json.number("table_index"))
            .setAll(json.flag("union_all"))
            .addAllOperands(columnsOf(operands));
    return draft.over(
        operands,
        PlanNode.newBuilder()
            .setRecursion(recursion)
            .addAllMade(draft.columnsFor(recursion.getOperands(0).getItemsList())));
  }

  private static List<PlanNode.Expressions> columnsOf(List<Output> operands) {
    return operands.stream()
        .map(each -> PlanDraft.listOf(PlanDraft.valuesOf(each.columns)))
        .toList();
  }

  private Output setOperation(PlanJson json, SetOperation.Type type) {
    json.ignore("column_count", "allow_out_of_order");
    List<Output> operands = json.objects("children").stream().map(this::read).toList();
    boolean all = json.flag("setop_all");
    var operation =
        SetOperation.newBuilder().setType(type).setAll(all || type == SetOperation.Type.UNION);
    int width = operands.getFirst().columns.size();
    List<SortKey> order =
        all && type == SetOperation.Type.UNION ? UnionOrder.appendKeys(operands) : List.of();
    operation.addAllOperands(columnsOf(operands));
    Output rows =
        draft.over(
            operands,
            PlanNode.newBuilder()
                .setSetOperation(operation)
                .addAllMade(draft.columnsFor(operation.getOperands(0).getItemsList())));
    rows.order = by(order, rows.columns.subList(width, rows.columns.size()));
    rows.columns = rows.columns.subList(0, width);
    return all == operation.getAll() ? rows : distinct(rows, rows.columns, List.of());
  }

  private Output reuse(PlanJson json) {
    json.ignore("chunk_types", "bound_columns");
    commonReads.add(json.number("cte_index"));
    Output common = commonTables.get(json.number("cte_index"));
    if (common == null) {
      throw RefusedStatementException.unsupported("this WITH clause");
    }
    List<PlanExpression> values =
        Stream.concat(
                PlanDraft.valuesOf(common.columns).stream(),
                common.order.stream().map(SortKey::getValue))
            .toList();
    List<PlanColumn> made = draft.columnsFor(values);
    Output rows =
        draft.over(
            List.of(common),
            PlanNode.newBuilder().setReuse(PlanDraft.listOf(values)).addAllMade(made));
    rows.columns = made.subList(0, common.columns.size());
    rows.order = by(common.order, made.subList(common.columns.size(), made.size()));
    return rows;
  }

  private static List<PlanExpression> expressions(PlanJson json, Output rows) {
    return rows.expressions().read(json.objects("expressions"));
  }
}

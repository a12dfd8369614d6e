package org.deskfarm.sql.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.sql.plan.CastSite.Origin;
import org.deskfarm.sql.plan.CastSite.Slot;
import org.jspecify.annotations.Nullable;

/** Finds the values of a plan that are DECIMAL only because a column's type was guessed. */
final class GuessedValues {
  /** The name of a struct's field whose value has a type that the statement chose. */
  static final String CHOSEN = "deskfarm_chosen";

  /**
   * An expression of the plan, at any depth.
   *
   * @param origin of the guessed columns that its type comes from, the one with most decimals
   */
  record Value(PlanExpression expression, @Nullable Origin origin, List<Value> arguments) {
    boolean guessed() {
      return origin != null;
    }

    SqlType type() {
      return expression.getType();
    }
  }

  /**
   * A site that gives a value its type.
   *
   * @param shared other expressions read it too
   */
  record Source(CastSite site, SqlType type, boolean shared) {}

  private static final Comparator<Origin> FINENESS =
      Comparator.comparingInt(Origin::scale)
          .thenComparingInt(Origin::table)
          .thenComparingInt(Origin::column);

  private final QueryPlan plan;
  private final Map<Integer, Origin> columns = new HashMap<>();
  private final Map<Integer, Origin> scanned = new HashMap<>();
  private final Map<Integer, List<Value>> definitions = new HashMap<>();
  private final Map<Integer, Integer> reads = new HashMap<>();
  private final List<Value> values = new ArrayList<>();
  private final List<List<Value>> compared = new ArrayList<>();

  GuessedValues(QueryPlan plan) {
    this.plan = plan;
    int known;
    // A recursion feeds nodes that come before it.
    do {
      known = columns.size();
      definitions.clear();
      reads.clear();
      values.clear();
      compared.clear();
      plan.getNodesList().forEach(this::follow);
    } while (columns.size() > known);
  }

  List<Value> all() {
    return values;
  }

  /** The places of the answer's columns that are guessed. */
  List<Integer> results() {
    return IntStream.range(0, plan.getResultsCount())
        .filter(place -> columns.containsKey(plan.getResults(place).getId()))
        .boxed()
        .toList();
  }

  /** Values that DuckDB may cast to one type: a call's operands, or one column of a UNION's. */
  List<List<Value>> meetings() {
    Stream<List<Value>> operands =
        values.stream().filter(each -> !label(each.type()).equals(CHOSEN)).map(Value::arguments);
    return Stream.of(
            operands,
            compared.stream(),
            definitions.values().stream().filter(each -> each.size() > 1))
        .flatMap(each -> each)
        .toList();
  }

  /** Whether its type comes from a column that has over 18 digits in its files. */
  boolean isOfLongColumn(Value value) {
    Origin origin = value.origin();
    return origin != null
        && plan.getTables(origin.table()).getColumns(origin.column()).getType().getPrecision()
            > ColumnTypes.SHORT_PRECISION;
  }

  /** The expression that works a value out, if that is a column or a lambda. */
  Value resolved(Value value) {
    if (value.expression().getForm() == Form.LAMBDA) {
      return resolved(value.arguments().getLast());
    }
    List<Value> own = definitionsOf(value);
    return own.size() == 1 ? resolved(own.getFirst()) : value;
  }

  /** The nearest sites from which the value comes unchanged. */
  List<Source> sources(Value value) {
    return sources(value, false).toList();
  }

  /** The types of the values that each slot stands for, in the plan of a trial. */
  Map<Slot, List<SqlType>> slotTypes() {
    Map<Slot, List<SqlType>> types = new HashMap<>();
    for (Value value : values) {
      slot(value.expression())
          .ifPresent(slot -> types.computeIfAbsent(slot, _ -> new ArrayList<>()).add(value.type()));
    }
    types.replaceAll((_, all) -> all.stream().distinct().toList());
    return types;
  }

  private static Optional<Slot> slot(PlanExpression value) {
    return Optional.of(extracted(value))
        .filter(label -> label.startsWith(Slot.OPERAND) || label.startsWith(Slot.ITEM))
        .map(Slot::new);
  }

  private Stream<Source> sources(Value value, boolean sharedAbove) {
    PlanExpression expression = value.expression();
    Slot slot = slot(expression).orElse(null);
    if (slot != null) {
      // An operand has one reader, but the optimiser works out equal ones only once.
      return Stream.of(
          new Source(slot, value.type(), sharedAbove && slot.label().startsWith(Slot.ITEM)));
    } else if (expression.getForm() == Form.CAST) {
      return sources(value.arguments().getFirst(), sharedAbove);
    } else if (!expression.hasColumn()) {
      return Stream.empty();
    }
    boolean shared = sharedAbove || reads.getOrDefault(expression.getColumn(), 0) > 1;
    Origin origin = scanned.get(expression.getColumn());
    return origin != null
        ? Stream.of(new Source(origin, value.type(), shared))
        : definitionsOf(value).stream().flatMap(each -> sources(each, shared));
  }

  private List<Value> definitionsOf(Value value) {
    return value.expression().hasColumn()
        ? definitions.getOrDefault(value.expression().getColumn(), List.of())
        : List.of();
  }

  /** The label of the struct from which the expression takes a field, if it does. */
  private static String extracted(PlanExpression value) {
    return value.getFunction().equals("struct_extract")
        ? label(value.getArguments(0).getType())
        : "";
  }

  private static String label(SqlType type) {
    return type.getKind() == Kind.STRUCT ? type.getMembers(0).getName() : "";
  }

  private void follow(PlanNode node) {
    switch (node.getKindCase()) {
      case SCAN -> {
        int table = node.getScan().getTable();
        List<SqlColumn> own = plan.getTables(table).getColumnsList();
        IntStream.range(0, own.size())
            .filter(at -> own.get(at).getGuessed())
            .forEach(
                at ->
                    scanned.put(
                        node.getMade(at).getId(),
                        new Origin(table, at, own.get(at).getType().getScale())));
        columns.putAll(scanned);
      }
      case COMPUTE -> make(node, 0, node.getCompute().getItemsList());
      case REUSE -> make(node, 0, node.getReuse().getItemsList());
      case UNNEST -> make(node, 0, node.getUnnest().getItemsList());
      case WINDOW -> make(node, 0, node.getWindow().getItemsList());
      case FILTER -> node.getFilter().getItemsList().forEach(this::follow);
      case JOIN -> {
        node.getJoin().getConditionsList().forEach(this::follow);
        for (PlanNode.Comparison each : node.getJoin().getComparisonsList()) {
          compared.add(
              List.of(
                  valueOf(PlanExpressions.of(each.getLeft())),
                  valueOf(PlanExpressions.of(each.getRight()))));
        }
      }
      case AGGREGATE -> {
        make(node, 0, PlanDraft.valuesOf(node.getAggregate().getKeysList()));
        make(node, node.getAggregate().getKeysCount(), node.getAggregate().getCallsList());
      }
      case SET_OPERATION ->
          node.getSetOperation()
              .getOperandsList()
              .forEach(each -> make(node, 0, each.getItemsList()));
      case RECURSION -> {
        node.getRecursion().getOperandsList().forEach(each -> make(node, 0, each.getItemsList()));
        for (PlanNode each : plan.getNodesList()) {
          if (each.hasWorkingTable() && each.getWorkingTable() == node.getRecursion().getId()) {
            for (int at = 0; at < each.getMadeCount(); at++) {
              note(each.getMade(at).getId(), columns.get(node.getMade(at).getId()));
            }
          }
        }
      }
      case VALUES, SERIES, DISTINCT, LIMIT, WORKING_TABLE, KIND_NOT_SET -> {}
    }
  }

  private void follow(PlanExpression value) {
    var _ = valueOf(value);
  }

  private Value valueOf(PlanExpression expression) {
    Origin origin = null;
    if (expression.hasColumn()) {
      origin = columns.get(expression.getColumn());
      reads.merge(expression.getColumn(), 1, Integer::sum);
    }
    List<Value> arguments = new ArrayList<>();
    for (PlanExpression argument : expression.getArgumentsList()) {
      if (argument.getForm() == Form.LAMBDA) {
        // Its parameters take the values of the list before it.
        for (int at = 0; at < argument.getArgumentsCount() - 1; at++) {
          note(argument.getArguments(at).getColumn(), origin);
        }
      }
      arguments.add(valueOf(argument));
      Origin own = arguments.getLast().origin();
      origin = origin == null || (own != null && FINENESS.compare(own, origin) > 0) ? own : origin;
    }
    expression.getOrderList().forEach(key -> follow(key.getValue()));
    expression.getOver().getOrderList().forEach(key -> follow(key.getValue()));
    if (expression.hasFilter()) {
      follow(expression.getFilter());
    }
    boolean guessed =
        holdsDecimals(expression.getType()) && !label(expression.getType()).equals(CHOSEN);
    values.add(new Value(expression, guessed ? origin : null, arguments));
    return values.getLast();
  }

  private void make(PlanNode node, int first, List<PlanExpression> made) {
    for (int at = 0; at < made.size(); at++) {
      Value value = valueOf(made.get(at));
      int column = node.getMade(first + at).getId();
      definitions.computeIfAbsent(column, _ -> new ArrayList<>()).add(value);
      note(column, value.origin());
    }
  }

  private void note(int column, @Nullable Origin origin) {
    if (origin != null) {
      columns.put(column, origin);
    }
  }

  private static boolean holdsDecimals(SqlType type) {
    return type.getKind() == Kind.DECIMAL
        || type.getMembersList().stream().anyMatch(member -> holdsDecimals(member.getType()));
  }
}

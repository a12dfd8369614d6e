package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.PlanExpression.FrameEdge;
import org.deskfarm.format.wire.PlanExpression.Over;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;

/** Prints expressions as SQL. Each value is cast to the plan's type, so a task binds it alike. */
public final class ExpressionPrinter {
  private static final Pattern NAME = Pattern.compile("[cx]\\d+");

  /**
   * The values of a longer IN are printed as one text, since each task would bind them one by one.
   */
  private static final int LONG_LIST = 500;

  private static final String SEPARATOR = "\037";

  private ExpressionPrinter() {}

  public static String print(PlanExpression expression) {
    return print(expression, true);
  }

  /** For a place that may take no subquery. */
  static String printInline(PlanExpression expression) {
    return print(expression, false);
  }

  private static String print(PlanExpression expression, boolean subqueries) {
    Form form = expression.getForm();
    List<PlanExpression> parts = expression.getArgumentsList();
    if (subqueries
        && (form == Form.IN || form == Form.NOT_IN)
        && isLongList(parts)
        && !callsError(parts.getFirst())) {
      return inLongList(parts, form == Form.NOT_IN);
    } else if (form == Form.STEPS) {
      return steps(parts);
    }
    boolean inside = subqueries && form != Form.LAMBDA && form != Form.TRY;
    List<String> arguments = new ArrayList<>();
    for (PlanExpression each : parts) {
      arguments.add(print(each, inside));
    }
    return print(expression, arguments);
  }

  private static String print(PlanExpression expression, List<String> arguments) {
    return switch (expression.getKindCase()) {
      case COLUMN -> name(expression.getColumn());
      case CONSTANT -> cast(SqlText.literal(expression.getConstant()), expression.getType());
      case FUNCTION -> cast(call(expression, arguments), expression.getType());
      case INFIX -> "(" + String.join(" " + expression.getInfix() + " ", arguments) + ")";
      case FORM -> form(expression, arguments);
      case KIND_NOT_SET -> throw new IllegalArgumentException("an expression of no known kind");
    };
  }

  private static String steps(List<PlanExpression> steps) {
    String last = "";
    for (PlanExpression step : steps) {
      List<String> arguments = new ArrayList<>();
      for (PlanExpression each : step.getArgumentsList()) {
        arguments.add(each.getForm() == Form.LAST_STEP ? last : printInline(each));
      }
      last = print(step, arguments);
    }
    return last;
  }

  private static String inLongList(List<PlanExpression> parts, boolean negated) {
    PlanExpression sought = parts.getFirst();
    String values =
        parts.stream().skip(1).map(PlanExpression::getConstant).collect(joining(SEPARATOR));
    String each = "unnest(string_split(%s, '%s'))".formatted(SqlText.literal(values), SEPARATOR);
    String test =
        "%s IN (SELECT %s)".formatted(negated ? " NOT" : "", cast(each, sought.getType()));
    // DuckDB works out a subquery's left side for every row, even one that a CASE or an AND keeps
    // from it. So that side can't fail, and the IS NULL fails for just the rows that reach it.
    return sought.hasColumn()
        ? "(" + print(sought) + test + ")"
        : "CASE WHEN %1$s IS NULL THEN NULL ELSE TRY(%1$s)%2$s END"
            .formatted(printInline(sought), test);
  }

  /** TRY takes no such value. */
  private static boolean callsError(PlanExpression value) {
    return value.getFunction().equals("error")
        || value.getArgumentsList().stream().anyMatch(ExpressionPrinter::callsError);
  }

  private static boolean isLongList(List<PlanExpression> parts) {
    return parts.size() > LONG_LIST
        && parts.stream()
            .skip(1)
            .allMatch(
                each ->
                    each.hasConstant()
                        && each.getType().equals(parts.getFirst().getType())
                        && !each.getConstant().contains(SEPARATOR));
  }

  /** The cutter's own columns have negative ids. */
  private static String name(int id) {
    WorkBudget.spend(2);
    return id < 0 ? "x" + -id : "c" + id;
  }

  static String name(PlanColumn column) {
    return name(column.getId());
  }

  static boolean isName(String value) {
    return NAME.matcher(value).matches();
  }

  static String names(List<PlanColumn> columns) {
    return columns.stream().map(ExpressionPrinter::name).collect(joining(", "));
  }

  static String cast(String value, SqlType type) {
    return "CAST(" + value + " AS " + SqlTypes.spell(type) + ")";
  }

  /** Empty if there are no keys, and otherwise it starts with a space. */
  static String orderBy(List<SortKey> keys) {
    return keys.isEmpty()
        ? ""
        : keys.stream()
            .map(key -> print(key.getValue()) + " " + direction(key))
            .collect(joining(", ", " ORDER BY ", ""));
  }

  static String direction(SortKey key) {
    return (key.getDescending() ? "DESC" : "ASC")
        + (key.getNullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }

  /** With no cast around it. */
  static String call(PlanExpression call) {
    return call(call, call.getArgumentsList().stream().map(ExpressionPrinter::print).toList());
  }

  private static String call(PlanExpression call, List<String> arguments) {
    return SqlText.identifier(call.getFunction())
        + (call.getDistinct() ? "(DISTINCT " : "(")
        + String.join(", ", arguments)
        + orderBy(call.getOrderList())
        + (call.getOver().getIgnoreNulls() ? " IGNORE NULLS)" : ")")
        + (call.hasFilter() ? " FILTER (WHERE " + print(call.getFilter()) + ")" : "")
        + (call.hasOver() ? over(call.getOver()) : "");
  }

  private static String over(Over over) {
    return " OVER (%s%s %s BETWEEN %s AND %s%s)"
        .formatted(
            over.getPartitionCount() == 0 ? "" : "PARTITION BY " + names(over.getPartitionList()),
            orderBy(over.getOrderList()),
            over.getUnit(),
            edge(over.getStart()),
            edge(over.getEnd()),
            over.getExclusion() == Over.Exclusion.NO_OTHERS
                ? ""
                : " EXCLUDE " + over.getExclusion().name().replace('_', ' '));
  }

  private static String edge(FrameEdge edge) {
    return edge.getSide() == FrameEdge.Side.CURRENT_ROW
        ? "CURRENT ROW"
        : (edge.hasDistance() ? print(edge.getDistance()) : "UNBOUNDED") + " " + edge.getSide();
  }

  private static String form(PlanExpression expression, List<String> arguments) {
    SqlType type = expression.getType();
    String first = arguments.isEmpty() ? "" : arguments.getFirst();
    String others = arguments.stream().skip(1).collect(joining(", ", "(", ")"));
    return switch (expression.getForm()) {
      case NULL -> cast("NULL", type);
      case CAST -> cast(first, type);
      case TRY_CAST -> "TRY_" + cast(first, type);
      case NOT -> "(NOT " + first + ")";
      case IS_NULL -> "(" + first + " IS NULL)";
      case IS_NOT_NULL -> "(" + first + " IS NOT NULL)";
      case COALESCE, TRY -> expression.getForm() + "(" + String.join(", ", arguments) + ")";
      case IN -> "(" + first + " IN " + others + ")";
      case NOT_IN -> "(" + first + " NOT IN " + others + ")";
      case CASE -> choice(arguments);
      case NESTED -> {
        String members =
            (type.getKind() == Kind.LIST ? "list_value(" : "row(")
                + String.join(", ", arguments)
                + ")";
        yield cast(
            type.getMap()
                ? "map_from_entries(" + cast(members, type.toBuilder().clearMap().build()) + ")"
                : members,
            type);
      }
      case LAMBDA ->
          "lambda "
              + String.join(", ", arguments.subList(0, arguments.size() - 1))
              + ": "
              + arguments.getLast();
      case STEPS, LAST_STEP, UNRECOGNIZED ->
          throw new IllegalArgumentException("an expression of no known form");
    };
  }

  private static String choice(List<String> arguments) {
    var text = new StringBuilder("CASE");
    for (int at = 0; at + 1 < arguments.size(); at += 2) {
      text.append(" WHEN ")
          .append(arguments.get(at))
          .append(" THEN ")
          .append(arguments.get(at + 1));
    }
    return text + " ELSE " + arguments.getLast() + " END";
  }
}

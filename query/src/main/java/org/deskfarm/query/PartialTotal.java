package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate in two steps: each task sums up its own rows, and one sums up their results.
 *
 * @param column holds a task's result
 * @param partial makes that from the task's rows
 * @param finish makes the aggregate's value from any number of those, even none
 */
record PartialTotal(PlanColumn column, String partial, String finish) {
  private static final SqlColumn COUNT = field("count", SqlTypes.of(Kind.UBIGINT));
  private static final SqlType VARIANCE = struct(COUNT, real("mean"), real("dsquared"));
  private static final SqlType COVARIANCE =
      struct(COUNT, real("meanx"), real("meany"), real("co_moment"));
  private static final SqlType SLOPE =
      struct(field("cov_pop", COVARIANCE), field("var_pop", VARIANCE));

  /** Empty if the aggregate needs all of a group's rows in one place. */
  static Optional<PartialTotal> of(PlanExpression call, PlanColumn made) {
    if (call.getDistinct() || call.getOrderCount() > 0) {
      return Optional.empty();
    }
    String function = call.getFunction();
    String whole = ExpressionPrinter.print(call);
    String part = ExpressionPrinter.name(made);
    return switch (function + "/" + call.getArgumentsCount()) {
      case "sum/1",
          "min/1",
          "max/1",
          "bool_and/1",
          "bool_or/1",
          "bit_and/1",
          "bit_or/1",
          "bit_xor/1",
          "any_value/1" ->
          Optional.of(new PartialTotal(made, whole, function + "(" + part + ")"));
      case "count/1", "count/0", "count_star/0" ->
          Optional.of(new PartialTotal(made, whole, "coalesce(sum(" + part + "), 0)"));
      case "count_if/1" -> Optional.of(new PartialTotal(made, whole, "sum(" + part + ")"));
      case "arg_max/2", "max_by/2" -> Optional.of(extreme(call, made, "max"));
      case "arg_min/2", "min_by/2" -> Optional.of(extreme(call, made, "min"));
      default -> Optional.ofNullable(state(call)).map(state -> exported(call, made, state));
    };
  }

  private static PartialTotal extreme(PlanExpression call, PlanColumn made, String function) {
    PlanExpression measure = call.getArguments(1);
    // It passes over rows whose value is NULL, so their measures must not count either.
    PlanExpression counted =
        PlanExpressions.form(
            SqlTypes.of(Kind.BOOLEAN), Form.IS_NOT_NULL, List.of(call.getArguments(0)));
    PlanExpression best =
        PlanExpression.newBuilder()
            .setFunction(function)
            .addArguments(measure)
            .setFilter(
                call.hasFilter()
                    ? PlanExpressions.infix("AND", List.of(call.getFilter(), counted))
                    : counted)
            .build();
    SqlType pair = struct(field("v", call.getType()), field("m", measure.getType()));
    String part = ExpressionPrinter.name(made);
    return new PartialTotal(
        made.toBuilder().setType(pair).build(),
        ExpressionPrinter.cast(
            "row(" + ExpressionPrinter.call(call) + ", " + ExpressionPrinter.call(best) + ")",
            pair),
        call.getFunction() + "(" + part + "['v'], " + part + "['m'])");
  }

  /** DuckDB finishes its own state, so that even the last digit of an average is its own. */
  private static PartialTotal exported(PlanExpression call, PlanColumn made, SqlType state) {
    return new PartialTotal(
        made.toBuilder().setType(state).build(),
        ExpressionPrinter.cast(ExpressionPrinter.call(call) + " EXPORT_STATE", state),
        "finalize(combine_aggr(to_aggregate_state(%s, %s, [%s])))"
            .formatted(
                ExpressionPrinter.name(made),
                SqlText.literal(call.getFunction()),
                call.getArgumentsList().stream()
                    .map(each -> SqlText.literal(SqlTypes.spell(each.getType())))
                    .collect(joining(", "))));
  }

  private static @Nullable SqlType state(PlanExpression call) {
    return switch (call.getFunction()) {
      case "avg", "mean" ->
          switch (call.getArguments(0).getType().getKind()) {
            case SMALLINT, INTEGER, BIGINT, HUGEINT, DECIMAL ->
                struct(COUNT, field("value", SqlTypes.of(Kind.HUGEINT)));
            case DOUBLE -> struct(COUNT, real("value"));
            default -> null;
          };
      case "stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop", "sem" ->
          VARIANCE;
      case "covar_pop", "covar_samp" -> COVARIANCE;
      case "corr" ->
          struct(
              field("cov_pop", COVARIANCE),
              field("dev_pop_x", VARIANCE),
              field("dev_pop_y", VARIANCE));
      case "regr_slope" -> SLOPE;
      case "regr_intercept" -> struct(COUNT, real("sum_x"), real("sum_y"), field("slope", SLOPE));
      default -> null;
    };
  }

  private static SqlType struct(SqlColumn... fields) {
    return SqlType.newBuilder().setKind(Kind.STRUCT).addAllMembers(List.of(fields)).build();
  }

  private static SqlColumn real(String name) {
    return field(name, SqlTypes.of(Kind.DOUBLE));
  }

  private static SqlColumn field(String name, SqlType type) {
    return SqlColumn.newBuilder().setName(name).setType(type).build();
  }
}

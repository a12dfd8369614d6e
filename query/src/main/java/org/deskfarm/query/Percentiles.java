package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.PlanExpression.FrameEdge;
import org.deskfarm.format.wire.PlanExpression.Over;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * Exact percentiles of groups that are too large for one task. Each value's rows are counted, a
 * running total gives their positions, and the values at the wanted positions are picked out.
 */
final class Percentiles {
  private static final SqlType COUNT = SqlTypes.of(Kind.BIGINT);
  private static final PlanExpression HALF =
      PlanExpressions.constant(SqlTypes.decimal(2, 1), "0.5");

  /** One with a sign counts from the greatest value down. */
  private static final Pattern FRACTION = Pattern.compile("-?[\\d.]+([eE]-?\\d+)?");

  private static final Set<Kind> CONTINUOUS =
      Set.of(Kind.DOUBLE, Kind.FLOAT, Kind.DECIMAL, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  private final StageChain chain;
  private final List<PlanColumn> keys;
  private final NamedCall value;
  private final NamedCall weight;
  private final NamedCall reached;
  private final NamedCall size;
  private final List<NamedCall> picks = new ArrayList<>();
  private final Map<PlanColumn, String> reachesPosition = new LinkedHashMap<>();

  /** For the percentiles of the rows that this {@link #counted} counts. */
  Percentiles(StageChain chain, List<PlanColumn> keys, PlanExpression counted) {
    this.chain = chain;
    this.keys = keys;
    value = chain.named(counted.getArguments(0));
    weight =
        chain.named(
            counted.toBuilder().setArguments(0, PlanExpressions.of(value.column())).build());
    PlanExpression.Builder sum = PlanExpressions.call("sum", COUNT, weight.column()).toBuilder();
    sum.getOverBuilder()
        .addAllPartition(keys)
        .setUnit(Over.Unit.RANGE)
        .getStartBuilder()
        .setSide(FrameEdge.Side.PRECEDING);
    size = chain.named(sum.build());
    sum.getOverBuilder().addOrderBuilder().setValue(PlanExpressions.of(value.column()));
    reached = chain.named(sum.build());
    picks.add(chain.named(PlanExpressions.call("max", COUNT, size.column())));
  }

  static boolean canShare(PlanExpression call) {
    SqlType type = element(call.getType());
    boolean known =
        switch (call.getFunction()) {
          case "quantile_disc", "quantile" -> call.getArgumentsCount() == 2;
          case "quantile_cont", "median" -> isContinuous(call) || type.getKind() == Kind.VARCHAR;
          default -> false;
        };
    return known
        && !call.getDistinct()
        && call.getOrderCount() == 0
        && call.getArguments(0).getType().getMembersCount() == 0
        && fractions(call).stream()
            .allMatch(each -> FRACTION.matcher(each.getConstant()).matches());
  }

  private static boolean isContinuous(PlanExpression call) {
    return call.getFunction().matches("quantile_cont|median")
        && CONTINUOUS.contains(element(call.getType()).getKind());
  }

  /** The count of the values that a percentile is of. */
  static PlanExpression counted(PlanExpression call) {
    return call.toBuilder()
        .setFunction("count")
        .setType(COUNT)
        .clearArguments()
        .addArguments(call.getArguments(0))
        .build();
  }

  /** Gives the keys and the calls' columns. */
  Relation cut(Relation rows, List<NamedCall> calls) throws UncommittedException {
    List<String> results = calls.stream().map(each -> result(each.call())).toList();
    Relation values =
        rows.compute(List.of(value.column()), List.of(ExpressionPrinter.print(value.call())));
    Relation weighed =
        AggregateCutter.totals(
            chain, values, PlanColumns.both(keys, List.of(value.column())), List.of(weight));
    Relation placed =
        new WindowCutter(chain, keys)
            .cut(weighed, List.of(reached, size))
            .compute(List.copyOf(reachesPosition.keySet()), List.copyOf(reachesPosition.values()));
    return AggregateCutter.totals(chain, placed, keys, picks)
        .select(keys, NamedCall.columns(calls), results, "");
  }

  private String result(PlanExpression call) {
    String each =
        fractions(call).stream()
            .map(
                fraction ->
                    isContinuous(call)
                        ? between(fraction, element(call.getType()))
                        : picked(fraction))
            .collect(joining(", "));
    return ExpressionPrinter.cast(
        call.getType().getKind() == Kind.LIST
            ? "if(%s > 0, [%s], NULL)".formatted(picks.getFirst().name(), each)
            : each,
        call.getType());
  }

  /** DuckDB works exactly with a fraction that is a decimal, and rounds with any other. */
  private String picked(PlanExpression fraction) {
    String position =
        fraction.getType().getKind() == Kind.DECIMAL
            ? "ceil(CAST(%s AS DECIMAL(19, 0)) * %s)"
            : "%1$s - floor(%1$s::DOUBLE - %1$s::DOUBLE * %2$s::DOUBLE)";
    return at(position.formatted(size.name(), unsigned(fraction)), fraction);
  }

  /** In the steps of DuckDB's own arithmetic, which cuts a decimal short. */
  private String between(PlanExpression fraction, SqlType type) {
    UnaryOperator<String> index =
        rows -> "(CAST(%s - 1 AS DOUBLE) * CAST(%s AS DOUBLE))".formatted(rows, unsigned(fraction));
    String low =
        ExpressionPrinter.cast(at("floor" + index.apply(size.name()) + " + 1", fraction), type);
    String high =
        ExpressionPrinter.cast(at("ceil" + index.apply(size.name()) + " + 1", fraction), type);
    String share = "(%s - floor%1$s)".formatted(index.apply(picks.getFirst().name()));
    Function<UnaryOperator<String>, String> weighed =
        number ->
            "(%s * (1 - %s) + %s * %2$s)".formatted(number.apply(low), share, number.apply(high));
    UnaryOperator<String> digits = decimal -> "replace(" + decimal + "::VARCHAR, '.', '')";
    String unit = BigDecimal.valueOf(1, type.getScale()).toPlainString();
    String blend =
        switch (type.getKind()) {
          case DOUBLE -> weighed.apply(each -> each);
          case FLOAT ->
              "%1$s::DOUBLE + (%2$s::DOUBLE - %1$s::DOUBLE) * %3$s".formatted(low, high, share);
          case DECIMAL ->
              type.getPrecision() <= ColumnTypes.SHORT_PRECISION
                  ? "trunc(%1$s + (%2$s - %1$s) * %3$s)::BIGINT * %4$s"
                      .formatted(
                          digits.apply(low) + "::DOUBLE",
                          digits.apply(high) + "::DOUBLE",
                          share,
                          unit)
                  : "(%1$s + trunc((%2$s - %1$s)::DOUBLE * %3$s)::HUGEINT)::DECIMAL(38, 0) * %4$s"
                      .formatted(
                          digits.apply(low) + "::HUGEINT",
                          digits.apply(high) + "::HUGEINT",
                          share,
                          unit);
          default ->
              "CASE WHEN NOT isfinite(%1$s) THEN %1$s WHEN NOT isfinite(%2$s) THEN %2$s ELSE make_timestamp(round(%3$s)::BIGINT) END"
                  .formatted(
                      low, high, weighed.apply(moment -> "epoch_us(" + moment + ")::DOUBLE"));
        };
    return "if(%s = 0, %s, %s)".formatted(share, low, ExpressionPrinter.cast(blend, type));
  }

  private static String unsigned(PlanExpression fraction) {
    return ExpressionPrinter.print(
        PlanExpressions.constant(
            fraction.getType(), fraction.getConstant().replaceFirst("^-", "")));
  }

  /**
   * The value at a position in its group, from 1 and from the end that the fraction counts from.
   */
  private String at(String position, PlanExpression fraction) {
    PlanColumn reaches = chain.column(Kind.BOOLEAN);
    String counted = "greatest(1, " + position + ")";
    reachesPosition.put(
        reaches,
        reached.name()
            + " >= "
            + (fraction.getConstant().startsWith("-") ? size.name() + " + 1 - " : "")
            + counted);
    picks.add(
        chain.named(
            PlanExpressions.call("min", value.column().getType(), value.column()).toBuilder()
                .setFilter(PlanExpressions.of(reaches))
                .build()));
    return picks.getLast().name();
  }

  private static List<PlanExpression> fractions(PlanExpression call) {
    PlanExpression given = call.getArgumentsCount() == 1 ? HALF : call.getArguments(1);
    return given.getForm() == Form.NESTED ? given.getArgumentsList() : List.of(given);
  }

  private static SqlType element(SqlType type) {
    return type.getKind() == Kind.LIST ? type.getMembers(0).getType() : type;
  }
}

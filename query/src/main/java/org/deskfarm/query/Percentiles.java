package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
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
          case "quantile_cont", "median" ->
              type.getKind() == Kind.DOUBLE
                  || (type.getKind() == Kind.DECIMAL
                      && type.getPrecision() <= ColumnTypes.SHORT_PRECISION);
          default -> false;
        };
    return known
        && !call.getDistinct()
        && call.getOrderCount() == 0
        && call.getArguments(0).getType().getMembersCount() == 0
        && fractions(call).stream()
            .allMatch(
                each ->
                    each.getType().getKind() == Kind.DECIMAL
                        && each.getConstant().matches("[\\d.]+"));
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
    boolean continuous = call.getFunction().matches("quantile_cont|median");
    String each =
        fractions(call).stream()
            .map(ExpressionPrinter::print)
            .map(
                fraction ->
                    continuous
                        ? between(fraction, element(call.getType()))
                        : at(
                            "ceil(CAST(%s AS DECIMAL(19, 0)) * %s)"
                                .formatted(size.name(), fraction)))
            .collect(joining(", "));
    return ExpressionPrinter.cast(
        call.getType().getKind() == Kind.LIST
            ? "if(%s > 0, [%s], NULL)".formatted(picks.getFirst().name(), each)
            : each,
        call.getType());
  }

  /** In the steps of DuckDB's own arithmetic, which cuts a decimal short. */
  private String between(String fraction, SqlType type) {
    UnaryOperator<String> index =
        rows -> "(CAST(%s - 1 AS DOUBLE) * CAST(%s AS DOUBLE))".formatted(rows, fraction);
    String low = at("floor" + index.apply(size.name()) + " + 1");
    String high = at("ceil" + index.apply(size.name()) + " + 1");
    String share = "(%s - floor%1$s)".formatted(index.apply(picks.getFirst().name()));
    if (type.getKind() == Kind.DOUBLE) {
      return "if(%3$s = 0, %1$s::DOUBLE, %1$s::DOUBLE * (1 - %3$s) + %2$s::DOUBLE * %3$s)"
          .formatted(low, high, share);
    }
    UnaryOperator<String> digits = decimal -> "replace(" + decimal + "::VARCHAR, '.', '')::DOUBLE";
    return "if(%3$s = 0, %4$s, trunc(%1$s + (%2$s - %1$s) * %3$s)::BIGINT * %5$s)"
        .formatted(
            digits.apply(low),
            digits.apply(high),
            share,
            low,
            BigDecimal.valueOf(1, type.getScale()).toPlainString());
  }

  /** The value at a position in its group, from 1. */
  private String at(String position) {
    PlanColumn reaches = chain.column(Kind.BOOLEAN);
    reachesPosition.put(reaches, reached.name() + " >= greatest(1, " + position + ")");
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

package org.deskfarm.query;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.PlanExpression.Over;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;

/** Makes a plan's expressions, and looks into them. */
public final class PlanExpressions {
  /** The comparison by which NULL equals NULL. */
  public static final String NOT_DISTINCT = "IS NOT DISTINCT FROM";

  private PlanExpressions() {}

  public static PlanExpression of(PlanColumn column) {
    return PlanExpression.newBuilder().setType(column.getType()).setColumn(column.getId()).build();
  }

  public static PlanExpression constant(SqlType type, String text) {
    return PlanExpression.newBuilder().setType(type).setConstant(text).build();
  }

  public static PlanExpression form(SqlType type, Form form, List<PlanExpression> arguments) {
    return PlanExpression.newBuilder()
        .setType(type)
        .setForm(form)
        .addAllArguments(arguments)
        .build();
  }

  static PlanExpression call(String function, SqlType type, PlanColumn... arguments) {
    return PlanExpression.newBuilder()
        .setType(type)
        .setFunction(function)
        .addAllArguments(Stream.of(arguments).map(PlanExpressions::of).toList())
        .build();
  }

  public static PlanExpression infix(String operator, List<PlanExpression> arguments) {
    return PlanExpression.newBuilder()
        .setType(SqlTypes.of(Kind.BOOLEAN))
        .setInfix(operator)
        .addAllArguments(arguments)
        .build();
  }

  /** The expressions directly inside this one. */
  public static List<PlanExpression> parts(PlanExpression whole) {
    List<PlanExpression> parts = new ArrayList<>(whole.getArgumentsList());
    Over over = whole.getOver();
    whole.getOrderList().forEach(key -> parts.add(key.getValue()));
    over.getOrderList().forEach(key -> parts.add(key.getValue()));
    over.getPartitionList().forEach(column -> parts.add(of(column)));
    Stream.of(whole.getFilter(), over.getStart().getDistance(), over.getEnd().getDistance())
        .filter(PlanExpression::hasType)
        .forEach(parts::add);
    return parts;
  }
}

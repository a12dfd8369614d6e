package org.deskfarm.sql.plan;

import java.util.List;
import java.util.Set;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.PlanExpression.FrameEdge;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.PlanDraft.Output;

/** Reads a LIMIT. One that is a percentage or a subquery becomes a filter on the rows' numbers. */
final class LimitReader {
  private static final SqlType COUNT = SqlTypes.of(Kind.BIGINT);
  private static final SqlType REAL = SqlTypes.of(Kind.DOUBLE);

  private LimitReader() {}

  static Output read(PlanJson json, Output rows) {
    PlanJson count = json.object("limit_val");
    PlanJson offset = json.object("offset_val");
    List.of(count, offset).forEach(each -> each.ignore("constant_integer", "constant_percentage"));
    if (isNumber(count) && isNumber(offset)) {
      var limit =
          PlanNode.Limit.newBuilder()
              .addAllOrder(rows.order)
              .setOffset(offset.number("constant_integer"));
      if (!count.text("type").equals("UNSET")) {
        limit.setCount(count.number("constant_integer"));
      }
      rows.add(PlanNode.newBuilder().setLimit(limit));
      return rows;
    } else if (!offset.text("type").equals("UNSET")
        || count.text("type").equals("EXPRESSION_PERCENTAGE")) {
      throw new RefusedStatementException(
          "OFFSET and its LIMIT take numbers of rows, and a percentage can't be a subquery.");
    }
    PlanExpression most = count.has("expression") ? asked(count, rows) : share(count, rows);
    PlanExpression number = window("row_number", rows.order, rows);
    rows.add(
        PlanNode.newBuilder()
            .setFilter(
                PlanDraft.listOf(List.of(PlanExpressions.infix("<=", List.of(number, most))))));
    return rows;
  }

  private static boolean isNumber(PlanJson value) {
    return Set.of("UNSET", "CONSTANT_VALUE").contains(value.text("type"));
  }

  /** NULL is no limit, and a negative one is an error. */
  private static PlanExpression asked(PlanJson count, Output rows) {
    SqlType unsigned = SqlTypes.of(Kind.UBIGINT);
    PlanExpression number = rows.expressions().read(count.object("expression"));
    if (number.getType().getScale() > 0) {
      // DuckDB rounds such a limit as it does a double, with halves to the even number.
      number = PlanExpressions.form(REAL, Form.CAST, List.of(number));
    }
    PlanExpression given = PlanExpressions.form(unsigned, Form.CAST, List.of(number));
    return PlanExpressions.form(
        unsigned,
        Form.COALESCE,
        List.of(given, PlanExpressions.constant(unsigned, Long.toString(Long.MAX_VALUE))));
  }

  private static PlanExpression share(PlanJson count, Output rows) {
    double fraction = count.value("constant_percentage").getAsDouble() / 100;
    if (fraction > 1) {
      throw new RefusedStatementException("A LIMIT can't be over 100%.");
    }
    return PlanExpression.newBuilder()
        .setType(REAL)
        .setFunction("*")
        .addArguments(PlanExpressions.constant(REAL, Double.toString(fraction)))
        .addArguments(window("count", List.of(), rows))
        .build();
  }

  /** Over all the rows. */
  private static PlanExpression window(String function, List<SortKey> order, Output rows) {
    var call = PlanExpression.newBuilder().setType(COUNT).setFunction(function);
    call.getOverBuilder().addAllOrder(order).getStartBuilder().setSide(FrameEdge.Side.PRECEDING);
    call.getOverBuilder().getEndBuilder().setSide(FrameEdge.Side.FOLLOWING);
    return PlanExpressions.of(
        rows.make(List.of(call.build()), PlanNode.Builder::setWindow).getFirst());
  }
}

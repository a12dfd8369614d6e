package org.deskfarm.sql.plan;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.query.PlanExpressions;

/**
 * A sum of 120 columns is an expression 120 deep, and a message that is nested over 100 deep can't
 * be read back. So a finished plan has such an expression as a list of steps.
 */
final class DeepExpressions {
  private static final int DEEPEST = 80;

  /** Of the parts that are left as they are, beside the steps. */
  private static final int DEEPEST_PART = 30;

  private DeepExpressions() {}

  static QueryPlan inSteps(QueryPlan plan) {
    // The outermost call stays, since the cutter goes by it.
    return (QueryPlan)
        withEach(
            plan,
            whole ->
                depth(whole) <= DEEPEST
                    ? whole
                    : (PlanExpression) withEach(whole, DeepExpressions::inSteps));
  }

  private static PlanExpression inSteps(PlanExpression whole) {
    List<PlanExpression> steps = new ArrayList<>();
    PlanExpression rest = whole;
    while (depth(rest) > DEEPEST_PART) {
      List<Integer> depths = rest.getArgumentsList().stream().map(DeepExpressions::depth).toList();
      int deepest = depths.indexOf(depths.stream().reduce(0, Math::max));
      PlanExpression.Builder step = rest.toBuilder().clearArguments();
      for (int place = 0; place < depths.size(); place++) {
        PlanExpression part = rest.getArguments(place);
        step.addArguments(
            place == deepest
                ? PlanExpressions.form(part.getType(), Form.LAST_STEP, List.of())
                : inSteps(part));
      }
      steps.add(step.build());
      rest = rest.getArguments(deepest);
    }
    steps.add(rest);
    return steps.size() == 1
        ? whole
        : PlanExpressions.form(whole.getType(), Form.STEPS, steps.reversed());
  }

  private static int depth(PlanExpression whole) {
    int deepest = 0;
    for (PlanExpression part :
        whole.hasFunction() ? PlanExpressions.parts(whole) : whole.getArgumentsList()) {
      deepest = Math.max(deepest, depth(part));
    }
    return deepest + 1;
  }

  /** Changes the outermost expressions within a message. */
  private static Message withEach(Message message, UnaryOperator<PlanExpression> change) {
    UnaryOperator<Object> changed =
        value ->
            switch (value) {
              case PlanExpression expression -> change.apply(expression);
              case Message inner -> withEach(inner, change);
              default -> value;
            };
    Message.Builder copy = message.toBuilder();
    message
        .getAllFields()
        .forEach(
            (field, value) ->
                copy.setField(
                    field,
                    value instanceof List<?> list
                        ? list.stream().map(changed).toList()
                        : changed.apply(value)));
    return copy.build();
  }
}

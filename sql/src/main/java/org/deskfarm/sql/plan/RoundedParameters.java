package org.deskfarm.sql.plan;

import java.math.BigDecimal;
import java.util.function.Function;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;

/**
 * Beside whole numbers DuckDB reads the text '01.5' as 2. Beside text it is a code, so only the
 * statement can tell whether such a parameter is safe.
 */
final class RoundedParameters {
  /** It is no number, so the optimiser can't work out a cast of it, and leaves that in the plan. */
  private static final String STAND_IN = "deskfarm_parameter";

  private RoundedParameters() {}

  /**
   * @param planner plans the statement with another value for this parameter
   */
  static void refuse(
      String name, PlanExpression value, Function<PlanExpression, QueryPlan> planner) {
    int decimals = value.getType().getKind() == Kind.VARCHAR ? decimalsOf(value.getConstant()) : 0;
    if (decimals <= 0) {
      return;
    }
    QueryPlan trial;
    try {
      trial = planner.apply(value.toBuilder().setConstant(STAND_IN).build());
    } catch (RefusedStatementException _) {
      // Planning it in earnest explains any refusal that the stand-in didn't cause.
      return;
    }
    if (new GuessedValues(trial)
        .all().stream().anyMatch(each -> rounds(each.expression(), decimals))) {
      throw new RefusedStatementException(
          "$%s is the text '%s', which would be rounded to the type of the numbers beside it. Give it as a plain number, with no quotes and no zero in front."
              .formatted(name, value.getConstant()));
    }
  }

  private static boolean rounds(PlanExpression cast, int decimals) {
    SqlType type = cast.getType();
    return cast.getForm() == Form.CAST
        && cast.getArguments(0).getConstant().equals(STAND_IN)
        && (type.getKind() == Kind.DECIMAL || type.getKind().name().matches(".*INT(EGER)?"))
        && type.getScale() < decimals;
  }

  private static int decimalsOf(String text) {
    try {
      return new BigDecimal(text.strip().replace("_", "")).stripTrailingZeros().scale();
    } catch (NumberFormatException noNumber) {
      return 0;
    }
  }
}

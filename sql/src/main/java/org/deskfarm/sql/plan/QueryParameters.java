package org.deskfarm.sql.plan;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlTypes;

/** Values for a statement's {@code $names}. */
public final class QueryParameters {
  private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?");
  private static final int MOST_DIGITS = 38;

  private QueryParameters() {}

  /**
   * A value as it is typed on a command line. A plain number is a number: as text, SQL would round
   * 1.5 before it compared it with whole numbers. Anything else is text, which SQL converts where a
   * date is wanted. Single quotes around it make text of a number.
   */
  public static PlanExpression typed(String written) {
    if (written.length() <= MOST_DIGITS && NUMBER.matcher(written).matches()) {
      return PlanExpressions.constant(type(new BigDecimal(written)), written);
    }
    boolean quoted = written.length() > 1 && written.startsWith("'") && written.endsWith("'");
    return PlanExpressions.constant(
        SqlTypes.of(Kind.VARCHAR), quoted ? written.substring(1, written.length() - 1) : written);
  }

  private static SqlType type(BigDecimal number) {
    int bits = number.unscaledValue().bitLength();
    return number.scale() > 0 || bits >= Long.SIZE
        ? SqlTypes.decimal(Math.max(number.precision(), number.scale() + 1), number.scale())
        : SqlTypes.of(bits < Integer.SIZE ? Kind.INTEGER : Kind.BIGINT);
  }
}

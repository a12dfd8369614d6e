package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.ExpressionPrinter;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;

/** Values for a statement's {@code $names}. */
public final class QueryParameters {
  private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?");

  /** As bc and R print them. Codes such as 12E3, +44 and 01.5 don't match. */
  private static final Pattern FRACTION =
      Pattern.compile("[+-]?((0|[1-9]\\d*)?\\.\\d+([eE][+-]?\\d+)?|(0|[1-9]\\d*)\\.?[eE][+-]\\d+)");

  private static final Pattern ANY_NUMBER =
      Pattern.compile("[+-]?(\\d{1,400}+\\.?\\d{0,400}+|\\.\\d{1,400})([eE][+-]?\\d{1,3})?");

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
    } else if (FRACTION.matcher(written).matches()) {
      boolean exact = written.length() <= MOST_DIGITS && !written.matches(".*[eE].*");
      return exact
          ? exact(new BigDecimal(written).toPlainString())
          : PlanExpressions.constant(SqlTypes.of(Kind.DOUBLE), written);
    }
    boolean quoted = written.length() > 1 && written.startsWith("'") && written.endsWith("'");
    return PlanExpressions.constant(
        SqlTypes.of(Kind.VARCHAR), quoted ? written.substring(1, written.length() - 1) : written);
  }

  /**
   * A value in JSON. An array is a list, and {@code {"type": "DATE", "value": "2024-12-31"}} has a
   * type that JSON lacks.
   *
   * @throws RefusedStatementException if it is any other object
   */
  public static PlanExpression of(JsonElement value) {
    // A NULL and a list have no type until the statement gives them one.
    var untyped = PlanExpression.newBuilder();
    if (value instanceof JsonArray list) {
      list.forEach(each -> untyped.addArguments(of(each)));
      return untyped.setForm(Form.NESTED).build();
    } else if (value instanceof JsonObject spelled) {
      return spelled(spelled);
    } else if (value instanceof JsonPrimitive plain) {
      String text = plain.getAsString();
      if (plain.isNumber() && NUMBER.matcher(text).matches()) {
        return exact(text);
      }
      Kind kind = plain.isNumber() ? Kind.DOUBLE : plain.isBoolean() ? Kind.BOOLEAN : Kind.VARCHAR;
      return PlanExpressions.constant(SqlTypes.of(kind), text);
    }
    return untyped.setForm(Form.NULL).build();
  }

  /**
   * A value that came with no type, for {@link UntypedParameters} to settle.
   *
   * @param readings what it may be, with the plainest first
   */
  public static PlanExpression untyped(List<PlanExpression> readings) {
    return readings.size() == 1
        ? readings.getFirst()
        : PlanExpression.newBuilder().addAllArguments(readings).build();
  }

  static boolean isUntyped(PlanExpression value) {
    return value.getKindCase() == PlanExpression.KindCase.KIND_NOT_SET;
  }

  static boolean isNumber(PlanExpression value) {
    return value.getType().getKind().name().matches("DECIMAL|DOUBLE|FLOAT|.*INT(EGER)?");
  }

  /** The number that a text spells, or a list of those. A number or a NULL stays as it is. */
  public static Optional<PlanExpression> asNumber(PlanExpression value) {
    if (isUntyped(value)) {
      return asNumber(value.getArguments(0));
    } else if (!value.hasType()) {
      List<PlanExpression> numbers =
          value.getArgumentsList().stream().flatMap(each -> asNumber(each).stream()).toList();
      return Optional.of(value.toBuilder().clearArguments().addAllArguments(numbers).build())
          .filter(list -> list.getArgumentsCount() == value.getArgumentsCount());
    } else if (value.getType().getKind() != Kind.VARCHAR) {
      return Optional.of(value).filter(QueryParameters::isNumber);
    }
    String text = value.getConstant().strip();
    if (ANY_NUMBER.matcher(text).matches()) {
      String plain = new BigDecimal(text).toPlainString();
      if (plain.replaceAll("\\D", "").length() <= MOST_DIGITS) {
        return Optional.of(exact(plain));
      } else if (Double.isInfinite(Double.parseDouble(text))) {
        return Optional.empty();
      }
    } else if (!text.matches("(?i)[+-]?inf(inity)?|nan")) {
      return Optional.empty();
    }
    return Optional.of(PlanExpressions.constant(SqlTypes.of(Kind.DOUBLE), text));
  }

  /** Their names, in lower case. */
  static Set<String> listsAmong(Map<String, PlanExpression> parameters) {
    return parameters.entrySet().stream()
        .filter(each -> each.getValue().getForm() == Form.NESTED)
        .map(each -> each.getKey().toLowerCase(Locale.ROOT))
        .collect(toSet());
  }

  /** Equal only for equal parameters. */
  static String print(Map<String, PlanExpression> parameters) {
    return parameters.entrySet().stream()
        .map(
            each ->
                SqlText.identifier(each.getKey().toLowerCase(Locale.ROOT))
                    + " = "
                    + print(each.getValue()))
        .sorted()
        .collect(joining(", "));
  }

  public static String print(PlanExpression value) {
    if (value.hasType()) {
      return ExpressionPrinter.print(value);
    } else if (isUntyped(value)) {
      return "(" + print(value.getArguments(0)) + ")";
    }
    return value.getForm() == Form.NULL
        ? "NULL"
        : value.getArgumentsList().stream()
            .map(QueryParameters::print)
            .collect(joining(", ", "[", "]"));
  }

  private static PlanExpression spelled(JsonObject value) {
    for (Kind kind : EnumSet.range(Kind.BOOLEAN, Kind.BLOB)) {
      if (new JsonPrimitive(kind.name()).equals(value.get("type"))
          && value.get("value") instanceof JsonPrimitive text) {
        return kind == Kind.DECIMAL
            ? exact(text.getAsString())
            : PlanExpressions.constant(SqlTypes.of(kind), text.getAsString());
      }
    }
    throw new RefusedStatementException(
        "A parameter must be text, a number, true, false, null, a list, or like"
            + " {\"type\": \"DATE\", \"value\": \"2024-12-31\"}.");
  }

  private static PlanExpression exact(String number) {
    if (!NUMBER.matcher(number).matches() || number.replaceAll("\\D", "").length() > MOST_DIGITS) {
      throw new RefusedStatementException(
          "An exact number must be finite, and have 38 digits at most.");
    }
    return PlanExpressions.constant(type(new BigDecimal(number)), number);
  }

  private static SqlType type(BigDecimal number) {
    int bits = number.unscaledValue().bitLength();
    return number.scale() > 0 || bits >= Long.SIZE
        ? SqlTypes.decimal(Math.max(number.precision(), number.scale() + 1), number.scale())
        : SqlTypes.of(bits < Integer.SIZE ? Kind.INTEGER : Kind.BIGINT);
  }
}

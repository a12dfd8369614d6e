package org.deskfarm.sql.plan;

import static org.deskfarm.format.schema.ColumnTypes.LONG_PRECISION;
import static org.deskfarm.format.schema.ColumnTypes.SHORT_PRECISION;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.CastSite.Origin;
import org.deskfarm.sql.plan.GuessedValues.Source;
import org.deskfarm.sql.plan.GuessedValues.Value;

/**
 * Finds where a plan would round or overflow only because a column's type was guessed, and asks for
 * casts that cure it. Only a cast that keeps every digit may reach another expression.
 */
final class DecimalLosses {
  static final Set<String> PRODUCTS = Set.of("*", "multiply");

  /** Their values may lie between their arguments', and yet have no more decimals. */
  private static final Set<String> INTERPOLATIONS =
      Set.of("median", "quantile_cont", "mad", "fill");

  /** They add up in 38 digits. */
  private static final Set<String> TOTALS = Set.of("sum", "avg", "mean");

  /** They take a list, and the name of an aggregate. */
  private static final Set<String> BY_NAME =
      Set.of("aggregate", "array_aggr", "array_aggregate", "list_aggr", "list_aggregate");

  /** A type with fewer may not hold an amount. */
  private static final int FEWEST_WHOLE_DIGITS = 14;

  /** These leave a total as many whole digits as a BIGINT has. */
  private static final int MOST_DECIMALS = LONG_PRECISION - SHORT_PRECISION;

  /** A recursion's decimals may grow for ever. */
  private static final int MOST_EXACT_ROUNDS = 3;

  private static final Set<Kind> LONG_WHOLES = Set.of(Kind.BIGINT, Kind.UBIGINT, Kind.HUGEINT);

  private record Conversion(SqlType from, SqlType to) {
    boolean rounds() {
      return from.getKind() == Kind.DECIMAL ? from.getScale() > to.getScale() : isFractional(from);
    }

    boolean mayOverflow() {
      return isCramped(to)
          && (wholeDigits(to) < wholeDigits(from) || LONG_WHOLES.contains(from.getKind()));
    }
  }

  private final GuessedValues values;
  private final Map<PlanExpression, SqlType> roundedConstants;
  private final DecimalCasts casts;

  /** Values that DuckDB keeps to 18 digits, as it does unless an operand has more. */
  private final List<Value> narrow = new ArrayList<>();

  private final List<Runnable> cures = new ArrayList<>();
  private final List<Value> remainders = new ArrayList<>();

  DecimalLosses(
      GuessedValues values, Map<PlanExpression, SqlType> roundedConstants, DecimalCasts casts) {
    this.values = values;
    this.roundedConstants = roundedConstants;
    this.casts = casts;
    values.all().stream().filter(each -> each.expression().hasFunction()).forEach(this::checkCall);
    values.meetings().forEach(this::checkMeeting);
  }

  /** Whether the answer could be worse than that on doubles. */
  boolean areGrave() {
    return !cures.isEmpty();
  }

  boolean exist() {
    return areGrave() || !remainders.isEmpty();
  }

  /** Asks for those cures that need no slots. */
  void widenColumns() {
    for (Value value : narrow) {
      Origin origin = value.origin();
      if (origin != null) {
        var _ =
            casts.want(
                new Source(origin, value.type(), true),
                type ->
                    SqlTypes.decimal(
                        Math.max(type.getPrecision(), SHORT_PRECISION + 1), type.getScale()));
      }
    }
  }

  void cure() {
    cures.forEach(Runnable::run);
    var _ = recast(remainders, type -> withWholeDigits(type, SHORT_PRECISION));
  }

  private void checkCall(Value call) {
    String name = call.expression().getFunction();
    if (name.equals("%") && call.type().getKind() == Kind.DOUBLE) {
      // DuckDB takes doubles if the operands' digits together are too many.
      call.arguments().stream()
          .map(values::resolved)
          .filter(each -> each.expression().getForm() == Form.CAST)
          .map(each -> each.arguments().getFirst())
          .filter(each -> each.guessed() && wholeDigits(each.type()) > SHORT_PRECISION)
          .forEach(remainders::add);
    } else if (TOTALS.contains(name)
        && call.arguments().stream().anyMatch(DecimalLosses::isTooFineToAdd)) {
      cures.add(() -> makeDoubles(call.arguments()));
    } else if (call.guessed() && interpolates(call.expression())) {
      cures.add(() -> makeDoubles(call.arguments()));
    } else if (call.guessed() && PRODUCTS.contains(name)) {
      if (call.type().getPrecision() == SHORT_PRECISION) {
        narrow.add(call);
      }
      if (call.type().getPrecision() == SHORT_PRECISION
          || isCramped(call.type())
          || hasLongFactors(call)) {
        cures.add(() -> makeDoubles(call.arguments()));
      }
    }
  }

  /**
   * Two factors of over 18 digits fill the widest type. A total has that room, but seldom uses it.
   */
  private boolean hasLongFactors(Value product) {
    return product.type().getScale() > MOST_DECIMALS
        && product.arguments().stream().allMatch(values::isOfLongColumn);
  }

  private void checkMeeting(List<Value> operands) {
    if (operands.stream().noneMatch(Value::guessed)) {
      return;
    }
    List<Conversion> roundings = new ArrayList<>();
    for (Value operand : operands) {
      List<Conversion> own = conversions(values.resolved(operand).expression()).toList();
      own.stream().filter(Conversion::rounds).forEach(roundings::add);
      boolean wide = operand.type().getPrecision() == LONG_PRECISION;
      if ((operand.guessed() || wide) && own.stream().anyMatch(Conversion::mayOverflow)) {
        if (operand.type().getPrecision() == SHORT_PRECISION) {
          narrow.add(operand);
        }
        cures.add(() -> makeDoubles(operands));
      }
    }
    roundings.stream()
        .max(Comparator.comparingInt(each -> decimals(each.from())))
        .ifPresent(finest -> cures.add(() -> keepDecimals(operands, finest)));
  }

  /** DuckDB's common type keeps the whole digits, up to 38, and then cuts the decimals. */
  private void keepDecimals(List<Value> operands, Conversion rounding) {
    int decimals = decimals(rounding.from());
    int room = LONG_PRECISION - decimals;
    UnaryOperator<SqlType> change =
        rounding.to().getPrecision() == LONG_PRECISION
            ? type -> withWholeDigits(type, room)
            : type ->
                type.equals(rounding.to())
                    ? SqlTypes.decimal(Math.min(wholeDigits(type), room) + decimals, decimals)
                    : type;
    if (decimals > MOST_DECIMALS || !recast(operands, change)) {
      makeDoubles(operands);
    }
  }

  private boolean recast(List<Value> operands, UnaryOperator<SqlType> change) {
    boolean any = false;
    for (Source source : sources(operands)) {
      any |= casts.rounds(source) < MOST_EXACT_ROUNDS && casts.want(source, change);
    }
    return any;
  }

  private void makeDoubles(List<Value> operands) {
    for (Source source : sources(operands)) {
      var _ = !source.shared() && casts.want(source, _ -> SqlTypes.of(Kind.DOUBLE));
    }
  }

  private List<Source> sources(List<Value> operands) {
    return operands.stream()
        .filter(Value::guessed)
        .flatMap(each -> values.sources(each).stream())
        .toList();
  }

  private Stream<Conversion> conversions(PlanExpression value) {
    if (value.getForm() == Form.CAST) {
      return conversions(value.getArguments(0).getType(), value.getType());
    }
    return constantsOf(value)
        .flatMap(
            constant ->
                Stream.ofNullable(roundedConstants.get(constant))
                    .map(written -> new Conversion(written, constant.getType())));
  }

  private static Stream<PlanExpression> constantsOf(PlanExpression value) {
    if (value.getForm() == Form.NESTED) {
      return value.getArgumentsList().stream().flatMap(DecimalLosses::constantsOf);
    }
    return Stream.of(value)
        .filter(each -> each.hasConstant() && each.getType().getKind() == Kind.DECIMAL);
  }

  private static Stream<Conversion> conversions(SqlType from, SqlType to) {
    if (to.getKind() == Kind.DECIMAL) {
      return Stream.of(new Conversion(from, to));
    }
    return IntStream.range(0, Math.min(from.getMembersCount(), to.getMembersCount()))
        .boxed()
        .flatMap(at -> conversions(from.getMembers(at).getType(), to.getMembers(at).getType()));
  }

  private static boolean isTooFineToAdd(Value value) {
    return value.guessed() && LONG_PRECISION - value.type().getScale() < FEWEST_WHOLE_DIGITS;
  }

  private static boolean interpolates(PlanExpression call) {
    return INTERPOLATIONS.contains(
        BY_NAME.contains(call.getFunction())
            ? call.getArguments(1).getConstant().toLowerCase(Locale.ROOT)
            : call.getFunction());
  }

  static boolean isFractional(SqlType type) {
    return type.getKind() == Kind.DECIMAL
        || type.getKind() == Kind.DOUBLE
        || type.getKind() == Kind.FLOAT;
  }

  /** DuckDB gives a result the digits that it needs, up to one of two limits. */
  private static boolean isCramped(SqlType type) {
    return wholeDigits(type) < FEWEST_WHOLE_DIGITS
        && (type.getPrecision() == SHORT_PRECISION || type.getPrecision() == LONG_PRECISION);
  }

  private static SqlType withWholeDigits(SqlType type, int most) {
    return SqlTypes.decimal(Math.min(wholeDigits(type), most) + type.getScale(), type.getScale());
  }

  private static int wholeDigits(SqlType type) {
    return type.getPrecision() - type.getScale();
  }

  private static int decimals(SqlType type) {
    return type.getKind() == Kind.DECIMAL ? type.getScale() : Integer.MAX_VALUE;
  }
}

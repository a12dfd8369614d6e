package org.deskfarm.query;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.schema.BloomFilters;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.jspecify.annotations.Nullable;

/** What an expression can give for some rows, NULL aside. */
sealed interface ValueBounds {
  record Unbounded() implements ValueBounds {}

  record AlwaysNull() implements ValueBounds {}

  /** Numbers; or dates and timestamps, in microseconds. */
  record Between(BigDecimal least, BigDecimal greatest) implements ValueBounds {}

  /** One text, or else ASCII ones, which Java and DuckDB put in the same order. */
  record BetweenTexts(String least, String greatest) implements ValueBounds {}

  default boolean mayBeBelow(ValueBounds other, boolean orEqual) {
    int limit = orEqual ? 1 : 0;
    if (this instanceof Between first && other instanceof Between second) {
      return first.least.compareTo(second.greatest) < limit;
    } else if (this instanceof BetweenTexts first && other instanceof BetweenTexts second) {
      return !(first.least + second.greatest).chars().allMatch(each -> each <= Byte.MAX_VALUE)
          || first.least.compareTo(second.greatest) < limit;
    }
    return !(this instanceof AlwaysNull || other instanceof AlwaysNull);
  }

  /** As a Bloom filter has it, if this is one value of a type that filters hold. */
  default @Nullable String key(SqlType type) {
    return switch (this) {
      case BetweenTexts(String least, String greatest) when least.equals(greatest) -> least;
      case Between(BigDecimal least, BigDecimal greatest)
          when least.compareTo(greatest) == 0 && (isExact(type) || type.getKind() == Kind.DATE) ->
          BloomFilters.key(least);
      default -> null;
    };
  }

  /** {@code columns} has, by their ids, the places of those that the facts are about. */
  static ValueBounds of(PlanExpression value, Map<Integer, Integer> columns, RowFacts rows) {
    if (value.hasConstant()) {
      return ofConstant(value.getConstant(), value.getType());
    } else if (value.hasColumn()) {
      Integer place = columns.get(value.getColumn());
      return place == null ? new Unbounded() : ofColumn(place, value.getType(), rows);
    }
    List<ValueBounds> arguments =
        value.getArgumentsList().stream().map(each -> of(each, columns, rows)).toList();
    if (value.hasForm() && value.getForm() == PlanExpression.Form.CAST) {
      return cast(arguments.getFirst(), value.getArguments(0).getType(), value.getType());
    }
    return value.hasFunction() ? CalendarBounds.of(value, arguments) : new Unbounded();
  }

  static boolean isMoment(SqlType type) {
    return type.getKind() == Kind.DATE
        || type.getKind() == Kind.TIMESTAMP
        || type.getKind() == Kind.TIMESTAMPTZ;
  }

  private static ValueBounds ofColumn(int place, SqlType type, RowFacts rows) {
    if (rows.isAllNull(place)) {
      return new AlwaysNull();
    }
    return rows.range(place)
        .filter(_ -> isExact(type) || isMoment(type) || type.getKind() == Kind.DOUBLE)
        .map(range -> new Between(range.least(), range.greatest()))
        .<ValueBounds>map(range -> type.getKind() == Kind.DOUBLE ? beyondRounding(range) : range)
        .orElseGet(Unbounded::new);
  }

  private static ValueBounds ofConstant(String text, SqlType type) {
    if (type.getKind() == Kind.VARCHAR) {
      return new BetweenTexts(text, text);
    } else if (!(isExact(type) || isMoment(type) || type.getKind() == Kind.DOUBLE)) {
      return new Unbounded();
    }
    try {
      BigDecimal value = isMoment(type) ? CalendarBounds.parse(text) : new BigDecimal(text);
      return type.getKind() == Kind.DOUBLE
          ? beyondRounding(new Between(value, value))
          : new Between(value, value);
    } catch (NumberFormatException | DateTimeException infiniteOrAncient) {
      return new Unbounded();
    }
  }

  private static ValueBounds cast(ValueBounds value, SqlType from, SqlType to) {
    if (!(value instanceof Between range)) {
      return value instanceof AlwaysNull ? value : new Unbounded();
    } else if (isMoment(from) && isMoment(to)) {
      return to.getKind() == Kind.DATE ? CalendarBounds.truncated("day", range) : range;
    } else if (isExact(from) && to.getKind() == Kind.DOUBLE) {
      return beyondRounding(range);
    }
    return isExact(from) && isExact(to) && to.getScale() >= from.getScale()
        ? range
        : new Unbounded();
  }

  private static Between beyondRounding(Between range) {
    BigDecimal slack =
        range
            .least
            .abs()
            .max(range.greatest.abs())
            .movePointLeft(14)
            .max(BigDecimal.valueOf(Double.MIN_NORMAL));
    return new Between(range.least.subtract(slack), range.greatest.add(slack));
  }

  private static boolean isExact(SqlType type) {
    return switch (type.getKind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT, DECIMAL -> true;
      default -> false;
    };
  }
}

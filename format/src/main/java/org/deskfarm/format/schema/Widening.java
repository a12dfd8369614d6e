package org.deskfarm.format.schema;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TextKind;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/** Finds the type that holds one column of many files without loss, whatever their order. */
final class Widening {
  /** A double gives back any decimal number of so many digits. */
  private static final int DOUBLE_DIGITS = 15;

  /** A type that some file has. */
  private record Found(TypedColumn column, boolean parquet) {
    ColumnType type() {
      return column.getType();
    }
  }

  private final String name;

  /** With the first file that has each. */
  private final Map<Found, String> found = new LinkedHashMap<>();

  private @Nullable ValueRange range;
  private boolean rangeKnown = true;
  private int files;

  // Of the exact numbers.
  private int wholeDigits;
  private int scale;
  private int mostDigits;

  Widening(String name) {
    this.name = name;
  }

  void add(TableSchema.TableFile file, TypedColumn column, Optional<ValueRange> own) {
    files++;
    if (column.getType() == ColumnType.NO_VALUES) {
      return;
    }
    found.putIfAbsent(new Found(column, file.own().getParquet()), file.file().getPath());
    rangeKnown &= own.isPresent() || file.summary().getRows() == 0;
    own.ifPresent(values -> range = range == null ? values : range.union(values));
    if (ColumnTypes.isExact(column.getType())) {
      int digits = own.map(ValueRange::wholeDigits).orElseGet(() -> wholeDigitsOf(column));
      wholeDigits = Math.max(wholeDigits, digits);
      scale = Math.max(scale, column.getScale());
      mostDigits = Math.max(mostDigits, digits + column.getScale());
    }
  }

  TableSchema.Field field() {
    return field(Optional.ofNullable(widest()).orElseThrow(this::conflict));
  }

  /** For the splits of one text file, which can't conflict: text holds anything. */
  TableSchema.Field fieldOfParts() {
    var type = TypedColumn.newBuilder();
    return field(
        Objects.requireNonNullElse(
            widest(),
            all(Widening::isNumber) && !all(ColumnTypes::isExact)
                ? type.setType(ColumnType.DOUBLE)
                : type.setType(ColumnType.VARCHAR).setText(TextKind.MIXED_TEXT)));
  }

  private TableSchema.Field field(TypedColumn.Builder type) {
    TypedColumn column = type.setName(name).build();
    boolean ranged = rangeKnown && column.getType() != ColumnType.VARCHAR;
    return new TableSchema.Field(column, Optional.ofNullable(ranged ? range : null), files);
  }

  /** Null if they conflict. */
  private TypedColumn.@Nullable Builder widest() {
    var widest = TypedColumn.newBuilder();
    if (found.isEmpty()) {
      return widest;
    } else if (all(type -> type == ColumnType.VARCHAR)) {
      return widest.setType(ColumnType.VARCHAR).setText(textKind());
    } else if (types().map(each -> ColumnTypes.spell(each.column)).distinct().count() == 1) {
      return types().findFirst().orElseThrow().column.toBuilder();
    } else if (!all(type -> type != ColumnType.UNSUPPORTED)) {
      return widest.setType(ColumnType.UNSUPPORTED);
    } else if (all(type -> ColumnTypes.bits(type) > 0)) {
      return widest.setType(
          types().map(Found::type).max(Comparator.comparingInt(ColumnTypes::bits)).orElseThrow());
    } else if (all(ColumnTypes::isExact) && wholeDigits + scale <= ColumnTypes.LONG_PRECISION) {
      return ColumnTypes.decimal(wholeDigits, scale);
    } else if (all(Widening::isNumber)
        && !all(ColumnTypes::isExact)
        && mostDigits <= DOUBLE_DIGITS) {
      return widest.setType(ColumnType.DOUBLE);
    } else if (all(type -> type == ColumnType.DATE || type == ColumnType.TIMESTAMP)) {
      return widest.setType(ColumnType.TIMESTAMP);
    } else if (areCodes()) {
      return widest.setType(ColumnType.VARCHAR).setText(textKind());
    }
    return null;
  }

  /** One file's postcodes may all look like numbers. Its text is still there, as it was written. */
  private boolean areCodes() {
    return !all(type -> type != ColumnType.VARCHAR)
        && types().allMatch(each -> each.type() == ColumnType.VARCHAR || !each.parquet)
        && (textKind() != TextKind.WORDS
            || all(type -> type == ColumnType.VARCHAR || type == ColumnType.BOOLEAN));
  }

  /** Mixed, unless every file's text is of one kind. */
  private TextKind textKind() {
    return types()
        .filter(each -> each.type() == ColumnType.VARCHAR)
        .map(each -> each.column.getText())
        .reduce((one, other) -> one == other ? one : TextKind.MIXED_TEXT)
        .orElse(TextKind.WORDS);
  }

  private IllegalArgumentException conflict() {
    Map<String, String> examples = new LinkedHashMap<>();
    found.forEach((each, path) -> examples.putIfAbsent(ColumnTypes.spell(each.column), path));
    return new IllegalArgumentException(
        "the column \"%s\" is %s, and no type holds them all without loss; put the files with the same --types, or keep them apart"
            .formatted(
                name,
                examples.entrySet().stream()
                    .map(each -> each.getKey() + " in " + each.getValue())
                    .collect(Collectors.joining(" but "))));
  }

  private Stream<Found> types() {
    return found.keySet().stream();
  }

  private boolean all(Predicate<ColumnType> test) {
    return types().map(Found::type).allMatch(test);
  }

  private static boolean isNumber(ColumnType type) {
    return ColumnTypes.isExact(type) || ColumnTypes.isFloating(type);
  }

  private static int wholeDigitsOf(TypedColumn column) {
    int bits = ColumnTypes.bits(column.getType());
    return bits == 0
        ? column.getPrecision() - column.getScale()
        : BigInteger.ONE.shiftLeft(bits - 1).toString().length();
  }
}

package org.deskfarm.query;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.IndexZone;
import org.deskfarm.format.wire.ZoneRange;

/**
 * What is known of some rows of one file, by the table's columns.
 *
 * @param ranges by the file's own places. A column with an empty one has no values
 * @param filter whether the column at a place of the file's may have a key
 */
public record FileFacts(
    TableSchema table,
    TableSchema.TableFile file,
    Map<Integer, Optional<ValueRange>> ranges,
    BiPredicate<Integer, String> filter)
    implements RowFacts {
  /** From a range, if it is known, for each of the file's columns. */
  public static FileFacts of(
      TableSchema table, TableSchema.TableFile file, List<Optional<ValueRange>> known) {
    Map<Integer, Optional<ValueRange>> ranges = new HashMap<>();
    for (int place = 0; place < known.size(); place++) {
      if (known.get(place).isPresent()
          || file.own().getColumns(place).getType() == ColumnType.NO_VALUES) {
        ranges.put(place, known.get(place));
      }
    }
    return new FileFacts(table, file, ranges, (_, _) -> true);
  }

  public static FileFacts of(
      TableSchema table,
      TableSchema.TableFile file,
      IndexZone zone,
      BiPredicate<Integer, String> filter) {
    Map<Integer, Optional<ValueRange>> ranges = new HashMap<>();
    for (ZoneRange range : zone.getRangesList()) {
      ranges.put(
          range.getPlace(),
          range.getLeast().isEmpty()
              ? Optional.empty()
              : Optional.of(
                  new ValueRange(
                      new BigDecimal(range.getLeast()), new BigDecimal(range.getGreatest()))));
    }
    return new FileFacts(table, file, ranges, filter);
  }

  public FileFacts filteredBy(BiPredicate<Integer, String> other) {
    return new FileFacts(table, file, ranges, other);
  }

  /** From a filter that can be trusted only for text, as far as all encodings spell it alike. */
  public static FileFacts ofBytes(
      TableSchema table, TableSchema.TableFile file, BiPredicate<Integer, String> filter) {
    return new FileFacts(
        table,
        file,
        Map.of(),
        (place, key) ->
            table.fields().get(file.fields().get(place)).column().getType() != ColumnType.VARCHAR
                || key.chars().anyMatch(each -> each > Byte.MAX_VALUE)
                || filter.test(place, key));
  }

  @Override
  public Optional<ValueRange> range(int column) {
    if (place(column) < 0) {
      return isText(column) ? Optional.empty() : inFolder(column).flatMap(FolderValue::range);
    }
    return isRanged(column)
        ? ranges.getOrDefault(place(column), Optional.empty())
        : Optional.empty();
  }

  @Override
  public boolean isAllNull(int column) {
    return place(column) < 0
        ? inFolder(column).isEmpty()
        : isRanged(column) && range(column).isEmpty();
  }

  @Override
  public boolean mayHold(int column, String key) {
    return place(column) >= 0
        ? filter.test(place(column), key)
        : inFolder(column).filter(value -> !isText(column) || key.equals(value.text())).isPresent();
  }

  /** Empty if it is NULL too. */
  private Optional<FolderValue> inFolder(int column) {
    return FolderValue.in(table.fields().get(column).column(), file.folderValues())
        .filter(value -> value.text() != null);
  }

  private boolean isText(int column) {
    return table.fields().get(column).column().getType() == ColumnType.VARCHAR;
  }

  /**
   * Another file may have made the column text, or a FLOAT's digits those of a DOUBLE. One with no
   * values anywhere is read as text too, in which spaces are no NULL.
   */
  private boolean isRanged(int column) {
    ColumnType read = table.fields().get(column).column().getType();
    return ranges.containsKey(place(column))
        && read != ColumnType.VARCHAR
        && read != ColumnType.NO_VALUES
        && file.own().getColumns(place(column)).getType() != ColumnType.FLOAT;
  }

  private int place(int column) {
    return file.fields().indexOf(column);
  }
}

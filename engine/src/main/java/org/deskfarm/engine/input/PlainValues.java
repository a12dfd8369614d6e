package org.deskfarm.engine.input;

import java.util.List;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;

/**
 * A row's values for readers that know no types, such as scripts. Those that are written in the
 * file's date format, or with its decimal mark, are spelled as YYYY-MM-DD and 1234.5.
 */
final class PlainValues {
  private final RowReader row;
  private final boolean hasDecimalMark;
  private final boolean[] mayHoldDates;
  private final Column[] columns;

  PlainValues(RowReader row) {
    this.row = row;
    hasDecimalMark = !row.options.getDecimalMark().isEmpty();
    String format = row.options.getDateFormat();
    mayHoldDates = new boolean[row.fieldCount()];
    columns = new Column[row.fieldCount()];
    for (int place = 0; place < columns.length && !format.isEmpty(); place++) {
      columns[place] = Column.named(row.columnNames().get(place));
      // An id or an amount can pass for a date of digits alone, so a whole column must.
      mayHoldDates[place] = !format.matches("(?!.*MMM)[yuMd]+") || holdsOnlyDates(place);
    }
  }

  /** By its place from 0, in the reader's current row. */
  Text get(int place) {
    Text value = row.field(place);
    Text plain = mayHoldDates[place] ? row.dates.respell(columns[place], value) : null;
    if (plain == null && hasDecimalMark) {
      plain = row.numbers.respell(value);
    }
    return plain != null ? plain : value;
  }

  private boolean holdsOnlyDates(int place) {
    List<List<String>> sample = row.header.sample();
    return sample.stream()
        .map(values -> place < values.size() ? values.get(place) : "")
        .allMatch(
            value -> value.chars().noneMatch(c -> c > '0' && c <= '9') || row.dates.isGiven(value));
  }
}

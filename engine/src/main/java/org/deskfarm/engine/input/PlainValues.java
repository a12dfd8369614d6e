package org.deskfarm.engine.input;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;

/**
 * A row's values for readers that know no types, such as scripts. Those that are written in the
 * file's date format, or with its decimal mark, are spelled as YYYY-MM-DD and 1234.5.
 *
 * <p>Each value is judged alone. One that may as well be something else is refused, unless the user
 * has said which columns to rewrite.
 */
final class PlainValues {
  private final RowReader row;
  private final Column[] columns;
  private final boolean[] dated;
  private final boolean[] numbered;

  PlainValues(RowReader row) {
    this.row = row;
    dated = rewritten(row.options.getDateFormat(), row.options.getDateColumnsList());
    numbered = rewritten(row.options.getDecimalMark(), row.options.getNumberColumnsList());
    columns = new Column[dated.length];
    for (int place = 0; place < dated.length; place++) {
      if (dated[place] || numbered[place]) {
        columns[place] = Column.named(row.columnNames().get(place));
      }
    }
  }

  /** By its place from 0, in the reader's current row. */
  Text get(int place) {
    Text value = row.field(place);
    Text date = dated[place] ? row.dates.respell(columns[place], value) : null;
    if (date != null) {
      if (row.options.getDateColumnsCount() == 0 && isDigitsAlone(value)) {
        throw doubt(
            place, "may be a date or a number; name the columns of dates with --date-columns");
      }
      return date;
    }
    Text number = numbered[place] ? row.numbers.respell(value) : null;
    if (number != null && row.options.getNumberColumnsCount() == 0 && isOpenEnded(value, number)) {
      throw doubt(
          place,
          "may be a negative amount or an open range; name the columns of amounts with"
              + " --number-columns");
    }
    return number != null ? number : value;
  }

  /** By place: none if no spelling is declared, or else the named columns, or else all. */
  private boolean[] rewritten(String spelling, List<String> named) {
    boolean[] chosen = new boolean[row.fieldCount()];
    if (!spelling.isEmpty()) {
      Arrays.fill(chosen, named.isEmpty());
      named.forEach(name -> chosen[row.placeOf(Column.named(name))] = true);
    }
    return chosen;
  }

  private static boolean isDigitsAlone(Text value) {
    for (int at = 0; at < value.length(); at++) {
      byte next = value.byteAt(at);
      if (next > ' ' && !isDigit(next)) {
        return false;
      }
    }
    return true;
  }

  /** Whether a minus follows its digits, and it lacks the two decimals of a ledger's amount. */
  private static boolean isOpenEnded(Text written, Text plain) {
    int at = written.length() - 1;
    while (at >= 0 && written.byteAt(at) != '-' && !isDigit(written.byteAt(at))) {
      at--;
    }
    int point = plain.length() - ".00".length();
    return at > 0
        && written.byteAt(at) == '-'
        && IntStream.range(0, at).anyMatch(before -> isDigit(written.byteAt(before)))
        && (point < 0 || plain.byteAt(point) != '.');
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private BadRecordException doubt(int place, String problem) {
    return Numbers.bad(columns[place], row.field(place).toString(), problem);
  }
}

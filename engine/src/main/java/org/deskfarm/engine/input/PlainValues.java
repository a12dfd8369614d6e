package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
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
  /** An amount with its minus behind, or a range with no end. */
  private static final Pattern OPEN_ENDED =
      Pattern.compile("\\h*(\\d+|\\d{1,3}([.,\\h'\\u2019]\\d{3})+)-\\h*");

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
    if (number != null && row.options.getNumberColumnsCount() == 0 && isOpenEnded(value)) {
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
      if (next > ' ' && (next < '0' || next > '9')) {
        return false;
      }
    }
    return true;
  }

  private static boolean isOpenEnded(Text written) {
    int last = written.length() - 1;
    return (written.byteAt(last) == '-' || written.byteAt(last) == ' ')
        && OPEN_ENDED.matcher(new String(written.toByteArray(), UTF_8)).matches();
  }

  private BadRecordException doubt(int place, String problem) {
    return Numbers.bad(columns[place], row.field(place).toString(), problem);
  }
}

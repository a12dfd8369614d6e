package org.deskfarm.engine.input.scan;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.engine.input.values.Numbers;
import org.deskfarm.engine.input.values.SpelledNumber;
import org.deskfarm.engine.input.values.TypedValue;
import org.deskfarm.format.text.ColumnReading;
import org.deskfarm.format.text.ColumnReading.Choice;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * A row's values for readers that know no types, such as scripts. Those that are written in the
 * file's date format, or with its decimal mark, are spelled as YYYY-MM-DD and 1234.5.
 *
 * <p>Each value is judged alone. One that may as well be something else is refused, unless the user
 * has said which columns to rewrite.
 */
public final class PlainValues {
  private final Numbers numbers;
  private final Dates dates;
  private final TextOptions options;
  private final List<ColumnReading> readings;
  private final Column[] columns;

  /** With the reader's decimal mark, if the file doesn't take it. */
  private final @Nullable Numbers withheld;

  PlainValues(
      RowInput rows, TextOptions options, String withheldMark, Numbers numbers, Dates dates) {
    withheld = withheldMark.isEmpty() ? null : new Numbers(withheldMark);
    this.numbers = numbers;
    this.dates = dates;
    this.options = options;
    if (!options.getDateFormat().isEmpty()) {
      options.getDateColumnsList().forEach(name -> rows.placeOf(Column.named(name)));
    }
    if (!options.getDecimalMark().isEmpty()) {
      options.getNumberColumnsList().forEach(name -> rows.placeOf(Column.named(name)));
    }
    readings = ColumnReading.of(rows.columnNames(), options);
    columns = new Column[readings.size()];
    for (int place = 0; place < columns.length; place++) {
      if (readings.get(place).takesDateFormat(options)
          || readings.get(place).takesDecimalMark(options)
          || withheld != null) {
        columns[place] = Column.named(rows.columnNames().get(place));
      }
    }
  }

  /** Of a value in the column at a place from 0. */
  Text of(int place, Text value) {
    Column column = columns[place];
    if (column == null) {
      return value;
    }
    ColumnReading reading = readings.get(place);
    Text date = reading.takesDateFormat(options) ? dates.respell(column, value) : null;
    if (date != null) {
      if (reading.dates() == Choice.OPEN && isDigitsAlone(value)) {
        throw Numbers.bad(
            column,
            value.toString(),
            "may be a date or a number; name the columns of dates with --date-columns");
      }
      return date;
    }
    if (withheld != null
        && reading.numbers() != Choice.LEFT_OUT
        && withheld.respell(value) != null) {
      throw Numbers.bad(
          column,
          value.toString(),
          "would be changed by --decimal-mark, but the file has options of its own; put it with"
              + " its --decimal-mark too, or name the columns of amounts with --number-columns");
    }
    Text number = reading.takesDecimalMark(options) ? numbers.respell(value) : null;
    if (number != null && reading.numbers() == Choice.OPEN && isOpenEnded(value, number)) {
      throw Numbers.bad(
          column,
          value.toString(),
          "may be a negative amount or an open range; name the columns of amounts with"
              + " --number-columns");
    }
    Text plain = number != null ? number : value;
    return reading.numbers() == Choice.NAMED ? withoutZerosInFront(plain) : plain;
  }

  /** As a query reads an amount of fixed width. */
  private static Text withoutZerosInFront(Text plain) {
    int first = !plain.isEmpty() && plain.byteAt(0) == '-' ? 1 : 0;
    if (plain.length() < first + 2
        || plain.byteAt(first) != '0'
        || !isDigit(plain.byteAt(first + 1))) {
      return plain;
    }
    BigDecimal amount = SpelledNumber.valueOf(TypedValue.string(plain), "");
    return amount == null ? plain : Text.of(amount.toPlainString());
  }

  public static boolean isDigitsAlone(Text value) {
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
}

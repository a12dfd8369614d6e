package org.deskfarm.engine.input;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;

/**
 * A row's values for readers that know no types, such as scripts. Those that are written in the
 * file's date format, or with its decimal mark, are spelled as YYYY-MM-DD and 1234.5.
 */
final class PlainValues {
  /** Which of a column's values are dates. */
  private enum Dated {
    NONE,
    THOSE_THAT_FIT,
    /** An id or an amount can pass for a date of digits alone, so a whole column must. */
    ALL,
    /** The first rows don't show, so a value that could be either is refused. */
    UNKNOWN
  }

  private static final Pattern NAME_OF_DATE = Pattern.compile("(?i)date|datum|(\\b|_)dt(\\b|_)");
  private static final Pattern SEPARATED_DATE =
      Pattern.compile("\\h*\\d{1,4}[-/](\\d\\d?|\\p{L}{3})[-/]\\d{1,4}([ T].*)?");
  private static final Pattern RANGE = Pattern.compile("\\d+-\\d+");

  private final RowReader row;
  private final boolean hasDecimalMark;
  private final Dated[] dated;
  private final Column[] columns;

  /** Among ranges, 2024- is an open one, and no amount with its minus behind. */
  private final boolean[] hasRanges;

  PlainValues(RowReader row) {
    this.row = row;
    hasDecimalMark = !row.options.getDecimalMark().isEmpty();
    String format = row.options.getDateFormat();
    List<String> named = format.isEmpty() ? List.of() : row.options.getDateColumnsList();
    dated = new Dated[row.fieldCount()];
    columns = new Column[row.fieldCount()];
    hasRanges = new boolean[row.fieldCount()];
    for (int place = 0; place < columns.length; place++) {
      hasRanges[place] = hasDecimalMark && firstValues(place).anyMatch(RANGE.asMatchPredicate());
      if (format.isEmpty() || !named.isEmpty()) {
        dated[place] = Dated.NONE;
      } else if (format.matches("(?!.*MMM)[yuMdDHkmsS]+")) {
        dated[place] = judged(place);
      } else {
        dated[place] = Dated.THOSE_THAT_FIT;
      }
      if (!format.isEmpty()) {
        columns[place] = Column.named(row.columnNames().get(place));
      }
    }
    named.forEach(name -> dated[row.placeOf(Column.named(name))] = Dated.THOSE_THAT_FIT);
  }

  /** By its place from 0, in the reader's current row. */
  Text get(int place) {
    Text value = row.field(place);
    Text plain = dated[place] == Dated.NONE ? null : row.dates.respell(columns[place], value);
    if (plain == null && dated[place] == Dated.ALL && hasFigure(value.toString())) {
      throw doubt(place, value, "is not a date, though its column seems to hold dates");
    } else if (plain != null && dated[place] == Dated.UNKNOWN) {
      throw doubt(place, value, "may be a date or a number");
    } else if (plain == null && hasDecimalMark && !(hasRanges[place] && isOpenRange(value))) {
      plain = row.numbers.respell(value);
    }
    return plain != null ? plain : value;
  }

  private static boolean isOpenRange(Text value) {
    return value.length() > 0
        && value.byteAt(value.length() - 1) == '-'
        && value.toString().matches("\\d+-");
  }

  private Stream<String> firstValues(int place) {
    return row.header.sample().stream()
        .map(values -> place < values.size() ? values.get(place) : "");
  }

  private BadRecordException doubt(int place, Text value, String problem) {
    return Numbers.bad(
        columns[place],
        value.toString(),
        problem + "; name the columns that are in the --date-format with --date-columns");
  }

  /** Whichever rows come first, a column is either rewritten whole, or not at all, or refused. */
  private Dated judged(int place) {
    List<String> filled =
        firstValues(place)
            .filter(value -> !HeaderCheck.isNull(value) && !value.matches("[0.,]+"))
            .toList();
    List<String> figures = filled.stream().filter(PlainValues::hasFigure).toList();
    long dates = figures.stream().filter(row.dates::isGiven).count();
    boolean named = NAME_OF_DATE.matcher(row.columnNames().get(place)).find();
    if (figures.isEmpty()) {
      return named ? Dated.ALL : Dated.UNKNOWN;
    } else if (named && dates > 0) {
      return Dated.ALL;
    } else if (2 * dates <= figures.size()) {
      return Dated.NONE;
    }
    // Among words, a few digits may as well be a code.
    return 2 * dates > filled.size() ? Dated.ALL : Dated.UNKNOWN;
  }

  /** Of a number or a code. Zeros, a word or a date with separators may stand among dates. */
  private static boolean hasFigure(String value) {
    return value.chars().anyMatch(c -> c > '0' && c <= '9')
        && !SEPARATED_DATE.matcher(value).matches();
  }
}

package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.deskfarm.api.Text;

/**
 * Looks through a whole file for a sign that its first row is a header, where no name stands above
 * figures. A name must differ from all its column's values in a way that they don't from each
 * other.
 */
final class HeaderEvidence {
  /** So many rows show a column's form. */
  private static final int SAMPLE_ROWS = 2_000;

  /** A value that a column hasn't had may come once in so many rows, at most. */
  private static final int ROWS_PER_NEW_VALUE = 20;

  private static final int FEWEST_ROWS_OF_ONE_CASE = 2;
  private static final int FEWEST_ROWS_OF_ONE_LENGTH = 8;

  // What a value may have.
  private static final int DIGIT = 1;
  private static final int ADDRESS = 2;
  private static final int SMALL_FIRST = 4;
  private static final int CAPITAL_FIRST = 8;
  private static final int NO_SMALL = 16;
  private static final int SOME_SMALL = 32;

  private final List<ColumnForm> columns;
  private long rows;

  HeaderEvidence(List<String> names) {
    columns = names.stream().map(ColumnForm::new).toList();
  }

  void add(IntFunction<Text> values) {
    for (int place = 0; place < columns.size(); place++) {
      columns.get(place).add(values.apply(place), rows < SAMPLE_ROWS);
    }
    rows++;
  }

  /** Whether no further row can change {@link #proves}. */
  boolean isSettled() {
    return rows >= SAMPLE_ROWS && columns.stream().anyMatch(ColumnForm::isAboveCodes);
  }

  boolean proves() {
    if (columns.stream().anyMatch(ColumnForm::isAboveCodes)) {
      return true;
    } else if (rows == 0
        && columns.size() > 1
        && columns.stream().anyMatch(column -> UsualNames.isLikely(column.name))) {
      // As the export of a day with nothing to report is.
      return true;
    }
    List<ColumnForm> recurring = columns.stream().filter(column -> column.recurs).toList();
    // Any long list of words has "word" in it, so a usual name in lower case may come back.
    return (recurring.isEmpty()
            && (columns.stream().anyMatch(ColumnForm::differs)
                || UsualNames.areSubjects(columns.stream().map(column -> column.name).toList())))
        || (recurring.stream().allMatch(column -> (column.traitsOfName & SMALL_FIRST) != 0)
            && columns.stream().anyMatch(column -> UsualNames.isUsual(column.name)));
  }

  private static final class ColumnForm {
    final String name;
    final int traitsOfName;
    boolean recurs;

    private final Text nameText;
    private final Map<Integer, Integer> countsByHash = new HashMap<>();
    private int traitsOfAll = -1;
    private int length;
    private int values;

    ColumnForm(String name) {
      this.name = name;
      nameText = Text.of(name);
      traitsOfName = traits(nameText);
    }

    void add(Text value, boolean sampled) {
      if (value.isEmpty()) {
        return;
      }
      recurs |= value.equals(nameText);
      if (sampled) {
        traitsOfAll &= traits(value);
        length = values++ == 0 || length == value.length() ? value.length() : -1;
        countsByHash.merge(value.hashCode(), 1, Integer::sum);
      }
    }

    boolean isAboveCodes() {
      return values > 0 && !HeaderCheck.isNull(name) && lacks(DIGIT | ADDRESS);
    }

    /** By Good and Turing, a new value is as likely as one that has come once. */
    boolean differs() {
      long once = countsByHash.values().stream().filter(count -> count == 1).count();
      return !HeaderCheck.isNull(name)
          && ((values >= FEWEST_ROWS_OF_ONE_CASE && lacks(-1))
              || (values >= FEWEST_ROWS_OF_ONE_LENGTH && length > 0 && length != nameText.length())
              || (once + 1) * ROWS_PER_NEW_VALUE <= values);
    }

    private boolean lacks(int traits) {
      return (traitsOfAll & ~traitsOfName & traits) != 0;
    }

    private static int traits(Text value) {
      int first =
          value.isEmpty()
              ? 0
              : new String(value.bytes(), value.offset(), Math.min(4, value.length()), UTF_8)
                  .codePointAt(0);
      int traits =
          Character.isLowerCase(first)
              ? SMALL_FIRST
              : Character.isUpperCase(first) ? CAPITAL_FIRST : 0;
      for (int at = 0; at < value.length(); at++) {
        byte next = value.byteAt(at);
        traits |=
            Character.isDigit(next)
                ? DIGIT
                : next == '@' ? ADDRESS : Character.isLowerCase(next) ? SOME_SMALL : 0;
      }
      return (traits & SOME_SMALL) == 0 ? traits | NO_SMALL : traits;
    }
  }
}

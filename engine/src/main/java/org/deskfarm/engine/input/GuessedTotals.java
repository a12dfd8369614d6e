package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.api.Text;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.wire.TextOptions;

/**
 * Guesses at totals in a file that has no verdict, such as one that 0.3.0 stored, from a row's
 * words and the file's head. These rules are frozen, so that such files are read as they always
 * were.
 */
final class GuessedTotals implements TotalCheck {
  /** With a capital, since a list of words has "total" and "sum" as data. */
  private static final Pattern TOTAL =
      Pattern.compile(
          "(?=[EGST])(?i:(grand |sub[- ]?)?totals?|sum|summe|gesamt(summe|ergebnis)?|(eind)?totaal"
              + "|total g.(n.)?ral|totale complessivo) ?:?");

  /** What Excel puts after a group's name, in the row of its subtotal. */
  private static final List<byte[]> ENDINGS =
      Stream.of(" Total", " Ergebnis", " Totaal").map(each -> each.getBytes(UTF_8)).toList();

  /** An accountant's zero, a currency sign, or a spreadsheet's error. */
  private static final Pattern NO_FIGURE = Pattern.compile("[\\p{Sc}\\p{Pd}\\h]+|#[A-Z/0]+[!?]?");

  /** How each label of a total begins. */
  private static final List<byte[]> OPENINGS =
      List.of("tota", "grand t", "sub", "sum", "gesamt", "eindt").stream()
          .map(opening -> opening.getBytes(UTF_8))
          .toList();

  private final Header header;
  private final RowSplitter splitter;
  private final TextOptions options;
  private final UsualValues usual;
  private final Margins margins;
  private final boolean mayHaveBareTotals;
  private final Text value = new Text();

  /** By its first byte, whether a row may have a total's label, or lack its first value. */
  private final boolean[] doubtful = new boolean[256];

  GuessedTotals(Header header, RowSplitter splitter, TextOptions options) {
    this.header = header;
    this.splitter = splitter;
    this.options = options;
    usual = new UsualValues(header);
    margins = new Margins(header, splitter, options);
    mayHaveBareTotals = usual.mayHaveBareTotals();
    Arrays.fill(doubtful, 0, '"' + 1, true);
    doubtful[splitter.dialect.delimiter()] = true;
    "EGST".chars().forEach(initial -> doubtful[initial] = true);
  }

  @Override
  public void checkRow() {
    Window window = splitter.window;
    if (doubtful[window.bytes[window.start] & 0xff] || endsLikeSubtotal(splitter.value(0, value))) {
      checkLabel();
    }
    margins.checkRow();
  }

  @Override
  public boolean canSkip(Table table) {
    return margins.canSkip(table);
  }

  @Override
  public void skipTable() {
    margins.skipTable();
  }

  @Override
  public void checkEnd() {
    Margins.Suspect margin = margins.suspect();
    if (margin != null) {
      splitter.window.line = margin.line();
      throw margin.refusal();
    }
  }

  @Override
  public boolean mayBeLabel(Text text, int from) {
    for (int i = 0; i < OPENINGS.size(); i++) {
      if (RowFilter.opensWith(text, from, OPENINGS.get(i))) {
        return true;
      }
    }
    return endsLikeSubtotal(text);
  }

  @Override
  public boolean mayLackLabel() {
    return mayHaveBareTotals;
  }

  private void checkLabel() {
    int field = 0;
    int at = RowFilter.firstFilled(splitter.value(field, value));
    while (at == value.length() && ++field < splitter.fields()) {
      at = RowFilter.firstFilled(splitter.value(field, value));
    }
    if (field > 0
        && mayHaveBareTotals
        && usual.isBareTotal(Header.values(splitter), options.getDecimalMark())) {
      throw TotalCheck.refusal(splitter.window, splitter.window.end);
    } else if (!mayBeLabel(value, at)) {
      return;
    }
    List<String> values = Header.values(splitter);
    String label = values.get(field);
    if ((isSubtotal(label, field) || TOTAL.matcher(label).matches())
        && !(field < header.names().size() && label.equals(header.names().get(field)))
        && values.stream().skip(field + 1).anyMatch(HeaderCheck::isFigure)
        && IntStream.range(field + 1, values.size()).allMatch(c -> fitsTotal(c, values.get(c)))) {
      throw TotalCheck.refusal(splitter.window, splitter.start(field + 1));
    }
  }

  /**
   * "Temporary Total" is a kind of injury, so the ending is not enough. Either the first rows have
   * the group, or the user has left out another such row and this label is no common value.
   */
  private boolean isSubtotal(String label, int column) {
    if (header.sample().isEmpty() || !endsLikeSubtotal(Text.of(label))) {
      return false;
    }
    List<String> first =
        header.sample().stream()
            .filter(row -> column < row.size())
            .map(row -> row.get(column))
            .toList();
    return first.contains(label.substring(0, label.lastIndexOf(' ')))
        || (Collections.frequency(first, label) <= 1
            && options.getSkipPrefixesList().stream()
                .anyMatch(prefix -> endsLikeSubtotal(Text.of(prefix.replaceFirst("\\W+$", "")))));
  }

  /** A figure, what stands in for one, a currency, or what all of the first rows have there. */
  private boolean fitsTotal(int column, String other) {
    List<List<String>> sample = header.sample();
    return HeaderCheck.isFigure(other)
        || HeaderCheck.isNull(other)
        || NO_FIGURE.matcher(other).matches()
        || Currency.availableCurrencies().map(Currency::getCurrencyCode).anyMatch(other::equals)
        || (sample.size() > 1
            && sample.stream()
                .allMatch(row -> column < row.size() && row.get(column).equals(other)));
  }

  private static boolean endsLikeSubtotal(Text text) {
    int end = text.offset() + text.length();
    for (int i = 0; i < ENDINGS.size(); i++) {
      byte[] ending = ENDINGS.get(i);
      if (text.length() > ending.length
          && text.bytes()[end - ending.length] == ' '
          && Arrays.equals(text.bytes(), end - ending.length, end, ending, 0, ending.length)) {
        return true;
      }
    }
    return false;
  }
}

package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.engine.input.scan.Window;
import org.deskfarm.engine.input.values.Currencies;
import org.deskfarm.format.wire.TextOptions;

/**
 * Tells whether a row looks like a total, by its words and the file's head, whatever it adds up to.
 */
final class TotalLooks {
  static final int NONE = -1;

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
  private final boolean mayHaveBareTotals;
  private final Text value = new Text();
  private boolean hasTotals;
  private boolean hasSubtotals;

  /** By its first byte, whether a row may have a total's label, or lack its first value. */
  private final boolean[] doubtful = new boolean[256];

  TotalLooks(Header header, RowSplitter splitter, TextOptions options) {
    this.header = header;
    this.splitter = splitter;
    this.options = options;
    usual = new UsualValues(header);
    mayHaveBareTotals = usual.mayHaveBareTotals();
    hasSubtotals =
        options.getSkipPrefixesList().stream()
            .anyMatch(prefix -> endsLikeSubtotal(Text.of(prefix.replaceFirst("\\W+$", ""))));
    Arrays.fill(doubtful, 0, '"' + 1, true);
    doubtful[splitter.dialect.delimiter()] = true;
    "EGST".chars().forEach(initial -> doubtful[initial] = true);
  }

  /** Where the text ends that tells the splitter's current row from data, or else {@link #NONE}. */
  int labelEnd() {
    Window window = splitter.window;
    return doubtful[window.bytes[window.start] & 0xff] || endsLikeSubtotal(splitter.value(0, value))
        ? findLabelEnd()
        : NONE;
  }

  /** As {@link TotalCheck#mayBeLabel}. */
  boolean mayBeLabel(Text text, int from) {
    for (int i = 0; i < OPENINGS.size(); i++) {
      if (RowFilter.opensWith(text, from, OPENINGS.get(i))) {
        return true;
      }
    }
    return endsLikeSubtotal(text);
  }

  boolean mayLackLabel() {
    return mayHaveBareTotals;
  }

  private int findLabelEnd() {
    int field = 0;
    int at = RowFilter.firstFilled(splitter.value(field, value));
    while (at == value.length() && ++field < splitter.fields()) {
      at = RowFilter.firstFilled(splitter.value(field, value));
    }
    if (field > 0
        && mayHaveBareTotals
        && usual.isBareTotal(header.row(splitter), options.getDecimalMark())) {
      return splitter.window.end;
    } else if (!mayBeLabel(value, at)) {
      return NONE;
    }
    List<String> values = header.row(splitter).stream().map(Currencies::without).toList();
    String label = values.get(field);
    boolean subtotal = isSubtotal(label, field);
    if ((subtotal || TOTAL.matcher(label).matches())
        && !(field < header.names().size() && label.equals(header.names().get(field)))
        && values.stream().skip(field + 1).anyMatch(HeaderCheck::isFigure)
        && IntStream.range(field + 1, values.size()).allMatch(c -> fitsTotal(c, values.get(c)))) {
      // The first rows end at a total, so one at the top leaves none to know a group by.
      hasSubtotals |= subtotal || header.sample().isEmpty();
      hasTotals = true;
      return splitter.start(field + 1);
    }
    return NONE;
  }

  /**
   * "Temporary Total" is a kind of injury, so the ending is not enough. Either the first rows have
   * the group, or the file has another such row and this label is no common value.
   */
  private boolean isSubtotal(String label, int column) {
    if ((header.sample().isEmpty() && !hasTotals) || !endsLikeSubtotal(Text.of(label))) {
      return false;
    }
    List<String> first =
        header.sample().stream()
            .filter(row -> column < row.size())
            .map(row -> row.get(column))
            .toList();
    return first.contains(label.substring(0, label.lastIndexOf(' ')))
        || (Collections.frequency(first, label) <= 1 && hasSubtotals);
  }

  /** A figure, what stands in for one, a currency, or what all of the first rows have there. */
  private boolean fitsTotal(int column, String other) {
    List<List<String>> sample = header.sample();
    return HeaderCheck.isFigure(other)
        || HeaderCheck.isNull(other)
        || NO_FIGURE.matcher(other).matches()
        || Currencies.isName(other)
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

package org.deskfarm.format.text;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TextOptions;

/**
 * Follows a task's output, and notes the ways of splitting it that don't give every row the named
 * number of fields. The bits of all of a job's tasks together say how its output is to be read, so
 * that doesn't depend on how the lines were shared among parts, or on their order.
 */
public final class Misfits {
  /** Each is tried with CSV's quotes. Their order is that of their bits, which are logged. */
  private static final String DELIMITERS = "\t,;|\u0001";

  private static final int COMMAS = 1;

  /** The ways of commas, semicolons and bars. */
  private static final int PUNCTUATION = 0b1110;

  /** Tabs again, with quotes as ordinary characters. */
  private static final int BARE = DELIMITERS.length();

  /**
   * The same ways follow again, without a tab that ends a line. Streaming gives a reducer a key
   * that has no value with such a tab, and the reducer may pass it on.
   */
  private static final int WAYS = BARE + 1;

  private static final int ALL_WAYS = (1 << (2 * WAYS)) - 1;
  private static final int FROM_SCRIPT = 1 << (2 * WAYS);

  /** A space follows a comma that would be a delimiter. */
  private static final int SPACED = FROM_SCRIPT << 1;

  /** From this bit on, by way: a row has tabs enough, outside quotes, to be split by them. */
  private static final int TABBED = 2 * WAYS + 2;

  /** From this bit on are those of {@link PlainRows}. */
  private static final int PLAIN = TABBED + WAYS;

  private final PlainRows plain = new PlainRows();
  private final int columns;
  private final List<Way> fitting = new ArrayList<>();
  private int bits;
  private byte previous = '\n';

  public Misfits(int columns, boolean fromScript) {
    this.columns = columns;
    bits = fromScript ? FROM_SCRIPT : 0;
    for (int way = 0; way < (fromScript ? 2 * WAYS : WAYS); way++) {
      if (!fromScript || way == 0 || way >= BARE) {
        fitting.add(new Way(way));
      }
    }
  }

  /** Text may come in pieces of any size. */
  public void feed(byte[] bytes, int from, int to) {
    previous = from < to ? bytes[to - 1] : previous;
    plain.feed(bytes, from, to);
    fitting.removeIf(way -> !way.fits(bytes, from, to));
  }

  /** {@code TaskOutput.misfits}. */
  public int finish() {
    bits |= plain.finish() << PLAIN;
    if (previous != '\n') {
      feed(new byte[] {'\n'}, 0, 1);
    }
    int ways = ALL_WAYS;
    for (Way way : fitting) {
      ways &= way.place == Place.QUOTED ? -1 : ~(1 << way.number);
    }
    return bits | ways;
  }

  /**
   * How to read the output of these tasks. It has no delimiter if none fits, or several do. Tasks
   * that began before feature level 2 report nothing, and leave readers to guess.
   */
  public static TextOptions reading(List<String> columns, List<TaskOutput> parts) {
    return parts.stream().allMatch(TaskOutput::hasMisfits)
        ? reading(
            columns, parts.stream().mapToInt(TaskOutput::getMisfits).reduce(0, (a, b) -> a | b))
        : TextOptions.newBuilder().addAllColumns(columns).build();
  }

  /** Whether no way of splitting gives each of a task's lines its number of fields. */
  public static boolean ruleOutAll(int misfits) {
    return (misfits & ALL_WAYS) == ALL_WAYS;
  }

  private static TextOptions reading(List<String> columns, int bits) {
    boolean fromScript = (bits & FROM_SCRIPT) != 0;
    int fit = ~bits >> (fromScript ? WAYS : 0);
    var options = TextOptions.newBuilder().addAllColumns(columns);
    if (columns.size() == 1) {
      options.getOutputBuilder().setTabEnded(fromScript ? Delimiters.NONE : "");
      return options
          .setDelimiter(Delimiters.NONE)
          .setQuoting(has(fit, COMMAS) ? Quoting.UNDECLARED : Quoting.UNQUOTED)
          .build();
    }
    // Between tabs, a last one comes before an empty field, if the rows need that field.
    boolean lastTabDelimits = has(~bits, 0) || has(~bits, BARE);
    int tabs = lastTabDelimits ? ~bits : fit;
    boolean tabsFit = has(tabs, 0) || has(tabs, BARE);
    String others =
        IntStream.range(1, BARE)
            .filter(way -> has(fit, way))
            .mapToObj(way -> DELIMITERS.substring(way, way + 1))
            .collect(Collectors.joining());
    boolean tabbed = (fit & bits >> TABBED & PUNCTUATION) != 0;
    String candidates = (tabsFit || tabbed ? "\t" : "") + others;
    boolean spaced = (bits & SPACED) != 0;
    String likely = candidates;
    if (fromScript && (has(fit, 0) || has(fit, BARE))) {
      // A tab is what parts a script's key from its value, and this one wrote it in every line.
      likely = "\t";
    } else if (tabsFit && !tabbed && !has(fit, 0) && !has(fit, BARE)) {
      // Tabs fit only by those at the lines' ends, as they do in CSV that a reducer passed on.
      likely = others.length() == 1 && !(spaced && has(fit, COMMAS)) ? others : candidates;
    } else if (tabsFit || !tabbed) {
      likely = Delimiters.likeliest(candidates, spaced);
    }
    options
        .getOutputBuilder()
        .setDelimiters(candidates)
        .setTabEnded(fromScript ? DELIMITERS.substring(tabsFit && !lastTabDelimits ? 0 : 1) : "");
    if (has(tabs, 0) != has(tabs, BARE)) {
      options.setQuoting(has(tabs, BARE) ? Quoting.UNQUOTED : Quoting.DOUBLED);
    }
    options.setDelimiter(likely.length() == 1 ? likely : "");
    options.getOutputBuilder().setTabInCsv(PlainRows.tabInCsv(bits >> PLAIN, options));
    return options.build();
  }

  private static boolean has(int bits, int way) {
    return (bits >> way & 1) != 0;
  }

  private enum Place {
    FIELD_START,
    UNQUOTED,
    QUOTED,
    AFTER_QUOTE
  }

  /** One way of splitting rows. */
  private final class Way {
    final int number;
    Place place = Place.FIELD_START;

    private final byte delimiter;
    private final boolean quotes;
    private final boolean tabEnded;
    private int fields = 1;
    private int tabs;
    private boolean heldTab;

    /** The last byte that was not a space. */
    private byte last = '\n';

    Way(int number) {
      this.number = number;
      quotes = number % WAYS != BARE;
      delimiter = (byte) (quotes ? DELIMITERS.charAt(number % WAYS) : '\t');
      tabEnded = number >= WAYS;
    }

    boolean fits(byte[] bytes, int from, int to) {
      for (int at = from; at < to; at++) {
        byte next = bytes[at];
        if (heldTab && next != '\n' && !takes((byte) '\t')) {
          return false;
        }
        heldTab = tabEnded && next == '\t';
        if (!heldTab && !takes(next)) {
          return false;
        }
      }
      return true;
    }

    private boolean takes(byte next) {
      boolean fits = true;
      if (place == Place.QUOTED) {
        place = next == '"' ? Place.AFTER_QUOTE : place;
      } else if (next == delimiter) {
        fits = ++fields <= columns;
        place = Place.FIELD_START;
      } else if (next == '\n' || next == '\r') {
        fits = fields == columns || (fields == 1 && place == Place.FIELD_START);
        bits |= tabs >= columns - 1 ? 1 << (TABBED + number % WAYS) : 0;
        tabs = 0;
        fields = 1;
        place = Place.FIELD_START;
      } else if (next == '"' && quotes) {
        // A reader takes a quote within a field for text, unless it may be meant to open one.
        fits = place != Place.UNQUOTED || !RecordScanner.mayPrecedeField(last);
        place = place == Place.UNQUOTED ? place : Place.QUOTED;
      } else {
        if (next == ' ' && place == Place.FIELD_START && last == ',') {
          bits |= delimiter == ',' ? SPACED : 0;
        }
        tabs += next == '\t' ? 1 : 0;
        fits = place != Place.AFTER_QUOTE;
        place = Place.UNQUOTED;
      }
      last = next == ' ' ? last : next;
      return fits;
    }
  }
}

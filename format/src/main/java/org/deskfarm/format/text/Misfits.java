package org.deskfarm.format.text;

import java.util.ArrayList;
import java.util.List;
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

  /** The same ways follow again, without the tab that Streaming adds to a line that has none. */
  private static final int WAYS = BARE + 1;

  private static final int SOME_LINE_LACKS_TAB = 1 << (2 * WAYS);

  /** A space follows a comma that would be a delimiter. */
  private static final int SPACED = SOME_LINE_LACKS_TAB << 1;

  private static final int SOME_LINE_ENDS_OTHERWISE = SPACED << 1;

  /**
   * From this bit on, by way of punctuation: a row has tabs enough, outside quotes, to split it.
   */
  private static final int TABBED = 2 * WAYS + 3;

  /** Each of those bits has a twin so much higher, which says that a second row has too. */
  private static final int AGAIN = 3;

  private static final int TABBED_ONCE = (PUNCTUATION | PUNCTUATION << WAYS) << TABBED;

  private final int columns;
  private final List<Way> fitting = new ArrayList<>();
  private int bits;
  private byte previous = '\n';
  private boolean lineHasTab;

  /**
   * @param mayGainTabs the lines may have passed through Streaming, as keys with no value
   */
  public Misfits(int columns, boolean mayGainTabs) {
    this.columns = columns;
    bits = mayGainTabs ? 0 : SOME_LINE_LACKS_TAB;
    for (int way = 0; way < (mayGainTabs ? 2 * WAYS : WAYS); way++) {
      fitting.add(new Way(way));
    }
  }

  /** Text may come in pieces of any size. */
  public void feed(byte[] bytes, int from, int to) {
    for (int at = from; at < to && (bits & SOME_LINE_LACKS_TAB) == 0; at++) {
      if (bytes[at] == '\n') {
        bits |= lineHasTab ? 0 : SOME_LINE_LACKS_TAB;
        bits |= previous == '\t' ? 0 : SOME_LINE_ENDS_OTHERWISE;
        lineHasTab = false;
      }
      lineHasTab |= bytes[at] == '\t';
      previous = bytes[at];
    }
    previous = from < to ? bytes[to - 1] : previous;
    fitting.removeIf(way -> !way.fits(bytes, from, to));
  }

  /** {@code TaskOutput.misfits}. */
  public int finish() {
    if (previous != '\n') {
      feed(new byte[] {'\n'}, 0, 1);
    }
    int ways = (1 << (2 * WAYS)) - 1;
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
            columns, parts.stream().mapToInt(TaskOutput::getMisfits).reduce(0, Misfits::union))
        : TextOptions.newBuilder().addAllColumns(columns).build();
  }

  private static TextOptions reading(List<String> columns, int bits) {
    boolean tabEnded = (bits & SOME_LINE_LACKS_TAB) == 0;
    int fit = ~bits >> (tabEnded ? WAYS : 0);
    var options = TextOptions.newBuilder().addAllColumns(columns);
    if (columns.size() == 1) {
      options.getOutputBuilder().setTabEnded(tabEnded ? Delimiters.NONE : "");
      return options
          .setDelimiter(Delimiters.NONE)
          .setQuoting(has(fit, COMMAS) ? Quoting.UNDECLARED : Quoting.UNQUOTED)
          .build();
    }
    // The tab at each line's end may come before a last field that is always empty.
    boolean allEnd = tabEnded && (bits & SOME_LINE_ENDS_OTHERWISE) == 0;
    boolean emptyLast = allEnd && (has(~bits, 0) || has(~bits, BARE));
    boolean lastTabDelimits = emptyLast || !allEnd;
    int tabs = lastTabDelimits ? ~bits : fit;
    boolean tabsFit = has(tabs, 0) || has(tabs, BARE);
    var delimiters = new StringBuilder(tabsFit ? "\t" : "");
    for (int way = 1; way < BARE; way++) {
      delimiters.append(has(fit, way) ? DELIMITERS.substring(way, way + 1) : "");
    }
    // One odd line must not hand rows of tabs to a comma, semicolon or bar within their values.
    boolean spaced = (bits & SPACED) != 0;
    int tabbed = bits >> (TABBED + (tabEnded ? WAYS : 0) + (spaced ? 0 : AGAIN));
    boolean tabsMayBeMeant = !tabsFit && (fit & tabbed & PUNCTUATION) != 0;
    String likely =
        emptyLast && has(fit, COMMAS) && !spaced ? delimiters.substring(1) : "" + delimiters;
    likely = Delimiters.likeliest(likely, spaced);
    options
        .getOutputBuilder()
        .setDelimiters((tabsMayBeMeant ? "\t" : "") + delimiters)
        .setTabEnded(tabEnded ? DELIMITERS.substring(lastTabDelimits ? 1 : 0) : "");
    if (has(tabs, 0) != has(tabs, BARE)) {
      options.setQuoting(has(tabs, BARE) ? Quoting.UNQUOTED : Quoting.DOUBLED);
    }
    return options.setDelimiter(likely.length() == 1 && !tabsMayBeMeant ? likely : "").build();
  }

  private static int union(int some, int others) {
    return some | others | (some & others & TABBED_ONCE) << AGAIN;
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
      return !tabEnded || (bits & SOME_LINE_LACKS_TAB) == 0;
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
        bits = union(bits, tabs >= columns - 1 ? TABBED_ONCE & 1 << (TABBED + number) : 0);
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

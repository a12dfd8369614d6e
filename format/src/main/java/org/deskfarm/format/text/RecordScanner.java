package org.deskfarm.format.text;

import java.util.Arrays;
import org.deskfarm.format.scan.Words;
import org.deskfarm.format.wire.RecordKind;

/**
 * Follows a stream of bytes, fed in pieces of any size, and knows where lines and CSV rows start.
 *
 * <p>A line ends at LF, CRLF or a lone CR; a row ends where a line does, outside quotes. A quote
 * opens a field only at the field's start. Counting quotes would be simpler, but then one stray
 * quote would move every later row start, and readers of later chunks would blame sound rows. This
 * way the scanner agrees with the strict reader on all rows that the reader accepts, and the reader
 * that owns the first bad row fails on it.
 */
public final class RecordScanner {
  /** The delimiters that CSV may use. A put doesn't know which, so a field may follow any. */
  public static final String DELIMITERS = ",;\t|";

  private static final long LINE_FEEDS = Words.repeat('\n');
  private static final long RETURNS = Words.repeat('\r');
  private static final long QUOTES = Words.repeat('"');
  private static final int BYTE_ORDER_MARK_LENGTH = 3;
  private static final byte BYTE_ORDER_MARK_END = (byte) 0xBF;

  /** Fewer than would overflow a count in one byte. */
  private static final int BLOCK_WORDS = 248;

  private static final long EVEN_BYTES = 0x00ff00ff00ff00ffL;
  private static final long[] NO_QUOTES = new long[BLOCK_WORDS];

  /** For each word of a block, the high bits of those bytes that are quotes. */
  private long[] quotes = {};

  private long offset;
  private long line;
  private byte previous = '\n';
  private boolean quoted;
  private long afterClosingQuote = -1;

  /** Starts at the start of a file. */
  public RecordScanner() {
    this(0, 1);
  }

  /** Starts at the start of a record. */
  public RecordScanner(long offset, long line) {
    this.offset = offset;
    this.line = line;
  }

  RecordScanner copy() {
    var copy = new RecordScanner(offset, line);
    copy.previous = previous;
    copy.quoted = quoted;
    copy.afterClosingQuote = afterClosingQuote;
    return copy;
  }

  /** The offset in the file of the next byte. */
  public long offset() {
    return offset;
  }

  /** The number of the line that starts at the next byte, given that one does. */
  public long line() {
    return line;
  }

  /** The number of the line that holds the next byte. */
  long line(byte next) {
    return previous == '\r' && next == '\n' ? line - 1 : line;
  }

  boolean afterLineFeed() {
    return previous == '\n';
  }

  /** Whether the next byte is inside a quoted field. */
  public boolean quoted() {
    return quoted;
  }

  /** Whether the last byte was a line feed that ended a row. */
  public boolean isBetweenRows() {
    return previous == '\n' && !quoted;
  }

  /** Consumes all of the given bytes. */
  public void advance(byte[] bytes, int from, int to) {
    if (from == to) {
      return;
    }
    long lines = line(bytes[from]);
    int i = from;
    // The byte after each word must be there too.
    for (int words; (words = Math.min(BLOCK_WORDS, (to - 1 - i) / Long.BYTES)) > 0; ) {
      quotes = quotes.length < words ? new long[BLOCK_WORDS] : quotes;
      lines += countLineEnds(bytes, i, words);
      findQuotes(bytes, i, words);
      seeQuotes(bytes, from, to, i, words);
      i += words * Long.BYTES;
    }
    for (; i < to; i++) {
      if (bytes[i] == '\n') {
        lines++;
      } else if (bytes[i] == '"' || bytes[i] == '\r') {
        lines += see(bytes, from, to, i);
      }
    }
    line = lines;
    offset += to - from;
    previous = bytes[to - 1];
  }

  /**
   * Consumes bytes until the next one starts a record, which may be none.
   *
   * @return the index of that byte, or {@code to} if there is no such byte
   */
  public int seek(RecordKind kind, byte[] bytes, int from, int to) {
    int position = from;
    while (position < to
        && !(startsLine(previous, bytes[position]) && (kind == RecordKind.LINES || !quoted))) {
      int next = position + 1;
      while (next < to && !startsLine(bytes[next - 1], bytes[next])) {
        next++;
      }
      advance(bytes, position, next);
      position = next;
    }
    return position;
  }

  /** As {@link #seek}, but consumes at least one byte. */
  public int seekNext(RecordKind kind, byte[] bytes, int from, int to) {
    advance(bytes, from, from + 1);
    return seek(kind, bytes, from + 1, to);
  }

  static boolean startsLine(byte before, byte next) {
    return before == '\n' || (before == '\r' && next != '\n');
  }

  /** The JIT turns this loop and the next into vector code. Each byte of the sum is a count. */
  private static long countLineEnds(byte[] bytes, int from, int words) {
    long counts = 0;
    for (int i = 0; i < words; i++) {
      long word = Words.at(bytes, from + i * Long.BYTES);
      long next = Words.at(bytes, from + 1 + i * Long.BYTES);
      long lone = Words.matches(word, RETURNS) & ~Words.matches(next, LINE_FEEDS);
      counts += (Words.matches(word, LINE_FEEDS) | lone) >>> 7;
    }
    long pairs = (counts & EVEN_BYTES) + (counts >>> Byte.SIZE & EVEN_BYTES);
    return (pairs * 0x0001000100010001L) >>> 48;
  }

  private void findQuotes(byte[] bytes, int from, int words) {
    long[] found = quotes;
    for (int i = 0; i < words; i++) {
      found[i] = Words.matches(Words.at(bytes, from + i * Long.BYTES), QUOTES);
    }
  }

  private void seeQuotes(byte[] bytes, int from, int to, int block, int words) {
    for (int i = 0; i < words; i++) {
      if (quotes[i] == 0) {
        int skipped = Arrays.mismatch(quotes, i, words, NO_QUOTES, i, words);
        if (skipped < 0) {
          return;
        }
        i += skipped;
      }
      int word = block + i * Long.BYTES;
      for (long set = quotes[i]; set != 0; set &= set - 1) {
        var _ = see(bytes, from, to, word + (Long.numberOfTrailingZeros(set) >>> 3));
      }
    }
  }

  /** Deals with a quote or a CR, and returns how many lines it ends that no LF here will count. */
  private int see(byte[] bytes, int from, int to, int index) {
    if (bytes[index] == '\r') {
      return index + 1 < to && bytes[index + 1] == '\n' ? 0 : 1;
    }
    long at = offset + index - from;
    if (quoted) {
      quoted = false;
      afterClosingQuote = at + 1;
    } else {
      quoted =
          at == afterClosingQuote || startsField(index == from ? previous : bytes[index - 1], at);
    }
    return 0;
  }

  private static boolean startsField(byte before, long at) {
    return mayPrecedeField(before)
        || (before == BYTE_ORDER_MARK_END && at == BYTE_ORDER_MARK_LENGTH);
  }

  /** A line end, or any delimiter that readers find with no option. Hive's is 1. */
  public static boolean mayPrecedeField(byte before) {
    return switch (before) {
      case ',', ';', '\t', '|', 1, '\n', '\r' -> true;
      default -> false;
    };
  }
}

package org.deskfarm.format.text;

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
    for (; i <= to - Long.BYTES; i += Long.BYTES) {
      long word = Words.at(bytes, i);
      lines += Long.bitCount(Words.matches(word, LINE_FEEDS));
      long rare = Words.matches(word, QUOTES) | Words.matches(word, RETURNS);
      for (; rare != 0; rare &= rare - 1) {
        lines += see(bytes, from, to, i + Long.numberOfTrailingZeros(rare) / Byte.SIZE);
      }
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

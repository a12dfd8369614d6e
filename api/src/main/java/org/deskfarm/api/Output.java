package org.deskfarm.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.LocalDate;

/**
 * Builds the lines of a task's output, as UTF-8. Whole numbers and {@link Text} cost no allocation.
 *
 * <pre>{@code
 * out.append(name).tab().append(total).endLine();
 * out.appendCsv(name).comma().append(total).endLine();
 * }</pre>
 */
public abstract class Output {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_DIGITS = 20;
  private static final long[] POWERS_OF_TEN = powersOfTen();
  private static final byte[] DIGIT_PAIRS = digitPairs();

  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int size;
  private long lines;

  protected Output() {}

  /** Takes bytes that have been built. */
  protected abstract void deliver(byte[] bytes, int offset, int length);

  /** Delivers everything that has been built so far. */
  protected final void flush() {
    deliver(buffer, 0, size);
    size = 0;
  }

  /** How many lines have been ended. */
  public final long lines() {
    return lines;
  }

  public final Output append(Text text) {
    return write(text.bytes(), text.offset(), text.length());
  }

  public final Output append(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return write(bytes, 0, bytes.length);
  }

  public final Output append(char character) {
    return character < 0x80 ? put(character) : append(String.valueOf(character));
  }

  public final Output append(long number) {
    return appendPadded(number, 1);
  }

  /** The shortest decimal that reads back as the same number, with no exponent. */
  public final Output append(double number) {
    String text = Double.toString(number);
    return append(
        text.contains("E") ? new BigDecimal(text).stripTrailingZeros().toPlainString() : text);
  }

  /** As YYYY-MM-DD. */
  public final Output append(LocalDate date) {
    return append(date.toString());
  }

  /** With zeros in front, up to {@code digits} digits (20 at most). */
  public final Output appendPadded(long number, int digits) {
    if (digits < 1 || digits > MAX_DIGITS) {
      throw new IllegalArgumentException("A number can be padded to between 1 and 20 digits.");
    }
    if (number < 0) {
      put('-');
    }
    // The smallest long is its own negation, and is right when read as unsigned.
    return digits(number < 0 ? -number : number, digits);
  }

  /** The number's 64 bits read as an unsigned number. */
  public final Output appendUnsigned(long number) {
    return digits(number, 1);
  }

  /** As a CSV field: in quotes if it holds a comma, a quote or a line break. */
  public final Output appendCsv(Text text) {
    if (!needsQuotes(text)) {
      return append(text);
    }
    put('"');
    for (int i = 0; i < text.length(); i++) {
      if (text.byteAt(i) == '"') {
        put('"');
      }
      put(text.byteAt(i));
    }
    return put('"');
  }

  public final Output appendCsv(String text) {
    return appendCsv(Text.of(text));
  }

  public final Output comma() {
    return put(',');
  }

  public final Output tab() {
    return put('\t');
  }

  public final void endLine() {
    put('\n');
    lines++;
  }

  /** Bytes as they are. Line ends among them are not counted in {@link #lines}. */
  public final Output write(byte[] bytes, int offset, int length) {
    if (length > BUFFER_BYTES - size) {
      flush();
      if (length > BUFFER_BYTES) {
        deliver(bytes, offset, length);
        return this;
      }
    }
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  private Output put(int character) {
    if (size == BUFFER_BYTES) {
      flush();
    }
    buffer[size++] = (byte) character;
    return this;
  }

  private Output digits(long unsigned, int atLeast) {
    if (unsigned < 0) {
      digits(Long.divideUnsigned(unsigned, 10), Math.max(atLeast - 1, 1));
      return put('0' + (int) Long.remainderUnsigned(unsigned, 10));
    }
    if (MAX_DIGITS > BUFFER_BYTES - size) {
      flush();
    }
    // 1233 / 4096 is just under log10(2), so the estimate is right or one too small.
    int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(unsigned)) * 1233) >>> 12;
    int count = Math.max(atLeast, estimate + (unsigned >= POWERS_OF_TEN[estimate] ? 1 : 0));
    int at = size + count;
    for (; at - size >= 2; unsigned /= 100) {
      int pair = 2 * (int) (unsigned % 100);
      buffer[--at] = DIGIT_PAIRS[pair + 1];
      buffer[--at] = DIGIT_PAIRS[pair];
    }
    if (at > size) {
      buffer[size] = (byte) ('0' + unsigned);
    }
    size += count;
    return this;
  }

  private static boolean needsQuotes(Text text) {
    for (int i = 0; i < text.length(); i++) {
      byte character = text.byteAt(i);
      if (character == ',' || character == '"' || character == '\n' || character == '\r') {
        return true;
      }
    }
    return false;
  }

  private static long[] powersOfTen() {
    long[] powers = new long[19];
    powers[0] = 1;
    for (int i = 1; i < powers.length; i++) {
      powers[i] = 10 * powers[i - 1];
    }
    return powers;
  }

  private static byte[] digitPairs() {
    byte[] pairs = new byte[200];
    for (int i = 0; i < 100; i++) {
      pairs[2 * i] = (byte) ('0' + i / 10);
      pairs[2 * i + 1] = (byte) ('0' + i % 10);
    }
    return pairs;
  }
}

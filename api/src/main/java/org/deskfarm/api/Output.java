package org.deskfarm.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.Arrays;

/**
 * Builds the lines of a task's output, as UTF-8. Whole numbers and {@link Text} cost no allocation.
 *
 * <pre>{@code
 * out.append(name).tab().append(total).endLine();
 * out.appendCsv(name).comma().append(total).endLine();
 * }</pre>
 */
public abstract class Output {
  /** Small, since what waits here has no checksum yet. */
  private static final int BUFFER_BYTES = 8 << 10;

  private static final int MOST_HELD = 512;

  /** Held numbers are delivered at the end of a line, if the next might not fit. */
  private static final int ENOUGH_HELD = MOST_HELD - MOST_HELD / 8;

  /** A number's place is a position in the text, above so many bits of its least digits. */
  protected static final int DIGITS_BITS = 5;

  private static final int MAX_DIGITS = 20;
  private static final long WORD_LIMIT = 100_000_000;
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long ZEROS = 0x3030303030303030L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int size;
  private long lines;

  // While numbers are held, the buffer has only the text around them.
  private final long[] held = new long[MOST_HELD];
  private final int[] places = new int[MOST_HELD];
  private int heldCount;
  private boolean holdsNumbers;

  protected Output() {}

  /** Takes bytes that have been built. */
  protected abstract void deliver(byte[] bytes, int offset, int length);

  /** Whether whole numbers are to be held back, and offered to {@link #deliverUnspelled}. */
  protected final void holdNumbers(boolean hold) {
    holdsNumbers = hold;
  }

  /**
   * May take text that has its whole numbers left out, since they can be stored without being
   * spelled. If it returns false, they are spelled, and go to {@link #deliver} with the text.
   *
   * @param places for each number, where it belongs and how it is padded: see {@link #DIGITS_BITS}
   */
  protected boolean deliverUnspelled(
      byte[] text, int length, long[] numbers, int[] places, int count) {
    return false;
  }

  /** Called before anything is added. */
  protected void beforeWriting() {}

  /** Called when a line has been ended. */
  protected void afterLine() {}

  /** Called when a text is about to be refused. */
  protected void refused(BadRecordException cause) {}

  /** Delivers everything that has been built so far. */
  protected final void flush() {
    int count = heldCount;
    heldCount = 0;
    if (count == 0 || !deliverUnspelled(buffer, size, held, places, count)) {
      spellHeld(count);
      deliver(buffer, 0, size);
    }
    size = 0;
  }

  /** How many lines have been ended. */
  public final long lines() {
    return lines;
  }

  /**
   * For a record's value that may have line breaks, use {@link #appendCsv} or {@link #write}.
   *
   * @throws BadRecordException if it has one, since a record would become several lines
   */
  public final Output append(Text text) {
    return text.isValue
        ? appendField(text, true)
        : write(text.bytes(), text.offset(), text.length());
  }

  final Output appendField(Text text, boolean mayHaveTabs) {
    if (mayHaveControls(text)) {
      for (int i = 0; i < text.length(); i++) {
        byte character = text.byteAt(i);
        if (character == '\n' || character == '\r' || (character == '\t' && !mayHaveTabs)) {
          throw refuse(text, character == '\t' ? "a tab" : "a line break");
        }
      }
    }
    copy(text.bytes(), text.offset(), text.length());
    return this;
  }

  public final Output append(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return write(bytes, 0, bytes.length);
  }

  public final Output append(char character) {
    return character < 0x80 && character != '\n'
        ? put(character)
        : append(String.valueOf(character));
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
    return holdsNumbers ? hold(number, digits) : spell(number, digits);
  }

  /** The number's 64 bits read as an unsigned number. */
  public final Output appendUnsigned(long number) {
    return number >= 0 ? append(number) : digits(number, 1);
  }

  /** As a CSV field: in quotes if it holds a comma, a quote or a line break. */
  public final Output appendCsv(Text text) {
    if (!needsQuotes(text)) {
      copy(text.bytes(), text.offset(), text.length());
      return this;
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
    if (heldCount >= ENOUGH_HELD || (heldCount > 0 && size > BUFFER_BYTES / 2)) {
      flush();
    }
    afterLine();
  }

  /** Bytes as they are. Line ends among them are not counted in {@link #lines}. */
  public final Output write(byte[] bytes, int offset, int length) {
    copy(bytes, offset, length);
    if (length > 0 && bytes[offset + length - 1] == '\n') {
      afterLine();
    }
    return this;
  }

  private void copy(byte[] bytes, int offset, int length) {
    if (length == 0) {
      // Nothing begins no line, so other threads may still write theirs.
      return;
    }
    beforeWriting();
    if (length > BUFFER_BYTES - size) {
      flush();
      if (length > BUFFER_BYTES) {
        deliver(bytes, offset, length);
        return;
      }
    }
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  private Output put(int character) {
    beforeWriting();
    if (size == BUFFER_BYTES) {
      flush();
    }
    buffer[size++] = (byte) character;
    return this;
  }

  private Output hold(long number, int digits) {
    beforeWriting();
    if (heldCount == MOST_HELD) {
      flush();
      return appendPadded(number, digits);
    }
    held[heldCount] = number;
    places[heldCount++] = size << DIGITS_BITS | digits;
    return this;
  }

  private void spellHeld(int count) {
    if (count > 0) {
      byte[] around = Arrays.copyOf(buffer, size);
      int done = 0;
      size = 0;
      for (int i = 0; i < count; i++) {
        int position = places[i] >>> DIGITS_BITS;
        copy(around, done, position - done);
        spell(held[i], places[i] & ((1 << DIGITS_BITS) - 1));
        done = position;
      }
      copy(around, done, around.length - done);
    }
  }

  private Output spell(long number, int digits) {
    if (number < 0) {
      put('-');
    }
    // The smallest long is its own negation, and is right when read as unsigned.
    return digits(number < 0 ? -number : number, digits);
  }

  /** Eight digits at a time, with no branch on how many of them there are. */
  private Output digits(long unsigned, int atLeast) {
    if (Long.compareUnsigned(unsigned, WORD_LIMIT) < 0 && atLeast <= Long.BYTES) {
      return word((int) unsigned, atLeast);
    }
    // Halving first keeps the division right for numbers with their top bit set.
    long upper = (unsigned >>> 1) / (WORD_LIMIT / 2);
    digits(upper, atLeast - Long.BYTES);
    return word((int) (unsigned - upper * WORD_LIMIT), Long.BYTES);
  }

  private Output word(int number, int atLeast) {
    beforeWriting();
    if (size > BUFFER_BYTES - Long.BYTES) {
      flush();
    }
    long digits = eightDigits(number);
    int count = Math.max(atLeast, Long.BYTES - Long.numberOfLeadingZeros(digits) / Byte.SIZE);
    WORDS.set(buffer, size, (digits | ZEROS) << (Long.SIZE - Byte.SIZE * count));
    size += count;
    return this;
  }

  private BadRecordException refuse(Text text, String character) {
    String shown = new String(text.bytes(), text.offset(), Math.min(text.length(), 1000), UTF_8);
    var refusal =
        new BadRecordException(
            BadRecordException.quote(shown)
                + " has "
                + character
                + ", which would split its record in the output. Write it with appendCsv, or"
                + " replace that character.");
    refused(refusal);
    return refusal;
  }

  /** Looks at eight bytes at a time for one that is no more than a carriage return. */
  private static boolean mayHaveControls(Text text) {
    byte[] bytes = text.bytes();
    int end = text.offset() + text.length();
    int at = text.offset();
    long found = 0;
    for (; at <= end - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      found |= (word - EACH_BYTE * ('\r' + 1)) & ~word;
    }
    for (; at < end; at++) {
      found |= (bytes[at] - ('\r' + 1)) & ~bytes[at];
    }
    return (found & (EACH_BYTE << 7)) != 0;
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

  /**
   * One digit to a byte. Each step halves every lane, dividing by multiplying. There is no table,
   * in which one flipped bit would spoil every later task.
   */
  private static long eightDigits(int number) {
    long fours = (long) (number / 10_000) << Integer.SIZE | (number % 10_000);
    long hundreds = ((fours * 10_486) >>> 20) & 0x7f_0000007fL;
    long twos = hundreds << Short.SIZE | (fours - 100 * hundreds);
    long tens = ((twos * 103) >>> 10) & 0x000f_000f_000f_000fL;
    return tens << Byte.SIZE | (twos - 10 * tens);
  }
}

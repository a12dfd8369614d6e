package org.deskfarm.engine.shuffle;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A string of bits, lowest first, that is either being written or being read. */
final class Bits {
  private final long[] words;
  private final ByteBuffer bytes;
  private int position;

  Bits(int capacityBits) {
    // Reads and writes touch the word after the one that they start in.
    words = new long[capacityBits / Long.SIZE + 2];
    bytes = ByteBuffer.allocate(words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** The bits needed to write a value as an unsigned number; none for zero. */
  static int length(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Where {@link #export} leaves the bits, and where {@link #load} finds them. */
  byte[] bytes() {
    return bytes.array();
  }

  /** Ends writing, and returns how many of {@link #bytes} hold the bits. */
  int export() {
    int length = Math.ceilDiv(position, Byte.SIZE);
    bytes.asLongBuffer().put(words, 0, Math.ceilDiv(length, Long.BYTES));
    words[0] = 0;
    position = 0;
    return length;
  }

  /** Starts reading the first {@code length} of {@link #bytes}. */
  void load(int length) {
    bytes.asLongBuffer().get(words, 0, Math.ceilDiv(length, Long.BYTES));
    position = 0;
  }

  /** Writes a value that fits in {@code width} bits. */
  void write(long value, int width) {
    int word = position >>> 6;
    words[word] |= value << position;
    words[word + 1] = (value >>> 1) >>> ~position;
    position += width;
  }

  long read(int width) {
    long value = peek(position) & mask(width);
    position += width;
    return value;
  }

  /** Writes values that each fit in {@code width} bits. */
  void writeAll(long[] values, int count, int width) {
    int at = position;
    long open = words[at >>> 6];
    for (int i = 0; i < count; i++) {
      open = put(open, at, values[i], width);
      at += width;
    }
    words[at >>> 6] = open;
    position = at;
  }

  void readAll(long[] values, int count, int width) {
    long mask = mask(width);
    for (int i = 0; i < count; i++) {
      values[i] = peek(position + i * width) & mask;
    }
    position += count * width;
  }

  /** Writes the bits below each value's highest one, which its length already implies. */
  void writeTails(long[] values, int count) {
    int at = position;
    long open = words[at >>> 6];
    for (int i = 0; i < count; i++) {
      int width = length(values[i] >>> 1);
      open = put(open, at, values[i] & ((1L << width) - 1), width);
      at += width;
    }
    words[at >>> 6] = open;
    position = at;
  }

  /** Replaces each length by the value that {@link #writeTails} wrote. */
  void readTails(long[] lengths, int count) {
    int at = position;
    for (int i = 0; i < count; i++) {
      int length = (int) lengths[i];
      int width = Math.max(length - 1, 0);
      long highest = (long) (length - width) << width;
      lengths[i] = highest | (peek(at) & ((1L << width) - 1));
      at += width;
    }
    position = at;
  }

  /**
   * Adds a value to the open word, and returns the word that is open afterwards. It has no branch,
   * because whether a word fills up can't be predicted.
   */
  private long put(long open, int at, long value, int width) {
    long word = open | (value << at);
    words[at >>> 6] = word;
    long keep = (((at & 63) + width) >>> 6) - 1L;
    return (word & keep) | ((value >>> 1) >>> ~at);
  }

  private long peek(int at) {
    return (words[at >>> 6] >>> at) | ((words[(at >>> 6) + 1] << 1) << ~at);
  }

  private static long mask(int width) {
    return width == 0 ? 0 : -1L >>> -width;
  }
}

package org.deskfarm.format.scan;

import static org.deskfarm.format.scan.Words.HIGH_BITS;
import static org.deskfarm.format.scan.Words.LOW_BITS;

import java.util.Arrays;

/**
 * Lists where the bytes that give text its structure are: line ends, and for CSV the quotes and
 * delimiters. No branch depends on a single byte, so field lengths cost no mispredictions.
 */
public final class Marker {
  /** Bytes are marked in groups of this many, so the last group needs zeros after the text. */
  public static final int GROUP = Long.SIZE;

  private static final int BLOCK = 4096;
  private static final int UNROLLED = 12;
  private static final long LINE_FEEDS = Words.repeat('\n');
  private static final long RETURNS = Words.repeat('\r');

  /** Multiplying by this moves the high bit of each byte into the top byte. */
  private static final long GATHER = 0x0002040810204081L;

  private final long delimiters;
  private final long quotes;

  private long[] bitsOfWords = {};

  /** One bit for each byte of a block. */
  private final byte[] bits = new byte[BLOCK / Byte.SIZE];

  private int[] marks = new int[2];

  private Marker(int delimiter, int quote) {
    delimiters = Words.repeat(delimiter);
    quotes = Words.repeat(quote);
  }

  public static Marker forLines() {
    return new Marker('\n', '\n');
  }

  public static Marker forRows(byte delimiter) {
    return new Marker(delimiter, '"');
  }

  public static Marker forUnquotedRows(byte delimiter) {
    return new Marker(delimiter, delimiter);
  }

  /** Returns {@code from - 1}, the marks in order, and {@code to}, in an array that is reused. */
  public int[] mark(byte[] bytes, int from, int to) {
    marks[0] = from - 1;
    int count = 1;
    for (int block = from; block < to; block += BLOCK) {
      int groups = Math.ceilDiv(Math.min(BLOCK, to - block), GROUP);
      int words = groups * (GROUP / Long.BYTES);
      // They grow as they are needed, since each small file has a marker of its own.
      if (marks.length - count <= groups * GROUP + UNROLLED) {
        marks = Arrays.copyOf(marks, 2 * (count + groups * GROUP + UNROLLED));
      }
      if (bitsOfWords.length < words) {
        bitsOfWords = new long[words];
      }
      classify(bytes, block, words);
      pack(words);
      count = list(block, groups, count);
    }
    marks[count] = to;
    return marks;
  }

  /** The JIT turns this loop and the next into vector code, but not the two as one. */
  private void classify(byte[] bytes, int from, int words) {
    for (int i = 0; i < words; i++) {
      long word = Words.at(bytes, from + i * Long.BYTES);
      long low = word & LOW_BITS;
      long differs =
          ((low ^ delimiters) + LOW_BITS)
              & ((low ^ quotes) + LOW_BITS)
              & ((low ^ LINE_FEEDS) + LOW_BITS)
              & ((low ^ RETURNS) + LOW_BITS);
      bitsOfWords[i] = ((~(differs | word) & HIGH_BITS) * GATHER) >>> 56;
    }
  }

  private void pack(int words) {
    for (int i = 0; i < words; i++) {
      bits[i] = (byte) bitsOfWords[i];
    }
  }

  /** Writes marks twelve at a time, needed or not: the next group overwrites the surplus. */
  private int list(int from, int groups, int first) {
    int[] marks = this.marks;
    int count = first;
    for (int group = 0; group < groups; group++) {
      long set = Words.at(bits, group * Long.BYTES);
      int base = from + group * GROUP;
      int next = count;
      count += Long.bitCount(set);
      for (int i = 0; i < UNROLLED; i++) {
        marks[next + i] = base + Long.numberOfTrailingZeros(set);
        set &= set - 1;
      }
      for (next += UNROLLED; set != 0; set &= set - 1) {
        marks[next++] = base + Long.numberOfTrailingZeros(set);
      }
    }
    return count;
  }
}

package org.deskfarm.engine.input.parquet;

import java.io.IOException;
import java.util.Arrays;
import org.deskfarm.format.scan.Words;

/** Reads Parquet's mix of repeated and bit-packed numbers, which has its nulls and its codes. */
final class HybridRuns {
  private final byte[] bytes;
  private final int end;
  private final int width;
  private long bit;
  private long left;
  private boolean packed;
  private int repeated;

  /** The array has a word to spare after the end. */
  HybridRuns(byte[] bytes, int from, int end, int width) throws IOException {
    if (width < 0 || width > Integer.SIZE) {
      throw new IOException("a page's codes have " + width + " bits");
    }
    this.bytes = bytes;
    this.end = end;
    this.width = width;
    bit = (long) Byte.SIZE * from;
  }

  /** Passes over the next so many, if they are a repeat of 1. */
  boolean skipOnes(int count) throws IOException {
    if (left == 0) {
      startRun();
    }
    boolean ones = !packed && repeated == 1 && left >= count;
    left -= ones ? count : 0;
    return ones;
  }

  void read(int[] into, int count) throws IOException {
    for (int at = 0; at < count; ) {
      if (left == 0) {
        startRun();
      }
      int to = at + (int) Math.min(left, count - at);
      if (packed) {
        unpack(into, at, to);
      } else {
        Arrays.fill(into, at, to, repeated);
      }
      left -= to - at;
      at = to;
    }
  }

  private void unpack(int[] into, int from, int to) throws IOException {
    long next = bit;
    bit += (long) width * (to - from);
    requireInside();
    long mask = (1L << width) - 1;
    int at = from;
    // A word has 57 bits or more after any bit.
    for (; width <= 14 && at + 4 <= to; at += 4, next += 4L * width) {
      long word = Words.at(bytes, (int) (next >>> 3)) >>> (next & 7);
      into[at] = (int) (word & mask);
      into[at + 1] = (int) ((word >>> width) & mask);
      into[at + 2] = (int) ((word >>> (2 * width)) & mask);
      into[at + 3] = (int) ((word >>> (3 * width)) & mask);
    }
    for (; at < to; at++, next += width) {
      into[at] = (int) ((Words.at(bytes, (int) (next >>> 3)) >>> (next & 7)) & mask);
    }
  }

  private void startRun() throws IOException {
    long header = 0;
    for (int shift = 0, next = -1; next < 0 && shift < Integer.SIZE; shift += 7) {
      next = (byte) take(1);
      header |= (next & 0x7fL) << shift;
    }
    packed = (header & 1) != 0;
    left = (header >>> 1) * (packed ? Byte.SIZE : 1);
    repeated = packed ? 0 : (int) take(Math.ceilDiv(width, Byte.SIZE));
    if (Integer.toUnsignedLong(repeated) >>> width != 0) {
      throw new IOException("a page has a code of more than " + width + " bits");
    }
  }

  private long take(int length) throws IOException {
    int at = (int) (bit >>> 3);
    bit += (long) Byte.SIZE * length;
    requireInside();
    return Words.first(Words.at(bytes, at), length);
  }

  private void requireInside() throws IOException {
    if (bit > (long) Byte.SIZE * end) {
      throw new IOException("a page ends before its values do");
    }
  }
}

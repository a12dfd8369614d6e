package org.deskfarm.engine.output.parquet;

import java.util.Arrays;
import org.deskfarm.format.scan.Words;

/** Bytes that grow at their end. Numbers are little-endian. */
final class PageBytes {
  private byte[] bytes = new byte[32];
  private int size;

  int size() {
    return size;
  }

  /** It holds until more is added. */
  byte[] array() {
    return bytes;
  }

  byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  void truncate(int length) {
    size = length;
  }

  /** The lowest so many bytes of the value. */
  void add(long value, int width) {
    makeRoom(Long.BYTES);
    Words.put(bytes, size, value);
    size += width;
  }

  void add(byte[] source) {
    add(source, 0, source.length);
  }

  void add(byte[] source, int from, int length) {
    makeRoom(length);
    System.arraycopy(source, from, bytes, size, length);
    size += length;
  }

  void addVarint(long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      add(rest | 0x80, 1);
    }
    add(rest, 1);
  }

  /** So many bits of each value, lowest first, padded to a multiple of eight values. */
  void addPacked(int[] values, int count, int bits) {
    long pending = 0;
    int filled = 0;
    for (int at = 0; at < Math.ceilDiv(count, Byte.SIZE) * Byte.SIZE; at++) {
      pending |= (long) (at < count ? values[at] : 0) << filled;
      filled += bits;
      if (filled >= Integer.SIZE) {
        add(pending, Integer.BYTES);
        pending >>>= Integer.SIZE;
        filled -= Integer.SIZE;
      }
    }
    add(pending, filled / Byte.SIZE);
  }

  /** One run of Parquet's hybrid of repeats and packed bits. */
  void addRun(int[] values, int count, int bits) {
    if (count > 0 && Arrays.equals(values, 0, count - 1, values, 1, count)) {
      addVarint((long) count << 1);
      add(values[0], Math.ceilDiv(bits, Byte.SIZE));
    } else if (count > 0) {
      addVarint(((long) Math.ceilDiv(count, Byte.SIZE) << 1) | 1);
      addPacked(values, count, bits);
    }
  }

  /** There is always a word to spare. */
  private void makeRoom(int more) {
    if (size + more + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, size + size / 2 + more + Long.BYTES);
    }
  }
}

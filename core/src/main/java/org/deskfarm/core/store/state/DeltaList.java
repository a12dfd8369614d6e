package org.deskfarm.core.store.state;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * Numbers in the order in which they came, each in as few bytes as its distance from the last
 * needs.
 */
public final class DeltaList {
  private static final int MOST_BYTES = 5;

  private byte[] bytes;
  private int length;
  private int size;
  private int last;

  /** With room for so many that are thousands apart. */
  public DeltaList(int expected) {
    bytes = new byte[2 * expected + expected / 8];
  }

  public int size() {
    return size;
  }

  public void add(int value) {
    if (length + MOST_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, length + length / 4 + 4 * MOST_BYTES);
    }
    int step = value - last;
    int rest = step << 1 ^ step >> 31;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      bytes[length++] = (byte) (rest | 0x80);
    }
    bytes[length++] = (byte) rest;
    last = value;
    size++;
  }

  public int[] toArray() {
    int[] values = new int[size];
    var in = CodedInputStream.newInstance(bytes, 0, length);
    try {
      for (int i = 0, value = 0; i < size; i++) {
        value += in.readSInt32();
        values[i] = value;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return values;
  }
}

package org.deskfarm.engine.shuffle;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Sorted rows, seen through their groups' keys as strings of bytes that sort as the groups do.
 * Boundaries are such strings, so none can fall inside a group, and the coordinator can compare
 * them without knowing the job's fields.
 */
final class GroupKeys {
  /** Groups that agree in this many bytes are never parted. */
  static final int MAX_BYTES = 100;

  private final int groupFields;
  private final Rows rows;
  private final int[] order;
  private final int count;

  /** Of the first {@code count} rows of {@code order}. */
  GroupKeys(Layout layout, Rows rows, int[] order, int count) {
    groupFields = layout.groupFields();
    this.rows = rows;
    this.order = order;
    this.count = count;
  }

  /** How many rows lie below a boundary. */
  int below(ByteString boundary) {
    return firstNotBelow(boundary.toByteArray());
  }

  /** The position of the first row that a boundary can part from this one, or the count. */
  int nextGroup(int position) {
    byte[] key = key(position);
    return firstNotBelow(Arrays.copyOf(key, key.length + 1));
  }

  /** The shortest boundary just before a position that {@link #nextGroup} gave. */
  ByteString boundaryBefore(int position) {
    byte[] key = key(position);
    return ByteString.copyFrom(key, 0, Arrays.mismatch(key(position - 1), key) + 1);
  }

  private int firstNotBelow(byte[] boundary) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(key(middle), boundary) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private byte[] key(int position) {
    ByteBuffer key = ByteBuffer.allocate(MAX_BYTES + Long.BYTES);
    for (int field = 0; field < groupFields && key.position() < MAX_BYTES; field++) {
      long cell = rows.cell(order[position], field);
      if (rows.isText[field]) {
        putText(key, cell);
      } else {
        key.putLong(cell ^ Long.MIN_VALUE);
      }
    }
    return Arrays.copyOf(key.array(), Math.min(key.position(), MAX_BYTES));
  }

  /** Two zeros end a text, and a zero inside it is followed by 255, so a prefix sorts first. */
  private void putText(ByteBuffer key, long cell) {
    for (int i = 0; i < Rows.length(cell) && key.position() < MAX_BYTES; i++) {
      byte next = rows.text[Rows.offset(cell) + i];
      key.put(next);
      if (next == 0) {
        key.put((byte) 0xff);
      }
    }
    key.putShort((short) 0);
  }
}

package org.deskfarm.engine.shuffle;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A row's group key, as a string of bytes that sorts as the groups do. Boundaries are such strings,
 * so none can fall inside a group, and the coordinator can compare them without knowing the job's
 * fields. One object serves row after row.
 */
@SuppressWarnings("ByteBufferBackingArray") // It is no slice.
final class GroupKey {
  /** Groups that agree in this many bytes are never parted. */
  static final int MAX_BYTES = 100;

  private final int groupFields;
  private final ByteBuffer key = ByteBuffer.allocate(MAX_BYTES + Long.BYTES);

  GroupKey(RecordLayout layout) {
    groupFields = layout.groupFields();
  }

  GroupKey of(Rows rows, int row) {
    key.clear();
    for (int field = 0; field < groupFields && key.position() < MAX_BYTES; field++) {
      long cell = rows.cell(row, field);
      if (rows.isText[field]) {
        putText(rows.text, cell);
      } else {
        key.putLong(cell ^ Long.MIN_VALUE);
      }
    }
    return this;
  }

  boolean isBelow(byte[] boundary) {
    return Arrays.compareUnsigned(key.array(), 0, length(), boundary, 0, boundary.length) < 0;
  }

  ByteString bytes() {
    return ByteString.copyFrom(key.array(), 0, length());
  }

  private int length() {
    return Math.min(key.position(), MAX_BYTES);
  }

  /** Two zeros end a text, and a zero inside it is followed by 255, so a prefix sorts first. */
  private void putText(byte[] text, long cell) {
    for (int i = 0; i < Rows.length(cell) && key.position() < MAX_BYTES; i++) {
      byte next = text[Rows.offset(cell) + i];
      key.put(next);
      if (next == 0) {
        key.put((byte) 0xff);
      }
    }
    key.putShort((short) 0);
  }
}

package org.deskfarm.engine.shuffle;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.deskfarm.format.wire.Boundary;

/**
 * A row's group key, as a string of bytes that sorts as the groups do. Boundaries are such strings,
 * so the coordinator can compare them without knowing the job's fields. Where groups are divided,
 * the first sort field follows. One object serves row after row.
 */
@SuppressWarnings("ByteBufferBackingArray") // It is no slice.
final class GroupKey {
  /** Groups that agree in this many bytes are never parted. */
  static final int MAX_BYTES = 100;

  private final int groupFields;
  private final int fields;
  private int groupBytes;
  private final ByteBuffer key = ByteBuffer.allocate(MAX_BYTES + Long.BYTES);

  GroupKey(RecordLayout layout, boolean divided) {
    groupFields = layout.groupFields();
    fields = divided ? Math.min(groupFields + 1, layout.keyFields()) : groupFields;
  }

  GroupKey of(Rows rows, int row) {
    key.clear();
    for (int field = 0; field < fields && key.position() < MAX_BYTES; field++) {
      groupBytes = field == groupFields ? key.position() : -1;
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

  /** Whether every row has the same one. */
  boolean isAlwaysEmpty() {
    return fields == 0;
  }

  Boundary.Builder place(int partition) {
    var place = Boundary.newBuilder().setPartition(partition).setKey(bytes());
    return groupBytes < 0 || isAlwaysEmpty() ? place : place.setGroupBytes(groupBytes);
  }

  /** By field, the least row that is not below each boundary. Empty if a field is text. */
  long[][] asNumbers(RecordLayout layout, byte[][] boundaries) {
    int length = fields * Long.BYTES;
    if (length > MAX_BYTES
        || layout.types().subList(0, fields).contains(RecordLayout.Type.TEXT)
        || Arrays.stream(boundaries).anyMatch(boundary -> boundary.length > length)) {
      return new long[0][];
    }
    long[][] cells = new long[fields][boundaries.length];
    for (int i = 0; i < boundaries.length; i++) {
      ByteBuffer padded = ByteBuffer.wrap(Arrays.copyOf(boundaries[i], length));
      for (long[] field : cells) {
        field[i] = padded.getLong() ^ Long.MIN_VALUE;
      }
    }
    return cells;
  }

  /** Sets row 0 to the fields of a group's whole key. */
  static void decode(ByteString group, Rows into) {
    ByteBuffer bytes = group.asReadOnlyByteBuffer();
    for (int field = 0; bytes.hasRemaining(); field++) {
      if (!into.isText[field]) {
        into.setNumber(0, field, bytes.getLong() ^ Long.MIN_VALUE);
        continue;
      }
      byte[] text = new byte[bytes.remaining()];
      int length = 0;
      for (byte next = bytes.get(); next != 0 || bytes.get() != 0; next = bytes.get()) {
        text[length++] = next;
      }
      into.setText(0, field, text, 0, length);
    }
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

package org.deskfarm.engine.shuffle;

import com.google.protobuf.ByteString;

/** The key of a group that several ranges share. */
public final class SplitGroup {
  public final ByteString bytes;
  private final Rows key;
  private final int fields;

  public SplitGroup(RecordLayout layout, ByteString bytes) {
    this.bytes = bytes;
    fields = layout.groupFields();
    key = new Rows(layout);
    GroupKey.decode(bytes, key);
  }

  /** Whether row 0 is of this group. */
  public boolean has(Rows other) {
    return key.compare(0, other, 0, 0, fields) == 0;
  }

  /** Into row 0. */
  public void copyKey(Rows into) {
    into.copyOf(key, 0, fields);
  }
}

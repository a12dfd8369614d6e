package org.deskfarm.engine.input.bytes;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import org.deskfarm.format.BulkInputStream;

/** Text without the tab that Streaming, like Hadoop, writes after a line that has no value. */
public final class TrailingTabs extends BulkInputStream {
  private final PushbackInputStream text;

  public TrailingTabs(InputStream text) {
    this.text = new PushbackInputStream(text);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = text.read(into, offset, length);
    int kept = offset;
    for (int at = offset, end = offset + count; at < end; at++) {
      if (into[at] != '\t' || (at + 1 < end ? into[at + 1] : peek()) != '\n') {
        into[kept++] = into[at];
      }
    }
    return count <= 0 ? count : kept > offset ? kept - offset : read(into, offset, length);
  }

  private int peek() throws IOException {
    int next = text.read();
    if (next >= 0) {
      text.unread(next);
    }
    return next;
  }
}

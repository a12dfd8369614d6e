package org.deskfarm.format.object;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.Predicate;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableSource;

/** A section as a plain stream, for readers that don't care where its frames end. */
public final class SectionStream extends InputStream implements TableSource {
  private final SectionReader reader;
  private byte[] frame = new byte[0];
  private int position;
  private int limit;

  SectionStream(SectionReader reader) {
    this.reader = reader;
  }

  @Override
  public int read() throws IOException {
    return position < limit || fill() ? frame[position++] & 0xff : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, into.length);
    if (length == 0) {
      return 0;
    }
    if (position == limit) {
      if (reader.nextLength() <= length) {
        return reader.read(into, offset);
      }
      fill();
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(frame, position, into, offset, count);
    position += count;
    return count;
  }

  @Override
  public boolean readTable(Table into, Predicate<Table> wanted) throws IOException {
    return position == limit && reader.readTable(into, wanted);
  }

  private boolean fill() throws IOException {
    int length = reader.nextLength();
    if (length < 0) {
      return false;
    }
    if (frame.length < length) {
      frame = new byte[length];
    }
    limit = reader.read(frame, 0);
    position = 0;
    return true;
  }
}

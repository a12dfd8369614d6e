package org.deskfarm.format.table;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A stored table whose {@link Table#parts parts} are fetched only when they are needed. */
public interface TableParts {
  int count();

  /** On the heap, with {@code ColumnCodec.SLACK} readable bytes after it. */
  ByteBuffer get(int part) throws IOException;

  /** Whether a part that has been given is still as it was fetched. */
  boolean isIntact(int part);
}

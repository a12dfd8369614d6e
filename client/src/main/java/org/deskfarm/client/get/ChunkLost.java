package org.deskfarm.client.get;

import java.io.IOException;

/** A stored file can't be read, and not because PCs are absent or the file has been removed. */
public final class ChunkLost extends IOException {
  public ChunkLost(String message) {
    super(message);
  }
}

package org.deskfarm.transfer;

import org.deskfarm.format.wire.Chunk;

/** Some consecutive sections of an object. */
public record ObjectSlice(long object, int first, int count) {
  public ObjectSlice {
    if (first < 0 || count < 1) {
      throw new IllegalArgumentException(count + " sections from " + first);
    }
  }

  /** Both sections of a file's chunk: the file's first rows, then the chunk's own bytes. */
  public static ObjectSlice ofChunk(long object) {
    return new ObjectSlice(object, 0, 2);
  }

  public static ObjectSlice of(Chunk chunk) {
    long object = chunk.getObject().getId();
    return chunk.getOnlySection() == 0
        ? ofChunk(object)
        : ofSection(object, chunk.getOnlySection());
  }

  public static ObjectSlice ofSection(long object, int section) {
    return new ObjectSlice(object, section, 1);
  }
}

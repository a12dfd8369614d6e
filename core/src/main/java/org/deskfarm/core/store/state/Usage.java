package org.deskfarm.core.store.state;

import java.util.List;
import org.deskfarm.format.wire.Chunk;

/**
 * How much room something takes.
 *
 * @param size as {@code ls} counts it
 * @param packed one copy of it as it is stored
 */
public record Usage(long size, long packed) {
  public static final Usage NONE = new Usage(0, 0);

  /** Small files share an object, and a run has no length but its object's. */
  public static Usage of(Chunk chunk) {
    long object = chunk.getObject().getSize();
    long size = chunk.getLength() == 0 ? object : chunk.getLength();
    return new Usage(size, Math.min(size, object));
  }

  public static Usage of(List<Chunk> chunks) {
    return chunks.stream().map(Usage::of).reduce(NONE, Usage::plus);
  }

  public Usage plus(Usage more) {
    return new Usage(size + more.size, packed + more.packed);
  }

  public Usage minus(Usage less) {
    return new Usage(size - less.size, packed - less.packed);
  }
}

package org.deskfarm.core.store.tags;

import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import org.deskfarm.core.store.state.Catalogue;

/**
 * Lets a model begin with a history that is tagged already, which the sweep takes an hour to do.
 */
public final class TagDigests {
  private TagDigests() {}

  /** Tells of each object, and the digest of the tag that each of its holders should have. */
  public static void forEach(Catalogue catalogue, LongLongBiConsumer action) {
    TagWalk.ofAll(catalogue)
        .step(Integer.MAX_VALUE, made -> action.accept(made.object(), made.digest()));
  }
}

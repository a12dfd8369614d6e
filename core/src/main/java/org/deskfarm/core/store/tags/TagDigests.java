package org.deskfarm.core.store.tags;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.deskfarm.core.store.state.Catalogue;

/**
 * Lets a model begin with a history that is tagged already, which the sweep takes an hour to do.
 */
public final class TagDigests {
  private TagDigests() {}

  /** By object, the digest of the tag that each of its holders should have. */
  public static Long2LongMap of(Catalogue catalogue) {
    var digests = new Long2LongOpenHashMap();
    TagWalk.ofAll(catalogue)
        .step(Integer.MAX_VALUE, made -> digests.put(made.object(), made.digest()));
    return digests;
  }
}

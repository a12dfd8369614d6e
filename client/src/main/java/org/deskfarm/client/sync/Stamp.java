package org.deskfarm.client.sync;

import org.deskfarm.client.put.SourceFile;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.StampedFile;
import org.jspecify.annotations.Nullable;

/**
 * What a sync notes on a file that it stores. It is folded into the digest of the source's version,
 * so it can be read only while the source has that version. A bare digest notes nothing.
 *
 * @param stray it was found in one of the {@link BareFolders}
 * @param asGiven that sync gave it all its options
 * @param depth how far it lay below the top of that sync, or 0
 */
record Stamp(boolean stray, boolean asGiven, int depth) {
  private static final int MOST_DEPTH = 63;

  Stamp {
    depth = depth > MOST_DEPTH ? 0 : depth;
  }

  static int depthOf(String name) {
    return Paths.names(name).size();
  }

  /** Null unless the source's file is still the one that was stamped. */
  static @Nullable Stamp on(@Nullable StampedFile stored, SourceFile.Rereadable file) {
    if (stored == null) {
      return null;
    }
    long notes = stored.getStamp() ^ Digests.of(file.version());
    return notes >>> 2 <= MOST_DEPTH
        ? new Stamp((notes & 1) != 0, (notes & 2) != 0, (int) (notes >>> 2))
        : null;
  }

  /** Whether that sync took in all of this folder above the file, as far as is known. */
  boolean judged(String folder, String file) {
    return depth == 0 || depth >= depthOf(file) - depthOf(folder);
  }

  /** For {@code StampedFile.stamp}. */
  long of(SourceFile.Rereadable file) {
    return Digests.of(file.version()) ^ (4L * depth + (asGiven ? 2 : 0) + (stray ? 1 : 0));
  }
}

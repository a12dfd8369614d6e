package org.deskfarm.client.sync;

import java.io.IOException;
import java.util.List;
import org.deskfarm.client.put.SourceFile;

/** Where a sync's files come from. */
public interface SyncSource {
  /** Throws if the source as a whole can't be listed. */
  SourceListing list() throws IOException;

  /** Those of its files that a program is known to have open for writing. */
  default List<SourceFile.Rereadable> beingWritten(List<SourceFile.Rereadable> files)
      throws IOException {
    return List.of();
  }
}

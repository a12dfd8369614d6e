package org.deskfarm.client.sync;

import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import org.deskfarm.client.put.SourceFile;

/** Where a sync's files come from. */
public interface SyncSource {
  /**
   * Every file. Throws if the source as a whole can't be listed.
   *
   * @param faults is given the name of each file or folder that is there, but can't be stored
   */
  List<SourceFile.Rereadable> list(BiConsumer<String, IOException> faults) throws IOException;

  /** Those of its files that a program is known to have open for writing. */
  default List<SourceFile.Rereadable> beingWritten(List<SourceFile.Rereadable> files)
      throws IOException {
    return List.of();
  }
}

package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Files that go for good, in each of the forms in which a job may know them.
 *
 * @param starts see {@link PackedManifest#start}
 * @param oldestMillis when the first of them was made
 */
public record GoneFiles(LongSet starts, FileMarks marks, long oldestMillis) {
  static GoneFiles of(List<Inode> trees) {
    List<Inode> files =
        trees.stream()
            .flatMap(Inode::files)
            .filter(file -> !file.isKeptState() && file.packed().chunkCount() > 0)
            .toList();
    return new GoneFiles(
        LongOpenHashSet.toSet(files.stream().mapToLong(file -> file.packed().start())),
        FileMarks.ofPurged(files),
        files.stream().mapToLong(file -> file.createdMillis).min().orElse(0));
  }
}

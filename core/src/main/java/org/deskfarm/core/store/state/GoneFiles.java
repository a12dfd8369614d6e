package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Files that go for good, in each of the forms in which a job may know them.
 *
 * @param starts see {@link PackedManifest#start}
 * @param oldestMillis when the first of them was made, or 0 if one is from before release 0.4.0
 */
public record GoneFiles(List<Inode> files, LongSet starts, FileMarks marks, long oldestMillis) {
  static GoneFiles of(List<Inode> trees) {
    List<Inode> files =
        trees.stream()
            .flatMap(Inode::files)
            .filter(file -> !file.isKeptState() && file.packed().chunkCount() > 0)
            .toList();
    return new GoneFiles(
        files,
        LongOpenHashSet.toSet(files.stream().mapToLong(file -> file.packed().start())),
        FileMarks.ofPurged(files),
        files.stream()
            .mapToLong(file -> file.preparation == 0 ? 0 : file.createdMillis)
            .min()
            .orElse(0));
  }

  public GoneFiles withoutThoseInSnapshots() {
    List<Inode> rest = files.stream().filter(file -> !file.isInSnapshot()).toList();
    return rest.size() == files.size() ? this : of(rest);
  }
}

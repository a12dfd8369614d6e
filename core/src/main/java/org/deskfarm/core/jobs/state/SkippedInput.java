package org.deskfarm.core.jobs.state;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.wire.SkippedChunks;

/** Steps through a stage's input files, and gives the chunks of each that its query skips. */
public final class SkippedInput {
  private final FileList files;
  private final int[] fragmentStarts;
  private final List<SkippedChunks> listed;
  private BitSet ofFragment = new BitSet();
  private int file;
  private int chunk;

  SkippedInput(FileList files, int[] fragmentStarts, List<SkippedChunks> listed) {
    this.files = files;
    this.fragmentStarts = fragmentStarts;
    this.listed = listed;
  }

  /** Whether a client has counted the chunks of just these files, in this order. */
  public static boolean fits(SkippedChunks skipped, FileList files) {
    LongStream starts =
        IntStream.range(0, files.count())
            .mapToObj(files::manifest)
            .filter(each -> each.chunkCount() > 0)
            .mapToLong(PackedManifest::start);
    return skipped.getRunsCount() == 0
        || (skipped.getRunsList().stream().allMatch(run -> run >= 0)
            && skipped.getRunsList().stream().mapToLong(run -> run).sum() <= files.chunks()
            && skipped.getFiles() == ChunkRuns.hash(starts));
  }

  BitSet next() {
    if (listed.isEmpty()) {
      return ofFragment;
    }
    int fragment = JobInput.runOf(file, fragmentStarts);
    if (file == fragmentStarts[fragment]) {
      ofFragment = ChunkRuns.unpack(listed.get(fragment));
      chunk = 0;
    }
    int first = chunk;
    chunk += files.manifest(file++).chunkCount();
    return ofFragment.get(first, chunk);
  }
}

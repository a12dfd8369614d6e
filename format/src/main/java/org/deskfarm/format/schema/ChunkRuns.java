package org.deskfarm.format.schema;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.SkippedChunks;

/** Reads and writes {@link SkippedChunks}. */
public final class ChunkRuns {
  /** They go in the log. Beyond this, the shortest runs are read after all. */
  private static final int MOST_RUNS = 8_000;

  private ChunkRuns() {}

  /** Those of the chunks that a {@link SkippedChunks} has room for. */
  public static BitSet limited(BitSet skipped) {
    var kept = (BitSet) skipped.clone();
    for (int shortest = 2; runs(kept).size() > MOST_RUNS; shortest += Math.max(1, shortest / 4)) {
      for (int from = kept.nextSetBit(0), to; from >= 0; from = kept.nextSetBit(to)) {
        to = kept.nextClearBit(from);
        kept.set(from, to, to - from >= shortest);
      }
    }
    return kept;
  }

  public static List<Integer> runs(BitSet skipped) {
    List<Integer> runs = new ArrayList<>();
    for (int at = 0, from; (from = skipped.nextSetBit(at)) >= 0; ) {
      runs.add(from - at);
      at = skipped.nextClearBit(from);
      runs.add(at - from);
    }
    return runs;
  }

  public static BitSet unpack(SkippedChunks listed) {
    return unpack(listed.getRunsList());
  }

  public static BitSet unpack(List<Integer> runs) {
    var skipped = new BitSet();
    for (int run = 0, at = 0; run < runs.size(); at += runs.get(run++)) {
      skipped.set(at, at + runs.get(run), run % 2 == 1);
    }
    return skipped;
  }

  /** For {@code SkippedChunks.files}, from where each file starts. */
  public static long hash(LongStream starts) {
    return starts.reduce(0, (hash, start) -> ObjectIds.hash(hash + start));
  }
}

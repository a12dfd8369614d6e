package org.deskfarm.core.jobs.state;

import com.google.protobuf.ByteString;
import java.util.List;
import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.object.ChunkKeys;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.SlicedRows;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TablePart;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for a chunk of a clustered table, the slices of a stage's sliced sources that may match
 * it.
 */
final class MatchingSlices {
  private final SubmitJob stage;

  MatchingSlices(SubmitJob stage) {
    this.stage = stage;
  }

  boolean isEmpty() {
    return stage.getSlicedCount() == 0;
  }

  /** The key of the file that has this object, if it is a slice. */
  @Nullable ByteString fileKey(long object) {
    return stage.getSlicedList().stream()
            .flatMap(rows -> rows.getChunksList().stream())
            .anyMatch(chunk -> chunk.getObject().getId() == object)
        ? stage.getKey()
        : null;
  }

  /** Adds them to the split of a part's chunk, or of all its chunks. */
  void addTo(Split.Builder split, int fragment, int chunk) {
    TablePart part = split.getPart();
    List<SqlSource> sources =
        stage.getProgram().getStage().getSql().getMaps(fragment).getSourcesList();
    for (SlicedRows all : stage.getSlicedList()) {
      if (sources.stream()
          .anyMatch(each -> each.getSliced() && each.getStage() == all.getStage())) {
        // A plan is a client's word, so the table may not be clustered after all.
        boolean known = chunk < part.getFirstHashesCount() && !split.getWholeFile();
        int from = known ? Math.max(0, startsBelow(all, part.getFirstHashes(chunk)) - 1) : 0;
        int to =
            known
                ? startsBelow(all, ClusterHashes.greatestIn(part, chunk) + 1)
                : all.getChunksCount();
        var slices =
            Manifest.newBuilder()
                .setKey(stage.getKey())
                .addAllChunks(all.getChunksList().subList(from, Math.max(from, to)));
        split
            .addMatchingBuilder()
            .setStage(all.getStage())
            .addAllChunks(ChunkKeys.handOut(slices).getChunksList());
      }
    }
  }

  /** How many slices start with a lower hash. The last of those may run on to this one. */
  private static int startsBelow(SlicedRows all, long hash) {
    int low = 0;
    for (int high = all.getFirstHashesCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (all.getFirstHashes(middle) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

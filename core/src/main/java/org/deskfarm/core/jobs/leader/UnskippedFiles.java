package org.deskfarm.core.jobs.leader;

import java.util.BitSet;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.wire.SkippedChunks;
import org.deskfarm.format.wire.SubmitJob;

/**
 * The files of a table in which a query reads any chunk. Only those are logged and pinned, so one
 * day of ten years costs the seats no more than that day.
 *
 * @param skipped counts through just these files
 */
record UnskippedFiles(FileList files, SkippedChunks skipped) {
  /** Of the query's table at this place, whose files its list of skipped chunks must fit. */
  static UnskippedFiles of(SubmitJob query, int place, FileList all) {
    FileList read = all.asReadBy(query.getProgram());
    BitSet listed = ChunkRuns.unpack(query.getSkipped(place));
    var kept = new BitSet();
    var skipped = new BitSet();
    long bytes = query.getProgram().getQuery().getTables(place).getSkippedBytes();
    for (int file = 0, first = 0, keptChunks = 0; file < all.count(); file++) {
      int chunks = read.manifest(file).chunkCount();
      BitSet own = listed.get(first, first + chunks);
      first += chunks;
      if (chunks > 0 && own.cardinality() == chunks) {
        bytes -= read.manifest(file).size();
        continue;
      }
      for (int from = own.nextSetBit(0), to; from >= 0; from = own.nextSetBit(to)) {
        to = own.nextClearBit(from);
        skipped.set(keptChunks + from, keptChunks + to);
      }
      kept.set(file);
      keptChunks += chunks;
    }
    return new UnskippedFiles(
        all.only(kept::get),
        SkippedChunks.newBuilder().addAllRuns(ChunkRuns.runs(skipped)).setBytes(bytes).build());
  }
}

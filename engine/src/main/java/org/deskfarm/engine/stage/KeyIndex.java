package org.deskfarm.engine.stage;

import java.util.Arrays;
import java.util.List;
import org.deskfarm.engine.output.PartWriter;
import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.schema.BloomFilters;
import org.deskfarm.format.schema.IndexSections;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ChunkIndex;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.sql.block.BlockCsv;
import org.deskfarm.sql.block.RowBlock;

/** Notes which keys each chunk of a clustered part has, so that a look-up reads only those. */
final class KeyIndex implements PartWriter.Indexer {
  private final TablePart.Builder part = TablePart.newBuilder();

  // For each run of rows with one hash that isn't wholly in a sealed chunk: that, and where its
  // last row starts.
  private long[] hashes = new long[RowBlock.MOST_ROWS];
  private long[] firstStarts = new long[RowBlock.MOST_ROWS];
  private long[] lastStarts = new long[RowBlock.MOST_ROWS];
  private int runs;
  private long bytes;

  /** Takes the key's place among the columns. */
  KeyIndex(int key) {
    part.setKey(key).setLeastHash(ClusterHashes.COUNT);
  }

  /** Takes rows that have been spelled, before they are written. */
  void add(long[] ofRows, int rows, BlockCsv spelled) {
    for (int row = 0; row < rows; row++) {
      long hash = ofRows[row];
      long start = bytes + (row == 0 ? 0 : spelled.endOf(row - 1));
      if (hash < part.getGreatestHash()) {
        throw new IllegalStateException("a part's rows are not in the order of their hashes");
      } else if (runs == 0 || hashes[runs - 1] != hash) {
        if (runs == hashes.length) {
          hashes = Arrays.copyOf(hashes, 2 * runs);
          firstStarts = Arrays.copyOf(firstStarts, 2 * runs);
          lastStarts = Arrays.copyOf(lastStarts, 2 * runs);
        }
        hashes[runs] = hash;
        firstStarts[runs++] = start;
        part.setLeastHash(Math.min(part.getLeastHash(), hash)).setGreatestHash(hash);
      }
      lastStarts[runs - 1] = start;
    }
    bytes += spelled.endOf(rows - 1);
  }

  @Override
  public IndexSections of(Chunk sealed) {
    long end = sealed.getOffset() + sealed.getLength();
    part.addFirstHashes(runs == 0 ? part.getGreatestHash() : hashes[0]);
    int begun = 0;
    while (begun < runs && firstStarts[begun] < end) {
      begun++;
    }
    byte[] filter =
        BloomFilters.of(Arrays.stream(hashes, 0, begun).map(ClusterHashes::inFilter).toArray());
    int ended = begun > 0 && lastStarts[begun - 1] >= end ? begun - 1 : begun;
    runs -= ended;
    for (long[] column : List.of(hashes, firstStarts, lastStarts)) {
      System.arraycopy(column, ended, column, 0, runs);
    }
    var index =
        ChunkIndex.newBuilder().setVersion(IndexSections.VERSION).addFiltered(part.getKey());
    index
        .addZonesBuilder()
        .addObjects(sealed.getObject().getId())
        .setPartBytes(filter.length / BloomFilters.PARTS);
    return new IndexSections(index.build(), List.of(filter));
  }

  /** Once the part is finished. */
  TablePart part() {
    return part.build();
  }
}

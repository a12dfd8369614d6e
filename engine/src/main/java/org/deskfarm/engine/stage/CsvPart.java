package org.deskfarm.engine.stage;

import java.io.IOException;
import org.deskfarm.engine.output.PartWriter;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.sql.block.BlockCsv;
import org.deskfarm.sql.block.RowBlock;

/** A task's part of an answer that is published. */
final class CsvPart implements BlockSink {
  private final PartWriter part;
  private final BlockCsv csv = new BlockCsv();

  CsvPart(Workload workload) {
    part = new PartWriter(workload);
  }

  /** Before any rows, which must then all come with their hashes. */
  void indexWith(KeyIndex keys) {
    part.indexWith(keys);
  }

  @Override
  public void add(int map, RowBlock block) throws IOException {
    csv.write(block, part);
  }

  void add(RowBlock block, long[] hashes, KeyIndex keys) throws IOException {
    csv.spell(block);
    keys.add(hashes, block.rows(), csv);
    csv.writeTo(part);
  }

  @Override
  public TaskOutput.Builder finish() throws IOException {
    return TaskOutput.newBuilder()
        .addAllChunks(part.finish())
        .setLinesDigest(part.linesDigest())
        .setWholeLines(part.wholeLines());
  }
}

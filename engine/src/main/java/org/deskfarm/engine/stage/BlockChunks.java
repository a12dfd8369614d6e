package org.deskfarm.engine.stage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.sql.block.BlockCodec;
import org.deskfarm.sql.block.RowBlock;

/** A task's part of an intermediate, or of an answer that is printed: chunks of whole blocks. */
final class BlockChunks implements BlockSink {
  /** About as many rows as a chunk of text has. */
  private static final int CHUNK_BYTES = 4 << 20;

  private final Workload workload;
  private final BlockCodec codec = new BlockCodec();
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final TaskOutput.Builder output = TaskOutput.newBuilder();

  /** See {@code SqlProgram.slice_bytes}. */
  private final int sliceBytes;

  private long unsealedBytes;

  BlockChunks(Workload workload) {
    this.workload = workload;
    sliceBytes = workload.getTask().getProgram().getStage().getSql().getSliceBytes();
  }

  @Override
  public void add(int map, RowBlock block) throws IOException {
    RowBlock stored = block;
    if (sliceBytes > 0) {
      stored = new RowBlock(block.columns().subList(0, block.columns().size() - 1));
      if (body.size() == 0) {
        output.addFirstHashes(block.columns().getLast().low[0]);
      }
    }
    codec.write(stored, body);
    output.setUnpackedBytes(output.getUnpackedBytes() + stored.unpackedBytes());
    unsealedBytes += stored.unpackedBytes();
    if (sliceBytes > 0 ? unsealedBytes >= sliceBytes : body.size() >= CHUNK_BYTES) {
      seal();
    }
  }

  @Override
  public TaskOutput.Builder finish() throws IOException {
    if (body.size() > 0) {
      seal();
    }
    return output;
  }

  private void seal() throws IOException {
    long id = BlockSink.nextId(workload, output.getChunksCount());
    byte[] bytes = body.toByteArray();
    body.reset();
    unsealedBytes = 0;
    try (var file = FileChannel.open(BlockSink.fileOf(workload, id), CREATE_NEW, WRITE)) {
      var object =
          new ObjectWriter(id, workload.getTask().getKey().toByteArray(), file)
              .compress(codec.wroteProse());
      object.endSection();
      object.write(bytes, 0, bytes.length);
      object.endSection();
      output
          .addChunksBuilder()
          .setObject(object.finish())
          .setLength(bytes.length)
          .setChecksum(ReadBack.checksum(bytes, 0, bytes.length));
    }
  }
}

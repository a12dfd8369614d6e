package org.deskfarm.engine.shuffle;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.wire.MapOutput;

/** A sorted run on its way into an object: one piece to a section. */
final class RunFile implements AutoCloseable {
  final PieceWriter pieces;

  private final FileChannel file;
  private final ObjectWriter object;
  private final MapOutput.Builder run = MapOutput.newBuilder();

  RunFile(RecordLayout layout, long id, byte[] key, Path path) throws IOException {
    file = FileChannel.open(path, CREATE_NEW, WRITE);
    // Packed numbers leave a compressor next to nothing to find.
    object = new ObjectWriter(id, key, file).compress(layout.hasText());
    pieces = new PieceWriter(layout, object::writeFrame);
  }

  /** Follows each piece, which had this many records. */
  void endSection(long records) throws IOException {
    run.addSectionBytes(object.endSection())
        .setRecords(run.getRecords() + records)
        .setRecordsHash(run.getRecordsHash() + pieces.hash());
  }

  MapOutput.Builder finish() throws IOException {
    return run.setObject(object.finish());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}

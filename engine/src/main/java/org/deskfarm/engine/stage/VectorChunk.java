package org.deskfarm.engine.stage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.declared.DeadLines;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PartVectors;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/**
 * One file of a table's vectors. Each has a section of its own, which is all that the reader of its
 * part fetches, and is in the body too as a row, which the next change reads.
 */
final class VectorChunk {
  /** The catalogue lists them, and a reader's first look at an object takes in its index. */
  private static final int MOST_VECTORS = 2_000;

  private static final int MOST_BYTES = 3_000_000;

  private final PartVectors.Builder listed = PartVectors.newBuilder();
  private final List<byte[]> vectors = new ArrayList<>();
  private int bytes;

  /** Takes lines in rising order, and the digest that they had where they came from. */
  void add(int part, long[] lines, long digest) {
    byte[] vector = DeadLines.pack(lines);
    vectors.add(vector);
    bytes += vector.length;
    listed.addParts(part).addDead(lines.length).addDigests(digest);
  }

  boolean isEmpty() {
    return vectors.isEmpty();
  }

  boolean isFull() {
    return vectors.size() == MOST_VECTORS || bytes >= MOST_BYTES;
  }

  /** Adds it to a task's output, as the object with this id. */
  void seal(Workload workload, long id, TaskOutput.Builder output) throws IOException {
    byte[] rows = rows();
    int checksum = ReadBack.checksum(rows, 0, rows.length);
    byte[] key = workload.getTask().getKey().toByteArray();
    try (var file =
        FileChannel.open(
            BlockSink.fileOf(workload, id),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      var writer = new ObjectWriter(id, key, file);
      writer.endSection();
      writer.write(rows, 0, rows.length);
      writer.endSection();
      for (byte[] vector : vectors) {
        writer.write(vector, 0, vector.length);
        writer.endSection();
      }
      ObjectRef object = writer.finish();
      ReadBack.require(checksum, object, key, Cut.BODY_SECTION, ByteSource.of(file));
      for (int place = 0; place < vectors.size(); place++) {
        byte[] vector = vectors.get(place);
        ReadBack.require(
            ReadBack.checksum(vector, 0, vector.length),
            object,
            key,
            DeadLines.FIRST_SECTION + place,
            ByteSource.of(file));
      }
      requireIntact(rows);
      output
          .addChunksBuilder()
          .setObject(object)
          .setLength(rows.length)
          .setLine(1)
          .setChecksum(checksum);
    }
    output
        .addWrittenBuilder()
        .setChunks(1)
        .setSummary(FileSummary.newBuilder().setRows(vectors.size()))
        .setTable(TableFile.newBuilder().setVectors(listed));
  }

  private byte[] rows() {
    var rows = new StringBuilder();
    for (int place = 0; place < vectors.size(); place++) {
      rows.append(listed.getParts(place))
          .append(',')
          .append(Base64.getEncoder().encodeToString(vectors.get(place)))
          .append('\n');
    }
    return rows.toString().getBytes(US_ASCII);
  }

  /** Once they are sealed. A vector that contradicted its digest could never be read. */
  private void requireIntact(byte[] rows) {
    try {
      for (int place = 0; place < vectors.size(); place++) {
        var _ = new DeadLines(vectors.get(place), listed.getDigests(place));
      }
      MalformedException.unless(Arrays.equals(rows, rows()), "its rows are not its vectors");
    } catch (MalformedException _) {
      throw TaskException.rowsChanged("the table's vectors");
    }
  }
}

package org.deskfarm.format.text;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.object.SectionStream;
import org.deskfarm.format.scan.LineDigest;
import org.deskfarm.format.table.NumberRows;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ObjectRef;

/**
 * A chunk of whole rows that is sealed into its file a frame at a time, and at its end read back.
 * Its tables are checked by their numbers, and its text by its CRC32C.
 */
final class TableChunk {
  private record Written(boolean isTable, int length, long digest) {}

  private final long id;
  private final byte[] key;
  private final Path file;
  private final int headChecksum;
  private final ObjectWriter writer;
  private final List<Written> frames = new ArrayList<>();
  private int length;
  private long linesDigest;

  TableChunk(long id, byte[] key, Path file, byte[] head, int headChecksum) throws IOException {
    this.id = id;
    this.key = key;
    this.file = Files.createFile(file);
    this.headChecksum = headChecksum;
    writer = new ObjectWriter(id, key, new Appender(file));
    writer.write(head, 0, head.length);
    writer.endSection();
  }

  int length() {
    return length;
  }

  @SuppressWarnings("ByteBufferBackingArray") // It is no slice.
  void add(NumberRows rows) throws IOException {
    ByteBuffer table = rows.encode();
    writer.writeTable(table.array(), table.position(), rows.textLength());
    frames.add(new Written(true, rows.textLength(), rows.digest()));
    length += rows.textLength();
    linesDigest += rows.linesDigest();
  }

  /** Adds whole rows, which had this CRC32C when they arrived. */
  void add(byte[] text, int textLength, int checksum) throws IOException {
    var sum = new LineDigest();
    sum.update(text, 0, textLength);
    writer.writeFrame(text, 0, textLength);
    frames.add(new Written(false, textLength, checksum));
    length += textLength;
    linesDigest += sum.getValue();
  }

  /** Returns its entry for the manifest, but for its place in the file. */
  Chunk.Builder finish() throws IOException {
    writer.endSection();
    ObjectRef object = writer.finish();
    try (var in = FileChannel.open(file)) {
      ByteSource sealed = ByteSource.of(in);
      ReadBack.require(headChecksum, object, key, Cut.HEAD_SECTION, sealed);
      check(SectionReader.ofObject(id, key, Cut.BODY_SECTION, sealed, object.getSize()).asStream());
    } catch (DamagedObjectException | MalformedException e) {
      throw (IOException) new CorruptionException("a sealed chunk").initCause(e);
    }
    return Chunk.newBuilder().setObject(object).setLength(length).setLinesDigest(linesDigest);
  }

  private void check(SectionStream body) throws IOException {
    var table = new Table();
    boolean same = true;
    for (Written frame : frames) {
      if (frame.isTable) {
        same &= body.readTable(table, _ -> true) && NumberRows.digest(table) == frame.digest;
      } else {
        byte[] text = body.readNBytes(frame.length);
        same &= ReadBack.checksum(text, 0, text.length) == frame.digest;
      }
    }
    if (!same || body.read() >= 0) {
      throw new CorruptionException("rows that were about to be stored");
    }
  }

  /** Holds no file open, so a task that fails has nothing to close. */
  private record Appender(Path file) implements WritableByteChannel {
    @Override
    public int write(ByteBuffer bytes) throws IOException {
      try (var out = FileChannel.open(file, APPEND)) {
        return out.write(bytes);
      }
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}

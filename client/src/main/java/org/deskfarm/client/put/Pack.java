package org.deskfarm.client.put;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PutChunk;

/**
 * Small files that share one object, and so one placement, three syncs and one row of parity. They
 * share its key too, so they are all of one folder.
 */
final class Pack {
  static final int LARGEST_FILE_BYTES = 64 << 10;

  /** To read one file, its reader decodes them all. */
  private static final int MOST_FILES = 128;

  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final List<PutChunk> chunks = new ArrayList<>();
  private String folder = "";

  boolean takes(String name, Cut cut, int chunkSize) {
    int mostBytes = Math.min(chunkSize, ObjectWriter.FRAME_BYTES);
    return folder.equals(folderOf(name))
        && chunks.size() < MOST_FILES
        && body.size() + cut.chunk().getLength() <= mostBytes;
  }

  /** Copies a cut that is all of a file. */
  void add(String name, PutChunk place, Cut cut) {
    folder = folderOf(name);
    Chunk.Builder chunk = cut.chunk().toBuilder().setBodyStart(body.size());
    chunks.add(place.toBuilder().setChunk(chunk).setDigest(Lease.digest(cut)).build());
    body.write(cut.bytes(), 0, chunk.getLength());
  }

  private static String folderOf(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1);
  }

  /** Without their object. */
  List<PutChunk> chunks() {
    return chunks;
  }

  int bytes() {
    return body.size();
  }

  /** Writes the object to an empty buffer, and checks each file by reading it back. */
  ObjectRef seal(long id, byte[] key, ObjectBuffer out) throws IOException {
    var writer = new ObjectWriter(id, key, out);
    // A file's first chunk repeats no rows, so the head section is empty.
    writer.endSection();
    writer.write(body.toByteArray(), 0, body.size());
    writer.endSection();
    ObjectRef object = writer.finish();
    var decoded = new ByteArrayOutputStream(body.size());
    ReadBack.decode(object, key, Cut.BODY_SECTION, ByteSource.of(out.bytes()), decoded::write);
    byte[] text = Arrays.copyOf(decoded.toByteArray(), body.size());
    for (PutChunk each : chunks) {
      Chunk file = each.getChunk();
      ReadBack.require(
          file.getChecksum(), ReadBack.checksum(text, file.getBodyStart(), file.getLength()));
    }
    return object;
  }
}

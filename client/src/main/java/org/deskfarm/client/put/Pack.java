package org.deskfarm.client.put;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.Enclosures;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PutChunk;

/**
 * Small files that share one object, and so one placement, three syncs and one row of parity. They
 * are all of one folder, since the object stays until the last of them has gone.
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
    Chunk chunk = cut.chunk();
    chunks.add(place.toBuilder().setChunk(chunk).setDigest(Lease.digest(cut)).build());
    body.write(cut.bytes(), 0, chunk.getLength());
  }

  private static String folderOf(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1);
  }

  /** Without their object. Their places in it are settled by {@link #seal}. */
  List<PutChunk> chunks() {
    return chunks;
  }

  int bytes() {
    return body.size();
  }

  /** Writes the object to an empty buffer, and checks each file by reading it back. */
  ObjectRef seal(long id, byte[] key, ObjectBuffer out) throws IOException {
    boolean shared = chunks.size() > 1;
    byte[] bytes = shared ? enclose(id, key) : body.toByteArray();
    var writer = new ObjectWriter(id, key, out).compress(!shared);
    // A file's first chunk repeats no rows, so the head section is empty.
    writer.endSection();
    writer.writeFrame(bytes, 0, bytes.length);
    writer.endSection();
    ObjectRef object = writer.finish();
    var decoded = new ByteArrayOutputStream(bytes.length);
    ReadBack.decode(object, key, Cut.BODY_SECTION, ByteSource.of(out.bytes()), decoded::write);
    byte[] whole = decoded.toByteArray();
    for (PutChunk each : chunks) {
      Chunk file = each.getChunk().toBuilder().setObject(object).build();
      byte[] text = shared ? readBack(file, key, whole) : whole;
      ReadBack.require(file.getChecksum(), ReadBack.checksum(text, 0, text.length));
    }
    return object;
  }

  private byte[] enclose(long id, byte[] key) throws IOException {
    var texts = new ByteArrayInputStream(body.toByteArray());
    var enclosed = new ByteArrayOutputStream();
    for (int at = 0; at < chunks.size(); at++) {
      PutChunk.Builder file = chunks.get(at).toBuilder();
      file.getChunkBuilder().setEnclosed(true).setBodyStart(enclosed.size());
      byte[] text = texts.readNBytes(file.getChunk().getLength());
      enclosed.writeBytes(Enclosures.seal(text, id, enclosed.size(), key));
      chunks.set(at, file.build());
    }
    return enclosed.toByteArray();
  }

  private static byte[] readBack(Chunk file, byte[] key, byte[] whole) throws IOException {
    try {
      return Enclosures.open(file, ByteString.copyFrom(key), ByteBuffer.wrap(whole)).readAll();
    } catch (DamagedObjectException e) {
      throw (IOException) new CorruptionException("a sealed file").initCause(e);
    }
  }
}

package org.deskfarm.client.get;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.Enclosures;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.scan.LineDigest;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.transfer.ObjectSlice;
import org.jspecify.annotations.Nullable;

/** A batch's chunks as they were fetched: still compressed and encrypted. */
final class SealedChunks {
  /** Where else a chunk can be had. */
  interface OtherCopies {
    @Nullable ByteBuffer fetch(ChunkBatch.Part part, List<ByteBuffer> rejected)
        throws IOException, InterruptedException;
  }

  private final Map<ObjectSlice, ByteBuffer> bodies;
  private final OtherCopies others;
  private byte[] frame = new byte[0];

  /** The object whose body begins in {@link #frame}, if any. Small files share one. */
  private long decodedObject;

  private int decodedLength;

  SealedChunks(Map<ObjectSlice, ByteBuffer> bodies, OtherCopies others) {
    this.bodies = new HashMap<>(bodies);
    this.others = others;
  }

  /**
   * Writes the file's own bytes, a frame at a time, and fails if they aren't those that were put.
   */
  void unseal(ChunkBatch.Part part, OutputStream out) throws IOException, InterruptedException {
    // This stream takes its checksum after each write, so it vouches for what was written.
    Chunk chunk = part.chunk();
    var checked =
        new CheckedOutputStream(out, chunk.hasLinesDigest() ? new LineDigest() : new CRC32C());
    decode(part, checked);
    long found = checked.getChecksum().getValue();
    if (chunk.hasLinesDigest()
        ? chunk.getLinesDigest() != found
        : chunk.hasChecksum() && chunk.getChecksum() != (int) found) {
      throw new CorruptionException(
          "the chunk at byte " + chunk.getOffset() + " of " + part.file().getPath());
    }
  }

  /** Whether the key of a small file's chunk also opens other bytes of its object. */
  boolean opensOthers(ChunkBatch.Part part) throws IOException, InterruptedException {
    unseal(part, OutputStream.nullOutputStream());
    return !part.chunk().getEnclosed() && decodedLength > part.chunk().getLength();
  }

  /** After a frame that fails its seal, it goes on from the same byte of another copy. */
  private void decode(ChunkBatch.Part part, OutputStream out)
      throws IOException, InterruptedException {
    int start = part.chunk().getBodyStart();
    long end = (long) start + part.chunk().getLength();
    if (!part.chunk().getEnclosed() && part.id() == decodedObject && end <= decodedLength) {
      out.write(frame, start, part.chunk().getLength());
      return;
    }
    ByteString key = part.file().getManifest().getKey();
    List<ByteBuffer> rejected = new ArrayList<>();
    for (long written = start; ; ) {
      ByteBuffer body = Objects.requireNonNull(bodies.get(part.piece()));
      try {
        SectionReader reader = SectionReader.ofChunk(part.chunk(), key, Cut.BODY_SECTION, body);
        if (part.chunk().getEnclosed()) {
          out.write(Enclosures.open(part.chunk(), key, wholeBody(part.id(), reader)).readAll());
          return;
        }
        for (long at = 0; at < end; ) {
          int length = readFrame(reader, part.id(), at == 0);
          int from = Math.clamp(written - at, 0, length);
          int count = Math.clamp(end - at, 0, length) - from;
          out.write(frame, from, count);
          written += count;
          at += length;
        }
        return;
      } catch (DamagedObjectException e) {
        decodedObject = 0;
        rejected.add(body);
        ByteBuffer other = others.fetch(part, rejected);
        if (other == null) {
          throw new ChunkLost(part.file().getPath() + " is damaged: " + e.getMessage());
        }
        bodies.put(part.piece(), other);
      }
    }
  }

  private ByteBuffer wholeBody(long object, SectionReader reader) throws IOException {
    if (object != decodedObject) {
      frame = reader.readAll();
      decodedObject = object;
      decodedLength = frame.length;
    }
    return ByteBuffer.wrap(frame, 0, decodedLength);
  }

  private int readFrame(SectionReader reader, long object, boolean first) throws IOException {
    decodedObject = 0;
    int length = reader.nextLength();
    if (length < 0) {
      throw new DamagedObjectException(object, "it is shorter than its chunk");
    }
    frame = frame.length < length ? new byte[length] : frame;
    reader.read(frame, 0);
    decodedObject = object;
    decodedLength = first ? length : 0;
    return length;
  }
}

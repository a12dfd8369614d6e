package org.deskfarm.client.get;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.scan.LineDigest;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.transfer.Piece;

/** A batch's chunks as they were fetched: still compressed and encrypted. */
final class SealedChunks {
  private final Map<Piece, ByteBuffer> bodies;
  private byte[] frame = new byte[0];

  /** The object whose first frame is in {@link #frame}, if any. Small files share one. */
  private long decodedObject;

  private int decodedLength;

  SealedChunks(Map<Piece, ByteBuffer> bodies) {
    this.bodies = bodies;
  }

  /**
   * Writes the file's own bytes, a frame at a time, and fails if they aren't those that were put.
   */
  void unseal(Batch.Part part, OutputStream out) throws IOException {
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

  private void decode(Batch.Part part, OutputStream out) throws IOException {
    int start = part.chunk().getBodyStart();
    long end = (long) start + part.chunk().getLength();
    if (part.id() == decodedObject && end <= decodedLength) {
      out.write(frame, start, part.chunk().getLength());
      return;
    }
    byte[] key = part.file().getManifest().getKey().toByteArray();
    ByteBuffer body = Objects.requireNonNull(bodies.get(part.piece()));
    try {
      SectionReader reader = SectionReader.ofSections(part.id(), key, Cut.BODY_SECTION, body);
      for (long at = 0; at < end; ) {
        int length = reader.nextLength();
        if (length < 0) {
          throw new DamagedObjectException(part.id(), "it is shorter than its chunk");
        }
        frame = frame.length < length ? new byte[length] : frame;
        reader.read(frame, 0);
        decodedObject = part.id();
        decodedLength = at == 0 ? length : 0;
        int from = Math.clamp(start - at, 0, length);
        out.write(frame, from, Math.clamp(end - at, 0, length) - from);
        at += length;
      }
    } catch (DamagedObjectException e) {
      throw new ChunkLost(part.file().getPath() + " is damaged: " + e.getMessage());
    }
  }
}

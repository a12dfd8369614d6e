package org.deskfarm.format.object;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.deskfarm.format.wire.Chunk;

/**
 * Small files share an object, and its key, though they may have different readers. So each lies in
 * the object's body as a sealed section of its own, under a key of its own.
 */
public final class Enclosures {
  private Enclosures() {}

  /** The bytes that stand for a file at this place in an object's body. */
  public static byte[] seal(byte[] file, long id, int bodyStart, byte[] putKey) throws IOException {
    var sealed = new ObjectBuffer(file.length / 2 + 128);
    var writer = new ObjectWriter(id, ChunkKeys.ofEnclosure(id, bodyStart, putKey), sealed);
    writer.writeFrame(file, 0, file.length);
    byte[] section = new byte[(int) writer.endSection()];
    var _ = writer.finish();
    sealed.bytes().get(ObjectHeader.BYTES, section);
    return section;
  }

  /** Reads an enclosed file out of its object's whole body. */
  public static SectionReader open(Chunk chunk, ByteString fileKey, ByteBuffer body) {
    return new SectionReader(
        ChunkKeys.ofEnclosure(chunk, fileKey),
        chunk.getObject().getId(),
        0,
        ByteSource.of(body),
        chunk.getBodyStart(),
        (long) body.remaining() - chunk.getBodyStart());
  }

  /** For any chunk: a reader that has its bytes, from {@link #startOfText} on. */
  public static SectionReader text(Chunk chunk, ByteString fileKey, SectionReader body)
      throws IOException {
    return chunk.getEnclosed() ? open(chunk, fileKey, ByteBuffer.wrap(body.readAll())) : body;
  }

  public static int startOfText(Chunk chunk) {
    return chunk.getEnclosed() ? 0 : chunk.getBodyStart();
  }
}

package org.deskfarm.format.object;

import com.google.protobuf.ByteString;
import java.io.IOException;
import javax.crypto.spec.SecretKeySpec;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.SealCheck;

/** Tells a genuine copy from other bytes with good checksums, which takes the object's key. */
public final class Seals {
  private Seals() {}

  /** The result opens this one object, and nothing else that the file's or job's key seals. */
  public static SealCheck checkOf(ObjectRef object, ByteString key) {
    return SealCheck.newBuilder()
        .setObject(object)
        .setKey(ChunkKeys.ofObject(object.getId(), key))
        .build();
  }

  /**
   * Opens every frame of a copy that has passed an {@link ObjectVerifier}, and decodes none.
   *
   * @param opened is run for each frame
   */
  public static void verify(SealCheck check, ByteSource copy, Runnable opened) throws IOException {
    long id = check.getObject().getId();
    var key = new SecretKeySpec(check.getKey().toByteArray(), "AES");
    byte[] header = new byte[Frame.HEADER_BYTES];
    long position = ObjectHeader.BYTES;
    for (int number = 0; ; ) {
      copy.readFully(id, position, header, 0, header.length);
      Frame frame = Frame.parse(id, header, 0);
      if (frame.has(Frame.INDEX)) {
        if (position + frame.totalLength() != check.getObject().getSize()) {
          throw new DamagedObjectException(id, "it is not of the size that was stored");
        }
        return;
      }
      try (Workspace workspace = Workspace.borrow()) {
        byte[] bytes = workspace.buffer(frame.totalLength());
        copy.readFully(id, position, bytes, 0, frame.totalLength());
        if (frame.storedLength() < FrameCipher.TAG_BYTES
            || !workspace.cipher.open(key, frame, number, bytes, bytes, Frame.HEADER_BYTES)) {
          throw new DamagedObjectException(id, "it was altered, or sealed under another key");
        }
      }
      opened.run();
      position += frame.totalLength();
      number = frame.has(Frame.LAST) ? 0 : number + 1;
    }
  }
}

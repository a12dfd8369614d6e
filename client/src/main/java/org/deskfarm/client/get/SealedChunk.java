package org.deskfarm.client.get;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.text.Cut;

/** A chunk as it was fetched: still compressed and encrypted. */
record SealedChunk(Batch.Part part, ByteBuffer bytes) {
  /** Writes the file's own bytes, a frame at a time. */
  void unsealTo(OutputStream out) throws IOException {
    byte[] key = part.file().getManifest().getKey().toByteArray();
    try {
      SectionReader reader = SectionReader.ofSections(part.id(), key, Cut.BODY_SECTION, bytes);
      long start = part.chunk().getBodyStart();
      long end = start + part.chunk().getLength();
      byte[] frame = new byte[0];
      for (long at = 0; at < end; ) {
        int length = reader.nextLength();
        if (length < 0) {
          throw new DamagedObjectException(part.id(), "it is shorter than its chunk");
        }
        frame = frame.length < length ? new byte[length] : frame;
        reader.read(frame, 0);
        int from = Math.clamp(start - at, 0, length);
        out.write(frame, from, Math.clamp(end - at, 0, length) - from);
        at += length;
      }
    } catch (DamagedObjectException e) {
      throw new IOException(part.file().getPath() + " is damaged: " + e.getMessage(), e);
    }
  }
}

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
      byte[] frame = new byte[0];
      long total = 0;
      for (int length = reader.nextLength(); length > 0; length = reader.nextLength()) {
        frame = frame.length < length ? new byte[length] : frame;
        total += reader.read(frame, 0);
        out.write(frame, 0, length);
      }
      if (total != part.chunk().getLength()) {
        throw new DamagedObjectException(part.id(), "its length is not the manifest's");
      }
    } catch (DamagedObjectException e) {
      throw new IOException(part.file().getPath() + " is damaged: " + e.getMessage(), e);
    }
  }
}

package org.deskfarm.client.table;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** A stored file, of which only the chunks that are read are fetched. */
record FetchedBytes(NamedFile file, RangeReader reader) implements FileBytes {
  Source source() {
    return Source.ofStored(file, this);
  }

  @Override
  public long size() {
    return file.getManifest().getSize();
  }

  @Override
  public byte[] read(long position, int length) throws IOException {
    var bytes = new ByteArrayOutputStream(length);
    try {
      reader.read(file, position, position + length, () -> bytes);
    } catch (IOException e) {
      // Unchecked, so that no unpacker takes it for damage to the file's content.
      throw new TaskException(Blame.NOBODY, String.valueOf(e.getMessage()), e);
    } catch (InterruptedException e) {
      throw new InterruptedIOException("interrupted");
    }
    return bytes.toByteArray();
  }
}

package org.deskfarm.client.sync;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.format.Digests;
import org.deskfarm.format.wire.LoadedFile;

/** The digests that a table notes of a source's files. Each is read once. */
final class FileDigests {
  private final Map<String, Long> byStamp = new HashMap<>();

  boolean match(SourceFile.Rereadable file, LoadedFile old) throws IOException {
    return old.getSize() == file.size() && old.getDigest() == of(file);
  }

  long of(SourceFile.Rereadable file) throws IOException {
    Long known = byStamp.get(file.stamp());
    if (known == null) {
      MessageDigest sha256 = Digests.sha256();
      try (InputStream bytes = new DigestInputStream(file.open(), sha256)) {
        file.requireUnchanged(bytes.transferTo(OutputStream.nullOutputStream()));
      }
      known = ByteBuffer.wrap(sha256.digest()).getLong();
      byStamp.put(file.stamp(), known);
    }
    return known;
  }
}

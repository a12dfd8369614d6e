package org.deskfarm.peer.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.security.MessageDigest;
import java.util.function.LongConsumer;
import org.deskfarm.format.Digests;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.format.object.Seals;
import org.deskfarm.format.wire.SealCheck;
import org.deskfarm.transfer.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * What a copy is read through for: its checksums, and perhaps more.
 *
 * @param seal if set, the copy must open with this key
 * @param digest if set, it hears the digest of a copy that has passed, from any thread
 */
record Examination(long id, @Nullable SealCheck seal, @Nullable LongConsumer digest) {
  Examination(long id) {
    this(id, null, null);
  }

  void run(FileChannel copy, Runnable gotBytes) throws IOException {
    MessageDigest sha256 = digest == null ? null : Digests.sha256();
    Bytes.of(copy)
        .checkedBy(ObjectVerifier.ofObject(id))
        .writeTo(
            block -> {
              gotBytes.run();
              if (sha256 != null) {
                sha256.update(block);
              }
            });
    if (seal != null) {
      Seals.verify(seal, ByteSource.of(copy), gotBytes);
    }
    if (digest != null && sha256 != null) {
      digest.accept(ByteBuffer.wrap(sha256.digest()).getLong());
    }
  }
}

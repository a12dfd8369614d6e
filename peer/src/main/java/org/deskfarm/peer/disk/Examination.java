package org.deskfarm.peer.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.security.MessageDigest;
import java.util.function.Consumer;
import org.deskfarm.format.Digests;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectHeader;
import org.deskfarm.format.object.ObjectVerifier;
import org.deskfarm.format.object.Seals;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.parity.Signature;
import org.deskfarm.format.wire.SealCheck;
import org.deskfarm.transfer.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * What a copy is read through for: its checksums, and perhaps more.
 *
 * @param seal if set, the copy must open with this key
 * @param passed if set, it hears the fingerprints of a copy that has passed, from any thread
 */
record Examination(long id, @Nullable SealCheck seal, @Nullable Consumer<Fingerprints> passed) {
  /** The start of a copy's SHA-256, and the {@link Signature} of what it gives to a sum. */
  record Fingerprints(long digest, long signature) {}

  Examination(long id) {
    this(id, null, null);
  }

  void run(FileChannel copy, Runnable gotBytes) throws IOException {
    if (passed == null) {
      read(copy, gotBytes, _ -> {});
      return;
    }
    MessageDigest sha256 = Digests.sha256();
    var whole = new Signature();
    read(
        copy,
        gotBytes,
        block -> {
          whole.update(block);
          sha256.update(block);
        });
    Signature term =
        ObjectHeader.isParity(id, ByteSource.of(copy)) ? signPayload(copy, gotBytes) : whole;
    passed.accept(new Fingerprints(ByteBuffer.wrap(sha256.digest()).getLong(), term.value()));
  }

  private void read(FileChannel copy, Runnable gotBytes, Consumer<ByteBuffer> blocks)
      throws IOException {
    Bytes.of(copy)
        .checkedBy(ObjectVerifier.ofObject(id))
        .writeTo(
            block -> {
              gotBytes.run();
              blocks.accept(block);
            });
    if (seal != null) {
      Seals.verify(seal, ByteSource.of(copy), gotBytes);
    }
  }

  private Signature signPayload(FileChannel parity, Runnable gotBytes) throws IOException {
    var signature = new Signature();
    InputStream payload =
        SectionReader.ofObject(id, null, 0, ByteSource.of(parity), parity.size()).asStream();
    byte[] block = new byte[Bytes.BLOCK_BYTES];
    for (int count = payload.read(block); count >= 0; count = payload.read(block)) {
      gotBytes.run();
      signature.update(ByteBuffer.wrap(block, 0, count));
    }
    return signature;
  }
}

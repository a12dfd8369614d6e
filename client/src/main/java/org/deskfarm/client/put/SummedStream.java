package org.deskfarm.client.put;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.Checksum;

/** Sums what is read. It takes two CRCs, since records that end in their own hide from one. */
final class SummedStream extends CheckedInputStream {
  private static final int BLOCK_BYTES = 128 << 10;

  private final CheckedInputStream inner;

  SummedStream(InputStream bytes) {
    this(new CheckedInputStream(bytes, new CRC32()));
  }

  private SummedStream(CheckedInputStream inner) {
    super(inner, new CRC32C());
    this.inner = inner;
  }

  long sum() {
    return join(inner.getChecksum(), getChecksum());
  }

  /** What a stream of all of a file of about this size would give, without a copy into the heap. */
  static long sumOf(Path file, long size) throws IOException {
    var first = new CRC32();
    var second = new CRC32C();
    ByteBuffer block =
        size > BLOCK_BYTES
            ? ByteBuffer.allocateDirect(BLOCK_BYTES)
            : ByteBuffer.allocate((int) size + 1);
    try (var in = Files.newByteChannel(file)) {
      while (in.read(block.clear()) >= 0) {
        first.update(block.flip());
        second.update(block.flip());
      }
    }
    return join(first, second);
  }

  private static long join(Checksum first, Checksum second) {
    return first.getValue() << Integer.SIZE | second.getValue();
  }
}

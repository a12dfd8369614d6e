package org.deskfarm.core.jobs.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Millions of splits' hashes as one field of a message: four bytes each, little-endian. */
final class PackedHashes {
  private PackedHashes() {}

  static ByteString pack(int[] hashes) {
    ByteBuffer bytes = ByteBuffer.allocate(hashes.length * Integer.BYTES);
    bytes.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(hashes);
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  static int[] unpack(ByteString packed) {
    int[] hashes = new int[packed.size() / Integer.BYTES];
    packed.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().get(hashes);
    return hashes;
  }
}

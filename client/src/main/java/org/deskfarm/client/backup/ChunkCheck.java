package org.deskfarm.client.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectVerifier;
import org.jspecify.annotations.Nullable;

/** Tells an object's bytes from any others, by throwing {@link DamagedObjectException}. */
interface ChunkCheck {
  void verify(ByteBuffer bytes) throws IOException;

  /** It needs no key, so another cluster's object of that id passes too. */
  static ChunkCheck checksums(long id) {
    return bytes -> {
      ObjectVerifier verifier = ObjectVerifier.ofObject(id);
      verifier.update(bytes);
      verifier.finish();
    };
  }

  default boolean passes(@Nullable ByteBuffer bytes) throws IOException {
    if (bytes == null) {
      return false;
    }
    try {
      verify(bytes);
      return true;
    } catch (DamagedObjectException _) {
      return false;
    }
  }
}

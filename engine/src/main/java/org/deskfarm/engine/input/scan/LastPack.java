package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.commons.io.function.IOSupplier;
import org.deskfarm.format.object.SectionReader;

/** The body of the pack that a task read last. Its files come one after another, as a rule. */
final class LastPack {
  private long object;
  private byte[] body = {};

  /** In it each file is still sealed under its own key. */
  synchronized ByteBuffer body(long id, IOSupplier<SectionReader> opener) throws IOException {
    if (id != object || body.length == 0) {
      body = opener.get().readAll();
      object = id;
    }
    return ByteBuffer.wrap(body);
  }
}

package org.deskfarm.format;

import java.io.IOException;

/** Data changed while this process held it. No input and no other PC can cause that. */
public final class CorruptionException extends IOException {
  public CorruptionException(String what) {
    super(what + " changed in this PC's memory, which may be faulty");
  }
}

package org.deskfarm.format.object;

import java.io.IOException;
import org.deskfarm.format.ObjectIds;

/** These bytes are not the ones that were written: changed, cut short, misplaced or gone. */
public sealed class DamagedObjectException extends IOException {
  private final long object;

  public DamagedObjectException(long object, String problem) {
    super("object " + ObjectIds.name(object) + " is damaged: " + problem);
    this.object = object;
  }

  public long object() {
    return object;
  }

  /** The whole object has passed its checks, and other bytes follow it. */
  public static final class TrailingBytes extends DamagedObjectException {
    private final long end;

    TrailingBytes(long object, long end) {
      super(object, "there are bytes after its end");
      this.end = end;
    }

    public long end() {
      return end;
    }
  }
}

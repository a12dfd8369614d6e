package org.deskfarm.format.object;

import java.io.IOException;
import org.deskfarm.format.ObjectIds;

/** These bytes are not the ones that were written: changed, cut short, misplaced or gone. */
public final class DamagedObjectException extends IOException {
  private final long object;

  public DamagedObjectException(long object, String problem) {
    super("object " + ObjectIds.name(object) + " is damaged: " + problem);
    this.object = object;
  }

  public long object() {
    return object;
  }
}

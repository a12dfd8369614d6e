package org.deskfarm.client.backup;

import org.deskfarm.format.ObjectIds;

/**
 * Which of a folder's older files one backup reads again. They fall into thirty shares, and the
 * moments' numbers take the shares in turn, so nothing has to be remembered.
 */
record Rota(int moment, int shares) {
  static final int SHARES = 30;

  /** This much takes seconds, so a small folder is read whole each time. */
  private static final long LEAST_BYTES = 1_000_000_000;

  static Rota of(int moment, long folderBytes, boolean everything) {
    return new Rota(
        moment,
        everything
            ? SHARES
            : Math.clamp(SHARES * LEAST_BYTES / Math.max(1, folderBytes), 1, SHARES));
  }

  boolean hasChunk(long id) {
    return has(Math.floorMod(ObjectIds.hash(id), SHARES));
  }

  boolean hasMoment(String name) {
    return has(MomentFiles.numberOf(name));
  }

  private boolean has(int share) {
    return Math.floorMod(share - moment, SHARES) < shares;
  }
}

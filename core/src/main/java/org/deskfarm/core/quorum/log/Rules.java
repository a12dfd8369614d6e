package org.deskfarm.core.quorum.log;

/**
 * The feature level by which records are applied. Seats replay old records and compare their
 * snapshots' bytes, so a changed rule holds only from the level that brought it.
 */
public final class Rules {
  private int level = Integer.MAX_VALUE;

  public boolean atLeast(int featureLevel) {
    return level >= featureLevel;
  }

  /** The coordinator keeps this equal to the logged level. Without one, every rule holds. */
  public void follow(int featureLevel) {
    level = featureLevel;
  }
}

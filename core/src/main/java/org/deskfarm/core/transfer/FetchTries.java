package org.deskfarm.core.transfer;

/** Decides whether a task tries again for input that it could not fetch, or is given back. */
public final class FetchTries {
  /** The pause gives the leader time to notice what this peer has, so the task isn't sent back. */
  public static final long PAUSE_MILLIS = 250;

  private static final int MOST = 3;

  /** By then the leader has had that time, and each further try would wait as long again. */
  private static final long IN_VAIN_MILLIS = 10_000;

  private int tries;
  private int lacking;
  private long gainedAt;

  public FetchTries(int objects, long now) {
    lacking = objects;
    gainedAt = now;
  }

  /** A try has ended with so many objects still missing. */
  public boolean again(int missing, long now) {
    gainedAt = missing < lacking ? now : gainedAt;
    lacking = missing;
    return ++tries < MOST && now - gainedAt < IN_VAIN_MILLIS;
  }
}

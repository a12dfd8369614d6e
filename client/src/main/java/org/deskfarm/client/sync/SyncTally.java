package org.deskfarm.client.sync;

/** What a sync has done so far. */
public final class SyncTally {
  public long stored;
  public long storedBytes;

  /** Of what was read, so much had arrived in an earlier run. */
  public long resumedBytes;

  public long unchanged;
  public long removed;
  public long faults;

  /** They stay, though the source lacks them. */
  public long onlyStored;

  /** Sound files that were not stored or removed, because of another's fault. */
  public long heldBack;

  /** New or changed files with no date, all of which one other part stores. */
  public long undatedElsewhere;
}

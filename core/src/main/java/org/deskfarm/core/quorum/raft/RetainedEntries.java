package org.deskfarm.core.quorum.raft;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;

/** Follows the size of the applied entries that the Raft library still has in memory. */
public final class RetainedEntries {
  private final IntArrayFIFOQueue sizes = new IntArrayFIFOQueue();
  private long bytes;
  private long wantedBytes = Long.MAX_VALUE;

  public long bytes() {
    return bytes;
  }

  public void shortenTo(long most) {
    wantedBytes = most;
  }

  /** Whether they have yet to come down to what was asked. */
  boolean tooLong() {
    wantedBytes = bytes > wantedBytes ? wantedBytes : Long.MAX_VALUE;
    return bytes > wantedBytes;
  }

  void applied(int size) {
    sizes.enqueue(size);
    bytes += size;
  }

  void snapshotTaken() {
    while (sizes.size() > SnapshotSpacing.KEPT_ENTRIES) {
      bytes -= sizes.dequeueInt();
    }
  }

  void snapshotInstalled() {
    sizes.clear();
    bytes = 0;
  }
}

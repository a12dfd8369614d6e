package org.deskfarm.core.quorum.raft;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;

/** Follows the size of the applied entries that the Raft library still has in memory. */
public final class RetainedEntries {
  private final IntArrayFIFOQueue sizes = new IntArrayFIFOQueue();
  private long bytes;

  public long bytes() {
    return bytes;
  }

  void applied(int size) {
    sizes.enqueue(size);
    bytes += size;
  }

  void snapshotTaken() {
    while (sizes.size() > SnapshotSpacing.MOST_ENTRIES / 10) {
      bytes -= sizes.dequeueInt();
    }
  }

  void snapshotInstalled() {
    sizes.clear();
    bytes = 0;
  }
}

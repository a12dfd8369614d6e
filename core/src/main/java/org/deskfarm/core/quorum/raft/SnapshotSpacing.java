package org.deskfarm.core.quorum.raft;

import io.microraft.impl.state.RaftState;

/** Where in the log a snapshot may be taken, besides those that the Raft library takes itself. */
final class SnapshotSpacing {
  /** The library takes a snapshot at each multiple of this. */
  static final int MOST_ENTRIES = 32_768;

  /** How many entries from before a snapshot it keeps. */
  static final int KEPT_ENTRIES = MOST_ENTRIES / 10;

  /** Of two snapshots that are closer than that, the second would corrupt the library's log. */
  static final int FEWEST_ENTRIES = 4_096;

  private SnapshotSpacing() {}

  /** Whether the last applied entry is far enough from the last snapshot, and from the next. */
  static boolean allowsOne(RaftState state) {
    long applied = state.lastApplied();
    return applied - state.log().snapshotIndex() >= FEWEST_ENTRIES && leavesRoomAfter(applied);
  }

  static boolean leavesRoomAfter(long index) {
    return Math.floorMod(-index, MOST_ENTRIES) >= FEWEST_ENTRIES;
  }
}

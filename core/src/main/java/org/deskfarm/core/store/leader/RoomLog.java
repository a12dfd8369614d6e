package org.deskfarm.core.store.leader;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Headroom;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.format.wire.PeerRoom;

/**
 * Chooses which PCs' room to log, for when they are absent and for the next leader. Only large
 * changes are logged, and a fall only once it has lasted.
 */
final class RoomLog {
  private static final int MOST_PER_RECORD = 1_000;
  private static final double LEAST_CHANGE = 0.1;
  private static final long LOOK_MILLIS = 1_000;

  private final Loop loop;
  private final Members members;
  private final Map<String, Long> lowSince = new HashMap<>();
  private long lookAt = Long.MIN_VALUE;

  RoomLog(Loop loop, Members members) {
    this.loop = loop;
    this.members = members;
  }

  /** Whether a PC's room has yet to be logged at all. It says so at most once a second. */
  boolean hasNewcomers() {
    if (loop.now() < lookAt) {
      return false;
    }
    lookAt = loop.now() + LOOK_MILLIS;
    return members.everyReconciled().stream().anyMatch(member -> member.peer.roomBytes == 0);
  }

  List<PeerRoom> changes() {
    List<PeerRoom> changes = new ArrayList<>();
    long now = loop.now();
    for (Member member : members.everyReconciled()) {
      long room = Math.max(1, Headroom.usableBytes(member));
      double ratio = (double) room / member.peer.roomBytes;
      boolean low = ratio < 1 - LEAST_CHANGE;
      if (!low) {
        lowSince.remove(member.name());
      }
      boolean due =
          low
              ? now - lowSince.computeIfAbsent(member.name(), _ -> now) >= RoomSurvey.MEMORY_MILLIS
              : ratio > 1 + LEAST_CHANGE;
      if (due && changes.size() < MOST_PER_RECORD) {
        changes.add(PeerRoom.newBuilder().setName(member.name()).setBytes(room).build());
      }
    }
    return changes;
  }
}

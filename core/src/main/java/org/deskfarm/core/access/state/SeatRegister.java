package org.deskfarm.core.access.state;

import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.format.wire.SeatHistory;
import org.deskfarm.format.wire.SeatedPeer;
import org.jspecify.annotations.Nullable;

/**
 * Every PC that has been a seat or a standby. No name is ever dropped, since deleting a log leaves
 * its blocks on the disk.
 */
public final class SeatRegister {
  private final Map<String, SeatedPeer> peers = new TreeMap<>();
  private @Nullable Long completeSince;

  /** That of a new cluster. */
  public SeatRegister() {
    completeSince = 0L;
  }

  public SeatRegister(SeatHistory saved) {
    saved.getPeersList().forEach(peer -> peers.put(peer.getName(), peer));
    completeSince = saved.hasCompleteSinceMillis() ? saved.getCompleteSinceMillis() : null;
  }

  public SeatHistory history() {
    var history = SeatHistory.newBuilder().addAllPeers(peers.values());
    return (completeSince == null ? history : history.setCompleteSinceMillis(completeSince))
        .build();
  }

  /** Whether applying this would change nothing. */
  public boolean covers(SeatHistory seated) {
    return completeSince != null && seated.getPeersList().stream().allMatch(this::covers);
  }

  private boolean covers(SeatedPeer peer) {
    SeatedPeer known = peers.get(peer.getName());
    return known != null && (!known.getSealed() || !peer.hasSealed() || peer.getSealed());
  }

  public void apply(SeatHistory seated, long now) {
    for (SeatedPeer peer : seated.getPeersList()) {
      if (!covers(peer)) {
        peers.put(peer.getName(), peer.toBuilder().setSinceMillis(now).build());
      }
    }
    if (completeSince == null) {
      completeSince = now;
    }
  }

  /** The history that was lost may have had other seats. */
  public void recovered() {
    completeSince = null;
  }
}

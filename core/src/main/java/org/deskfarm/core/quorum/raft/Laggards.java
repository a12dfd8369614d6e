package org.deskfarm.core.quorum.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import java.util.HashMap;
import java.util.Map;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.Member;

/**
 * Keeps a leader's snapshots from setting back the members that are behind. Under a large job one
 * is due every few seconds, which is sooner than a new standby can load the last
 * (journal/slow-standbys.md). The library's own snapshots still bound the log.
 */
final class Laggards {

  private final Loop loop;
  private final RaftState state;
  private final Map<RaftEndpoint, Long> heardAt = new HashMap<>();

  Laggards(Loop loop, RaftState state) {
    this.loop = loop;
    this.state = state;
  }

  void heard(Member member) {
    if (heardAt.put(RaftModels.endpoint(member), loop.now()) == null) {
      heardAt.keySet().retainAll(state.members());
    }
  }

  /** Whether a member that answers lacks entries that a snapshot would drop. */
  boolean wouldStartAgain(long loadingMillis) {
    long since = loop.now() - Elections.BUSY_PATIENCE_MILLIS - loadingMillis;
    return followers().entrySet().stream()
        .filter(each -> heardAt.getOrDefault(each.getKey(), since) > since)
        .anyMatch(
            each ->
                each.getValue().matchIndex() <= state.lastApplied() - SnapshotSpacing.KEPT_ENTRIES);
  }

  /**
   * The library drops whatever its voters have, though a standby may lack it. But it keeps the
   * latest entries while any voter's place in the log is unknown.
   */
  void keepingEntries(Runnable snapshot) {
    FollowerState voter =
        state.remoteVotingMembers().stream().findFirst().map(followers()::get).orElse(null);
    if (voter == null) {
      snapshot.run();
    } else {
      long known = voter.matchIndex();
      voter.matchIndex(0);
      snapshot.run();
      voter.matchIndex(known);
    }
  }

  private Map<RaftEndpoint, FollowerState> followers() {
    return state.leaderState() == null ? Map.of() : state.leaderState().getFollowerStates();
  }
}

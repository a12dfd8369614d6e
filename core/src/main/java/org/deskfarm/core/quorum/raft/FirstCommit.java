package org.deskfarm.core.quorum.raft;

import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.SeatMessage;

/**
 * Keeps a new leader's acknowledgements from the Raft library until a true majority has sent one.
 *
 * <p>With an even number of voters the library commits on half of them. That is unsafe for a
 * reign's first commit: a rival with an uncommitted membership of odd size may be elected by the
 * other half. Once a true majority holds an entry of this term, no such rival can win.
 */
final class FirstCommit {
  private final RaftState state;
  private final BiConsumer<Member, SeatMessage> library;
  private final Map<Member, SeatMessage> held = new LinkedHashMap<>();

  FirstCommit(RaftState state, BiConsumer<Member, SeatMessage> library) {
    this.state = state;
    this.library = library;
  }

  /** False if the acknowledgement can't cause such a commit, and is left to the caller. */
  boolean holdsBack(Member from, SeatMessage acknowledgement) {
    long index = acknowledgement.getAppended().getLastIndex();
    LogEntry entry = index == 0 ? null : state.log().getLogEntry(index);
    boolean risky =
        state.votingMemberCount() % 2 == 0
            && state.isVotingMember(RaftModels.endpoint(from))
            && entry != null
            && entry.getTerm() == state.term();
    if (risky) {
      held.put(from, acknowledgement);
      releaseIfSafe();
    }
    return risky;
  }

  /** Only while leading. The leader's own copy counts once it is synced. */
  void releaseIfSafe() {
    held.values().removeIf(message -> message.getTerm() != state.term());
    int own = state.leaderState().flushedLogIndex() == state.log().lastLogOrSnapshotIndex() ? 1 : 0;
    if (held.size() + own > state.votingMemberCount() / 2) {
      Map<Member, SeatMessage> released = new LinkedHashMap<>(held);
      held.clear();
      released.forEach(library);
    }
  }
}

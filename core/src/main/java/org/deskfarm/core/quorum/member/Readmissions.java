package org.deskfarm.core.quorum.member;

import java.util.LinkedHashMap;
import java.util.Map;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.quorum.raft.Consensus;
import org.deskfarm.core.quorum.raft.RaftTransport;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.RaftOperation;
import org.deskfarm.format.wire.SeatMessage;
import org.deskfarm.format.wire.SeatVerdict;

/**
 * Lets restarted members take up their logs again, which may be old copies. The leader first
 * commits an entry without them. Every election then needs a voter who holds that entry, and so all
 * earlier commits, and no vote that the member has forgotten can elect anyone.
 */
final class Readmissions {
  private record Waiting(Link link, SeatMessage echo, long fence) {}

  private final Consensus consensus;
  private final RaftTransport raftTransport;
  private final Map<Member, Waiting> waiting = new LinkedHashMap<>();

  Readmissions(Consensus consensus, RaftTransport raftTransport) {
    this.consensus = consensus;
    this.raftTransport = raftTransport;
  }

  /** {@code echo} says that the member is dormant, as it does at every beat until it is told. */
  void asked(Link link, Member member, SeatMessage echo) {
    Waiting earlier = waiting.get(member);
    if (earlier != null && earlier.echo().getBoot() == echo.getBoot()) {
      return;
    }
    var nothing = RaftOperation.newBuilder().setBatch(RaftBatch.getDefaultInstance());
    if (consensus.propose(nothing.build())) {
      waiting.put(member, new Waiting(link, echo, consensus.lastIndex()));
    }
  }

  /** Called after each step of Raft. */
  void observe() {
    for (var members = waiting.values().iterator(); members.hasNext(); ) {
      Waiting member = members.next();
      if (consensus.commitIndex() >= member.fence()) {
        members.remove();
        var verdict =
            SeatVerdict.newBuilder()
                .setReadmittedBoot(member.echo().getBoot())
                .setFence(member.fence());
        raftTransport.answer(
            member.link(),
            member.echo(),
            SeatMessage.newBuilder().setTerm(consensus.term()).setVerdict(verdict));
      }
    }
  }
}

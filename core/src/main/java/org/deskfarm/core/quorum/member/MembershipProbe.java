package org.deskfarm.core.quorum.member;

import java.util.LinkedHashSet;
import java.util.Set;
import org.deskfarm.core.quorum.raft.RaftModels;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Membership;
import org.deskfarm.format.wire.SeatMessage;

/** The rounds in which a member that hears no leader asks whether it still belongs. */
final class MembershipProbe {
  private static final long ROUND_MILLIS = 200;

  /** How many rounds must go unanswered before a dormant log votes. */
  private static final int ROUNDS_BEFORE_WAKING = 6;

  private final SeatPorts ports;
  private final Runnable round;
  private boolean due;
  private int unanswered;

  MembershipProbe(SeatPorts ports, Runnable round) {
    this.ports = ports;
    this.round = round;
  }

  void scheduleRound() {
    if (!due) {
      due = true;
      ports
          .loop()
          .after(
              ROUND_MILLIS,
              () -> {
                due = false;
                round.run();
              });
    }
  }

  /** Asks the members that its log names, and any leader that its peer knows of. */
  void send(Membership membership, SeatMessage inquiry) {
    Set<String> names = new LinkedHashSet<>();
    RaftModels.everyone(membership).forEach(member -> names.add(member.getName()));
    ports.directory().check();
    Contact leader = ports.directory().leader();
    if (leader != null) {
      names.add(leader.getName());
    }
    names.remove(ports.raftTransport().contact().getName());
    for (String name : names) {
      ports.raftTransport().send(Member.newBuilder().setName(name).build(), inquiry.toBuilder());
    }
  }

  /** Counts a round, and says whether enough have gone unanswered. */
  boolean inVain() {
    return ++unanswered > ROUNDS_BEFORE_WAKING;
  }

  void countAfresh() {
    unanswered = 0;
  }
}

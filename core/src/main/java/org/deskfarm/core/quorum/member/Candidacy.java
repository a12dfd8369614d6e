package org.deskfarm.core.quorum.member;

import org.deskfarm.core.env.Link;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.SeatAcceptance;
import org.deskfarm.format.wire.SeatMessage;
import org.jspecify.annotations.Nullable;

/** A peer's answer to {@link Invitations}: the id under which it would next be a member. */
final class Candidacy {
  private final SeatPorts ports;
  private boolean willing;
  private Member offered;

  /** Takes up the last invitation that came while the peer still held a log. */
  private @Nullable Runnable deferred;

  Candidacy(SeatPorts ports, boolean willing) {
    this.ports = ports;
    this.willing = willing;
    offered = draw();
  }

  boolean isAddressed(SeatMessage message) {
    return message.getTo() == offered.getId();
  }

  /** An id is used for one log only. */
  Member take() {
    Member taken = offered;
    offered = draw();
    return taken;
  }

  void withdraw() {
    willing = false;
  }

  /** Only for a peer that holds no log. */
  void answer(Link link, SeatMessage invitation) {
    if (willing && ports.disk().writable() && invitation.getEpoch() >= ports.directory().epoch()) {
      var acceptance =
          SeatMessage.newBuilder()
              .setAcceptance(SeatAcceptance.newBuilder().setSealed(ports.disk().sealed()));
      ports.raftTransport().answer(link, invitation, acceptance.setFrom(offered.getId()));
    }
  }

  void defer(Runnable invited) {
    deferred = invited;
  }

  void resume() {
    Runnable invited = deferred;
    deferred = null;
    if (invited != null) {
      invited.run();
    }
  }

  private Member draw() {
    long id = ports.loop().random().nextLong() | 1;
    return Member.newBuilder().setName(ports.raftTransport().contact().getName()).setId(id).build();
  }
}

package org.deskfarm.core.quorum.member;

import com.google.protobuf.ByteString;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.quorum.log.Lineages;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.core.quorum.raft.RaftStateMachine;
import org.deskfarm.core.quorum.raft.RecentLog;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.Keep;
import org.deskfarm.format.wire.Kept;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RecoveryMessage;
import org.jspecify.annotations.Nullable;

/** The leader's stream of pieces to one keeper, with one question under way at a time. */
final class KeeperFeed {
  private static final long REPEAT_MILLIS = 500;

  /** A keeper that says nothing for this long is taken to be away, and is not waited for. */
  private static final long SILENT_MILLIS = 1_000;

  /** A disk that takes longer than this over one piece is failing. */
  private static final long STUCK_MILLIS = 10_000;

  private static final long GONE_MILLIS = 5_000;

  /** If no member agrees with the leader for this long, its snapshot is better than none. */
  private static final long AUDIT_MILLIS = 5_000;

  private static final long AUDITED_BYTES_PER_MILLI = 20_000;

  final Contact contact;

  private final SeatPorts ports;
  private final RaftStateMachine machine;
  private final AgreedClock clock;
  private final StateAudit audit;
  private final MembershipManager members;
  private @Nullable Link link;
  private @Nullable Kept kept;
  private @Nullable CopyLabel sent;

  /** The snapshot that is being sent, and how many of its parts the keeper has. */
  private RecentLog.@Nullable Base base;

  private int baseParts;
  private long baseChosenAt;
  private long serial;
  private boolean asking;
  private long askedAt;
  private long repeatedAt;
  private int repeats;

  /** How often the keeper has dropped its draft since it last had a whole copy. */
  private int failures;

  private boolean refused;

  KeeperFeed(
      SeatPorts ports,
      RaftStateMachine machine,
      AgreedClock clock,
      MembershipManager members,
      Contact contact) {
    audit = members.audit;
    this.members = members;
    this.ports = ports;
    this.machine = machine;
    this.clock = clock;
    this.contact = contact;
    serial = ports.loop().random().nextLong();
    ask(Keep.newBuilder());
  }

  boolean uses(Link other) {
    return other.equals(link);
  }

  boolean everAnswered() {
    return kept != null;
  }

  /** Silent, or unable to store. It goes by repeats, so a leader that was paused blames nobody. */
  boolean gone() {
    return refused || Math.max(repeats, failures) >= GONE_MILLIS / REPEAT_MILLIS;
  }

  /** Whether the keeper's copy is of this history, and has reached this index. */
  boolean has(long index) {
    return kept != null
        && !kept.getDraft()
        && continuable(kept)
        && kept.getLast().getPosition().getIndex() >= index;
  }

  /** Whether its copy or draft can be brought up to date, or the keeper has yet to say. */
  boolean following() {
    return kept == null || base != null || continuable(kept);
  }

  /** Whether the keeper's copy begins with a snapshot at this index, or a later one. */
  boolean beginsAt(long index) {
    return kept != null && has(index) && kept.getLast().getBase().getIndex() >= index;
  }

  boolean worthWaitingFor() {
    return following() && !refused && Math.max(repeats, failures) < SILENT_MILLIS / REPEAT_MILLIS;
  }

  boolean drafting() {
    return base != null || (kept != null && kept.getDraft() && continuable(kept));
  }

  /**
   * Whether a later snapshot would make its copy fit to be believed, or shorter. It isn't worth
   * shortening with one that may have this PC's damage in it.
   */
  boolean outdated() {
    long latest = machine.recent.base().position().getIndex();
    return kept != null
        && !drafting()
        && (kept.getRevokedSealer()
            || (kept.getLast().getBase().getIndex() < latest && audit.confirms(latest)));
  }

  void startAfresh() {
    base = machine.recent.base();
    baseParts = 0;
    baseChosenAt = ports.loop().now();
    audit.demand(base.position().getIndex());
    advance();
  }

  /** Returns whether the keeper still lacks something that it should have at once. */
  boolean answered(Kept answer) {
    if (!asking || answer.getSerial() != serial) {
      return false;
    }
    asking = false;
    // A draft that is current would have been installed, had the keeper no copy of a later history.
    refused = answer.getDraft() && SealedCopy.current(answer.getLast()) && isOwn(answer);

    repeats = sent == null || answer.getLast().equals(sent) ? 0 : repeats;
    kept = answer;
    if (sent != null && !answer.hasLast()) {
      failures++;
    } else if (!answer.getDraft()) {
      failures = 0;
    }
    if (base != null && sent != null && sent.getBase().equals(base.position())) {
      if (answer.getDraft() && answer.getLast().equals(sent)) {
        baseParts = sent.getNumber() + 1;
      } else if (!answer.getDraft() || !SealedCopy.follows(sent, answer.getLast())) {
        baseParts = 0;
      }
      base = baseParts < base.parts().size() ? base : null;
    }
    return base != null || !SealedCopy.current(answer.getLast());
  }

  /** Whether the keeper has found that this leader's history lacks a change which it keeps. */
  boolean disowns(Kept answer) {
    return answer.getDisowns() && isOwn(answer);
  }

  /** A draft outlasts its leader, and what the keeper says of it is no verdict on the next one. */
  private boolean isOwn(Kept answer) {
    return Lineages.endAlike(answer.getLast().getLineage(), members.wholeLineage());
  }

  /** The keeper is awake, and its disk is at work on the piece. */
  void storing(long piece) {
    if (asking && piece == serial && kept != null && ports.loop().now() - askedAt < STUCK_MILLIS) {
      repeats = 0;
    }
  }

  /** Sends the next piece, if there is one and the last has been answered. */
  void advance() {
    if (asking || kept == null) {
      return;
    }
    CopyLabel last = kept.getLast();
    if (base != null) {
      Position at = base.position();
      // Later leaders would continue the copy, with any damage that this PC's memory has done.
      long patience = AUDIT_MILLIS + base.bytes() / AUDITED_BYTES_PER_MILLI;
      if (!audit.confirms(at.getIndex()) && ports.loop().now() - baseChosenAt < patience) {
        return;
      }
      var label =
          CopyLabel.newBuilder().setBase(at).setBaseParts(base.parts().size()).setNumber(baseParts);
      send(label.setAfter(at).setPosition(at), base.parts().get(baseParts).bytes());
    } else if (continuable(kept)
        && !(SealedCopy.current(last) && last.getPosition().equals(machine.position()))) {
      RecentLog.Stretch next = machine.recent.after(last.getPosition());
      var label =
          last.toBuilder()
              .setNumber(last.getNumber() + 1)
              .setAfter(last.getPosition())
              .setPosition(next.end())
              .setTimeMillis(next.end().equals(machine.position()) ? clock.now() : 0);
      send(label, next.records().toByteString());
    }
  }

  void tick() {
    if (asking && ports.loop().now() - repeatedAt >= REPEAT_MILLIS) {
      repeats++;
      if (link != null && link.pulsedWithin(REPEAT_MILLIS)) {
        // The piece is still arriving. A successor would need a whole snapshot, by as slow a link.
        repeats = (int) Math.min(repeats, SILENT_MILLIS / REPEAT_MILLIS);
      }
      transmit(Keep.newBuilder());
    } else if (base != null) {
      advance();
    }
  }

  private boolean continuable(Kept state) {
    Position end = state.getLast().getPosition();
    return state.hasLast()
        && SealedCopy.whole(state.getLast())
        && end.getEpoch() == machine.position().getEpoch()
        && machine.includes(end)
        && machine.recent.reachesBackTo(end);
  }

  private void send(CopyLabel.Builder label, ByteString content) {
    sent = label.setLineage(members.seating().getLineage()).build();
    ask(Keep.newBuilder().setPiece(ports.shelf().seal(sent, content)));
  }

  private void ask(Keep.Builder keep) {
    asking = true;
    askedAt = ports.loop().now();
    serial++;
    transmit(keep);
  }

  private void transmit(Keep.Builder keep) {
    repeatedAt = ports.loop().now();
    link = ports.network().to(contact);
    CopyDownload.send(link, RecoveryMessage.newBuilder().setKeep(keep.setSerial(serial)));
  }
}

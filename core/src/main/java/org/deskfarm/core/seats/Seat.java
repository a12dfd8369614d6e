package org.deskfarm.core.seats;

import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.roster.Timing;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Membership;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftBallot;
import org.deskfarm.format.wire.SeatCharter;
import org.deskfarm.format.wire.SeatEcho;
import org.deskfarm.format.wire.SeatMessage;
import org.deskfarm.format.wire.SeatVerdict;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running member of the Raft group: a voter or a standby, and at times the leader. */
final class Seat {
  private static final Logger LOG = LoggerFactory.getLogger(Seat.class);

  private static final long TICK_MILLIS = 50;

  /** A gap this long between ticks means that this process itself was stopped. */
  private static final long PAUSE_MILLIS = 350;

  /** A disk this slow is full or failing. */
  private static final long STUCK_DISK_MILLIS = 10_000;

  /** What a leader offers the rest of its peer. */
  record Lead(Replica.Leadership leadership, Reign log, Replica replica) {}

  private final Loop loop;
  private final Courier courier;
  private final Directory directory;
  private final SeatCharter charter;
  private final Member self;
  private final Machine machine;
  private final Consensus consensus;
  private final Elections elections;
  private final Doubt doubt;
  private @Nullable Chair chair;
  private @Nullable Lead lead;
  private long tickedAt;
  private boolean contradicted;
  private boolean leaving;
  private boolean stopped;

  Seat(
      Loop loop,
      Courier courier,
      Directory directory,
      SeatDisk disk,
      StoredSeat stored,
      Replica replica,
      Doubt doubt) {
    this.loop = loop;
    this.doubt = doubt;
    this.courier = courier;
    this.directory = directory;
    charter = stored.charter();
    self = charter.getMember();
    machine = new Machine(loop, replica, charter.getEpoch());
    consensus = new Consensus(loop, disk, stored, machine, this::sendRaft, this::observe);
    elections = new Elections(loop, consensus, self, this::mayStand);
    tickedAt = loop.now();
    elections.giveUp();
    loop.after(TICK_MILLIS, this::tick);
  }

  @Nullable Lead lead() {
    return lead;
  }

  boolean hasLeader() {
    return chair != null || elections.hasLeader();
  }

  Membership membership() {
    return consensus.membership();
  }

  /** Whether the history that has been applied here includes this commit. */
  boolean includes(Position seen) {
    return machine.includes(seen);
  }

  int term() {
    return consensus.term();
  }

  Position end() {
    return consensus.end();
  }

  /** Notes that someone has seen a commit which this history lacks. */
  void contradict() {
    contradicted = true;
  }

  boolean contradicted() {
    return contradicted;
  }

  StoredSeat stored() {
    return consensus.stored();
  }

  /** Asks to be replaced, and goes on voting until then. */
  void leave() {
    leaving = true;
    if (chair != null) {
      consensus.stepDown(0);
    }
  }

  void stop() {
    stopped = true;
    consensus.stop();
    closeChair();
  }

  void receive(Link link, Member from, SeatMessage message) {
    switch (message.getKindCase()) {
      case BEAT -> beaten(link, from, message);
      case ECHO -> {
        if (chair != null && message.getTerm() > consensus.term()) {
          consensus.stepDown(message.getTerm());
        } else if (chair != null) {
          chair.echoed(link, from, message);
        }
      }
      case ACCEPTANCE -> {
        if (chair != null) {
          chair.accepted(from);
        }
      }
      case BALLOT -> {
        if (coversSeen(message.getBallot())) {
          consensus.receive(from, message);
        }
      }
      case APPENDED -> {
        consensus.receive(from, message);
        if (chair != null) {
          chair.progressed(from);
        }
      }
      case APPEND, VOTE, SNAPSHOT_PART, SNAPSHOT_PULL -> consensus.receive(from, message);
      default -> {}
    }
  }

  /** If this member leads a quorum, tells one that is out of touch whether it still belongs. */
  void judge(Link link, Member asker, SeatMessage inquiry) {
    Chair judge = chair;
    if (lead != null && judge != null) {
      lead.log()
          .read(
              () -> {
                // A history that lacks what the asker has seen is in no position to erase its log.
                if (inquiry.getEpoch() <= charter.getEpoch()
                    && includes(inquiry.getInquiry().getSeen())) {
                  var verdict = SeatVerdict.newBuilder().setRemoved(!judge.includes(asker));
                  courier.answer(link, inquiry, SeatMessage.newBuilder().setVerdict(verdict));
                }
              });
    }
  }

  void broken(Link link) {
    elections.broken(link);
    if (chair != null) {
      chair.broken(link);
    }
    if (lead != null) {
      lead.leadership().broken(link);
    }
  }

  private void beaten(Link link, Member from, SeatMessage message) {
    if (message.getTerm() > consensus.term() && consensus.leading()) {
      consensus.stepDown(message.getTerm());
    }
    if (message.getTerm() >= consensus.term()) {
      if (message.getBeat().getResigned()) {
        elections.giveUp();
      } else {
        elections.heard(link, from);
      }
    }
    var echo =
        SeatEcho.newBuilder()
            .setBeat(message.getBeat().getNumber())
            .setStanding(retiring() ? SeatEcho.Standing.RETIRING : SeatEcho.Standing.SERVING);
    courier.answer(link, message, SeatMessage.newBuilder().setTerm(consensus.term()).setEcho(echo));
  }

  private boolean retiring() {
    return leaving || consensus.diskLagMillis() > STUCK_DISK_MILLIS;
  }

  private boolean mayStand() {
    return !stopped
        && !retiring()
        && !doubt.beforeFence(consensus.end())
        && consensus.membership().getVotersList().contains(self);
  }

  /**
   * Every rightful leader has every commit. So a log that ends before a commit that some peer has
   * seen gets no vote, even if old disks would give it a majority.
   */
  private boolean coversSeen(RaftBallot ballot) {
    Position end = Positions.of(charter.getEpoch(), ballot.getLastTerm(), ballot.getLastIndex());
    return !Positions.before(end, directory.rumoured()) && !doubt.passesOver(end);
  }

  private void sendRaft(Member to, SeatMessage.Builder message) {
    if (message.hasVote() && message.getVote().getGranted()) {
      elections.backed(message.getVote().getTrial());
    }
    if (!message.hasBallot() || coversSeen(message.getBallot())) {
      courier.send(to, message.setEpoch(charter.getEpoch()).setFrom(self.getId()));
    }
  }

  private void observe() {
    elections.observe();
    if (machine.includes(directory.seen())) {
      directory.see(machine.position());
    }
    if (chair != null && !(consensus.leading() && consensus.term() == chair.term())) {
      closeChair();
      elections.giveUp();
    }
    if (chair == null && consensus.leading()) {
      chair = new Chair(loop, consensus, courier, directory, charter);
    }
    if (chair != null) {
      if (lead == null && machine.reigning()) {
        LOG.info("This peer now leads the cluster (term {})", consensus.term());
        var log = new Reign(loop, consensus, machine, chair);
        lead = new Lead(machine.replica().lead(log), log, machine.replica());
        chair.open(lead.leadership());
      }
      chair.observe();
    }
  }

  private void closeChair() {
    if (chair != null) {
      chair.close();
      chair = null;
    }
    if (lead != null) {
      LOG.info("This peer no longer leads the cluster");
      Lead ended = lead;
      lead = null;
      ended.log().end();
      ended.leadership().depose();
      directory.suspect();
    }
  }

  private void tick() {
    if (stopped) {
      return;
    }
    loop.after(TICK_MILLIS, this::tick);
    if (loop.now() - tickedAt > PAUSE_MILLIS) {
      elections.paused();
      if (chair != null) {
        chair.paused();
      }
    }
    tickedAt = loop.now();
    if (chair == null) {
      elections.tick(Timing.allowanceMillis(directory.size()));
    } else if (chair.hasQuorum() && !retiring()) {
      chair.tick();
    } else {
      consensus.stepDown(0);
    }
  }
}

package org.deskfarm.core.quorum.member;

import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.client.Heirs;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.raft.Consensus;
import org.deskfarm.core.quorum.raft.Elections;
import org.deskfarm.core.quorum.raft.LeaderProbe;
import org.deskfarm.core.quorum.raft.RaftStateMachine;
import org.deskfarm.core.quorum.raft.RaftTransport;
import org.deskfarm.core.quorum.raft.StoredSeat;
import org.deskfarm.format.wire.Contact;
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

  /** A leader that is unfit asks to be replaced for this long, and doesn't stand meanwhile. */
  private static final long STAND_DOWN_MILLIS = 5_000;

  /** The next leader may be cut off from the same peers, or be starved by the same work. */
  private static final long HANDOVER_GAP_MILLIS = 60_000;

  /** What a leader offers the rest of its peer. */
  record Lead(
      Replica.Leadership leadership,
      LeaderLog log,
      MetadataBackupSender backupSender,
      Acknowledgements acknowledgements) {}

  private final Loop loop;
  private final RaftTransport raftTransport;
  private final Directory directory;
  private final SeatCharter charter;
  private final Member self;
  private final RaftStateMachine machine;
  private final Consensus consensus;
  private final Elections elections;
  private final StaleLogGuard doubt;
  private final SeatPorts ports;
  private final AgreedClock clock;
  private final LeaderProbe probe;
  private long standingDownUntil = Long.MIN_VALUE;
  private long handedOverAt = Long.MIN_VALUE / 2;
  private @Nullable MembershipManager membershipManager;
  private @Nullable Lead lead;
  private long tickedAt;
  private boolean contradicted;
  private boolean outvoted;
  private boolean established;
  private boolean leaving;
  private boolean stopped;

  Seat(SeatPorts ports, StoredSeat stored, StaleLogGuard doubt) {
    this.ports = ports;
    this.doubt = doubt;
    loop = ports.loop();
    raftTransport = ports.raftTransport();
    directory = ports.directory();
    ports.shelf().prepareToSeal();
    clock = new AgreedClock(loop);
    probe = new LeaderProbe(loop, ports.network(), directory::size);
    charter = stored.charter();
    established = !charter.hasOrigin();
    self = charter.getMember();
    machine =
        new RaftStateMachine(
            loop, ports.replicas().get(), raftTransport.release(), charter.getEpoch());
    machine.onReplay(stored.end().getIndex(), ports.disk()::replaying);
    consensus = new Consensus(loop, ports.disk(), stored, machine, this::sendRaft, this::observe);
    elections = new Elections(loop, consensus, self, this::mayStand);
    tickedAt = loop.now();
    elections.giveUp();
    loop.after(TICK_MILLIS, this::tick);
  }

  @Nullable Lead lead() {
    return lead;
  }

  boolean hasLeader() {
    return membershipManager != null || elections.hasLeader();
  }

  /** The name of the leader that it follows, or "". */
  String followed() {
    Member leader = elections.leader();
    return leader == null ? "" : leader.getName();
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
  void contradict(Position seen) {
    contradicted = true;
    if (membershipManager != null) {
      membershipManager.showBranchOf(seen);
    }
  }

  boolean contradicted() {
    return contradicted;
  }

  /** Whether most voters have agreed on a state that is not this member's. */
  boolean outvoted() {
    return outvoted;
  }

  /** The last entry applied. */
  Position applied() {
    return machine.position();
  }

  StoredSeat stored() {
    return consensus.stored();
  }

  RaftStateMachine machine() {
    return machine;
  }

  /** Notes on disk that the epoch is no longer a {@link LoneEpoch}. */
  void establish() {
    consensus.amend(charter.toBuilder().clearOrigin().build());
    established = true;
    announceRelease();
  }

  /** A lone epoch may yet give way to one that has switched. */
  private void announceRelease() {
    if (established) {
      directory.announceRelease(machine.release.getVersion(), charter.getEpoch());
    }
  }

  /** Asks to be replaced, and goes on voting until then. */
  void leave() {
    leaving = true;
    if (membershipManager != null) {
      consensus.stepDown(0);
    }
  }

  void stop() {
    stopped = true;
    consensus.stop();
    closeChair();
  }

  /** Someone has tried the leader of this term, and had no answer. */
  void complained(Identity complainant, long term) {
    Member member = elections.leader();
    Contact leader = member == null ? null : directory.addresses().find(member.getName());
    if (membershipManager == null && leader != null && term == consensus.term()) {
      probe.complained(complainant, leader, term);
    }
  }

  /** Something has come straight from a caller, {@code anew} if over a new connection. */
  void reachedBy(Identity caller, boolean anew) {
    if (membershipManager != null) {
      membershipManager.reachability.reachedBy(caller, anew);
    }
  }

  void receive(Link link, Member from, SeatMessage message) {
    clock.heard(from, message.getClockMillis());
    switch (message.getKindCase()) {
      case BEAT -> beaten(link, from, message);
      case ECHO -> {
        if (membershipManager != null && message.getTerm() > consensus.term()) {
          consensus.stepDown(message.getTerm());
        } else if (membershipManager != null) {
          StateAudit audit = membershipManager.audit;
          membershipManager.echoed(link, from, message);
          outvoted |= audit.isOutvoted(self);
        }
      }
      case ACCEPTANCE -> {
        if (membershipManager != null) {
          membershipManager.accepted(from, message.getAcceptance().getSealed());
        }
      }
      case BALLOT -> {
        if (coversSeen(message.getBallot())) {
          consensus.receive(from, message);
        }
      }
      case APPENDED -> {
        consensus.receive(from, message);
        if (membershipManager != null) {
          membershipManager.progressed(from);
        }
      }
      case APPEND, VOTE, SNAPSHOT_PART, SNAPSHOT_PULL -> consensus.receive(from, message);
      default -> {}
    }
  }

  /** If this member leads a quorum, tells one that is out of touch whether it still belongs. */
  void judge(Link link, Member asker, SeatMessage inquiry) {
    MembershipManager judge = membershipManager;
    boolean whole = inquiry.getInquiry().getWantsWholeLineage();
    // This takes no quorum, since the asker may be needed for one.
    if (judge != null && whole) {
      judge.tellWholeLineage(asker);
      judge.showBranchOf(inquiry.getInquiry().getSeen());
    }
    if (lead != null && judge != null) {
      lead.log()
          .read(
              () -> {
                // A history that lacks what the asker has seen is in no position to erase its log.
                if (inquiry.getEpoch() <= charter.getEpoch()
                    && includes(inquiry.getInquiry().getSeen())) {
                  var verdict = SeatVerdict.newBuilder().setRemoved(!judge.includes(asker));
                  raftTransport.answer(
                      link,
                      inquiry,
                      SeatMessage.newBuilder()
                          .setVerdict(verdict)
                          .setLineage(whole ? judge.wholeLineage() : judge.seating().getLineage()));
                }
              });
    }
  }

  /** Whether this member leads, and knows that another process runs beside this one. */
  boolean knowsTwinOf(Member member, long boot) {
    return membershipManager != null && membershipManager.duplicates.runsBeside(member, boot);
  }

  void broken(Link link) {
    elections.broken(link);
    if (membershipManager != null) {
      membershipManager.broken(link);
    }
    if (lead != null) {
      lead.leadership().broken(link);
      lead.backupSender().broken(link);
      lead.acknowledgements().reviewSoon();
    }
  }

  private void beaten(Link link, Member from, SeatMessage message) {
    if (message.getTerm() > consensus.term() && consensus.leading()) {
      consensus.stepDown(message.getTerm());
    }
    if (message.getTerm() >= consensus.term()) {
      if (message.getBeat().getResigned()) {
        handedOverAt = message.getBeat().getUnfit() ? loop.now() : handedOverAt;
        elections.giveUp();
      } else {
        elections.heard(link, from);
        clock.told(message.getBeat().getAgreedMillis());
        machine.digests.want(message.getBeat().getAuditIndex());
        outvoted |= message.getBeat().getOutvoted();
        Contact leader =
            message.getBeat().getProbe() ? directory.addresses().find(from.getName()) : null;
        if (leader != null) {
          probe.probe(leader, message.getTerm());
        }
      }
    }
    var echo =
        SeatEcho.newBuilder()
            .setBeat(message.getBeat().getNumber())
            .setStarvedPercent(loop.starvedPercent())
            .setStanding(retiring() ? SeatEcho.Standing.RETIRING : SeatEcho.Standing.SERVING);
    probe.describe(echo, message.getTerm());
    machine.digests.describe(echo);
    raftTransport.answer(
        link, message, SeatMessage.newBuilder().setTerm(consensus.term()).setEcho(echo));
  }

  private boolean retiring() {
    return leaving || loop.now() < standingDownUntil || diskIsStuck();
  }

  boolean diskIsStuck() {
    return consensus.diskLagMillis() > STUCK_DISK_MILLIS;
  }

  boolean mayStand() {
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
      raftTransport.send(to, message.setEpoch(charter.getEpoch()).setFrom(self.getId()));
    }
  }

  private void observe() {
    elections.observe();
    directory.noteSwitch(machine.lastSwitch());
    if (machine.includes(directory.seen())) {
      directory.see(machine.position());
    }
    if (membershipManager != null
        && !(consensus.leading() && consensus.term() == membershipManager.term())) {
      closeChair();
      elections.giveUp();
    }
    if (membershipManager == null && consensus.leading()) {
      membershipManager = new MembershipManager(ports, consensus, clock, charter, machine.digests);
    }
    if (membershipManager != null) {
      if (lead == null && machine.reigning() && !machine.superseded()) {
        LOG.info("This peer now leads the cluster (term {})", consensus.term());
        announceRelease();
        var backupSender = new MetadataBackupSender(ports, machine, clock, membershipManager);
        var acknowledgements =
            new Acknowledgements(loop, consensus, machine, membershipManager, backupSender);
        var log =
            new LeaderLog(
                ports,
                consensus,
                machine,
                membershipManager,
                clock,
                acknowledgements,
                backupSender);
        lead = new Lead(machine.replica().lead(log), log, backupSender, acknowledgements);
        backupSender.open(lead.leadership());
        membershipManager.open(lead.leadership());
      }
      membershipManager.observe();
    }
    if (lead != null) {
      lead.acknowledgements().reviewSoon();
    }
  }

  private void closeChair() {
    if (membershipManager != null) {
      membershipManager.close(handedOverAt == loop.now());
      membershipManager = null;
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
    loop.punctually(TICK_MILLIS, this::tick);
    if (loop.now() - tickedAt > PAUSE_MILLIS) {
      elections.paused();
      if (membershipManager != null) {
        membershipManager.paused();
      }
    }
    tickedAt = loop.now();
    machine.digests.reached(consensus.commitIndex());
    if (membershipManager == null) {
      elections.tick(directory.allowanceMillis(), Heirs.count(directory.size()));
      return;
    }
    standDownIfUnfit(membershipManager);
    if (!membershipManager.hasQuorum() || retiring()) {
      LOG.info(
          "This peer steps down: {}",
          retiring() ? "it asks to be replaced" : "too few seats answer");
      consensus.stepDown(0);
      return;
    }
    membershipManager.tick();
    if (lead != null) {
      consensus.hastenSnapshot();
      lead.backupSender().tick();
      lead.acknowledgements().reviewSoon();
    }
  }

  private void standDownIfUnfit(MembershipManager own) {
    if (own.reachability.takesNoConnections()) {
      standDown("the other seats can't open new connections to it; check its firewall and clock");
    } else if (loop.now() - handedOverAt > HANDOVER_GAP_MILLIS && own.cutOffFromMany()) {
      handedOverAt = loop.now();
      standDown("many peers reach the other seats, but not it");
    } else if (loop.now() - handedOverAt > HANDOVER_GAP_MILLIS && own.starved()) {
      handedOverAt = loop.now();
      standDown(
          "its PC keeps it from running "
              + loop.starvedPercent()
              + "% of the time; it may be swapping");
    } else if (own.yielding()) {
      standDown("it has been set aside for computing wrongly");
    }
  }

  private void standDown(String why) {
    LOG.warn("This peer gives up leading: {}", why);
    standingDownUntil = loop.now() + STAND_DOWN_MILLIS;
  }
}

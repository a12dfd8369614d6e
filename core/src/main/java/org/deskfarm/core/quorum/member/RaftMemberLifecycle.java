package org.deskfarm.core.quorum.member;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.core.quorum.raft.BranchGuard;
import org.deskfarm.core.quorum.raft.Checkpoint;
import org.deskfarm.core.quorum.raft.LoggedState;
import org.deskfarm.core.quorum.raft.RaftStateMachine;
import org.deskfarm.core.quorum.raft.RaftTransport;
import org.deskfarm.core.quorum.raft.StoredSeat;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.CopyHead;
import org.deskfarm.format.wire.Electorate;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Membership;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.SeatCharter;
import org.deskfarm.format.wire.SeatEcho;
import org.deskfarm.format.wire.SeatInquiry;
import org.deskfarm.format.wire.SeatMessage;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.format.wire.SeatVerdict;
import org.deskfarm.format.wire.SeatVote;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A peer's part in the Raft group over time: none, a log found on disk, or a running seat.
 *
 * <p>A log found on disk may be an old copy, and nothing in it can tell. So it lies dormant until a
 * leader has made that harmless ({@link Readmissions}), or until no quorum answers.
 */
final class RaftMemberLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMemberLifecycle.class);

  private final Loop loop;
  private final RaftTransport raftTransport;
  private final Directory directory;
  private final SeatDisk disk;
  private final SeatPorts ports;
  private final LogOnDisk onDisk;
  private final Candidacy candidacy;
  private final MembershipProbe inquiries;
  private final StaleLogGuard doubt;
  private final BranchGuard branch;
  private final ReplayPause pause;

  /** Null if the peer holds no log. Otherwise exactly one of the next two is set. */
  private @Nullable SeatCharter charter;

  private @Nullable StoredSeat dormant;
  private @Nullable Seat seat;
  private @Nullable LoneEpoch lone;

  /** Why the log will never vote again. */
  private @Nullable String distrust;

  private boolean frozen;

  /** The office has gone on to a later release, so this process takes no further part. */
  private boolean handedOver;

  /** The log for that release is not yet on the disk, so it is too soon to stop this process. */
  private boolean handingOver;

  /** The log was found with records that only another release can apply. */
  private boolean foreign;

  private boolean erasing;
  private @Nullable Runnable left;

  RaftMemberLifecycle(SeatPorts ports, boolean willing) {
    this.ports = ports;
    loop = ports.loop();
    raftTransport = ports.raftTransport();
    directory = ports.directory();
    disk = ports.disk();
    onDisk = new LogOnDisk(disk);
    inquiries = new MembershipProbe(ports, this::inquire);
    doubt = new StaleLogGuard(loop);
    branch = new BranchGuard(directory);
    pause = new ReplayPause(loop);
    directory.onBranchChange(() -> loop.execute(this::retireIfStray));
    candidacy = new Candidacy(ports, willing);
  }

  void start() {
    dormant = onDisk.load();
    if (onDisk.damaged()) {
      distrust("its log is damaged");
    }
    pause.begin(disk.stops());
    if (pause.lasts()) {
      LOG.warn("This seat does not vote yet: {}", pause.reason());
    }
    if (dormant != null) {
      charter = dormant.charter();
      foreign = !LoggedState.replays(raftTransport.release(), dormant.batches());
      lone = loneEpochOf(charter);
      if (distrust == null) {
        doubt.begin(dormant);
      }
      if (onDisk.copied()) {
        LOG.warn(
            "This seat's log is a copy, as from a backup. It will vote once a leader lets it, or"
                + " all the other seats are on.");
        doubt.copied(dormant);
      }
      branch.found(dormant);
      retireIfStray();
      inquire();
    } else if (onDisk.founding() && directory.epoch() == 0) {
      begin(StoredSeat.founding(1, candidacy.take(), ports.replicas().get().snapshot()));
    }
  }

  @Nullable Seat seat() {
    return seat;
  }

  /** Whether the peer has a log that votes, or will if it is needed. */
  boolean seated() {
    return charter != null
        && distrust == null
        && doubt.mayWake()
        && !unheardOf()
        && !pause.lasts()
        && isOfThisRelease();
  }

  /** Why a peer that has a log can't vote. Otherwise empty. */
  String abstention() {
    if (handingOver) {
      return "";
    } else if (stopped()) {
      return "it lacks deskfarm "
          + directory.lastSwitch().getRelease()
          + (directory.lastSwitch().getOrLater()
              ? " or later, which the office has stopped for"
              : ", which the office has switched to");
    } else if (!isOfThisRelease()) {
      return "only the release that wrote its log can replay it. Install that one again beside"
          + " this, and then use `deskfarm admin switch`";
    } else if (distrust != null) {
      return distrust + ". It votes again once it has a leader, or after `deskfarm admin recover`";
    } else if (seat != null && seat.diskIsStuck()) {
      return "its disk is full or failing, so it can't write its log";
    } else if (pause.lasts()) {
      return pause.reason();
    } else if (unheardOf()) {
      return "nobody has heard of the recovery that it began. Run `deskfarm admin recover` again";
    }
    return charter == null || doubt.mayWake() ? "" : doubt.reason();
  }

  /** Only while {@link #seated}. */
  Electorate electorate() {
    var electorate = Electorate.newBuilder().setEnd(end()).setAwaited(directory.rumoured());
    membership().getVotersList().forEach(voter -> electorate.addVoters(voter.getName()));
    return electorate.build();
  }

  /** A {@link LoneEpoch} that doesn't run passes for its origin's. */
  long epoch() {
    if (lone != null && seat == null) {
      return lone.origin().getPosition().getEpoch();
    }
    return charter == null ? 0 : charter.getEpoch();
  }

  /** The log, whether it votes or not, unless it holds no state yet. */
  @Nullable StoredSeat stored() {
    StoredSeat stored = seat != null ? seat.stored() : dormant;
    return stored == null || stored.parts().isEmpty() ? null : stored;
  }

  LogOnDisk onDisk() {
    return onDisk;
  }

  /**
   * The entry of the log that this peer has twice been stopped in and has yet to get past, or 0.
   */
  long fatalEntry() {
    return pause.entry();
  }

  /** Takes no part in Raft until {@link #thaw}, so that the log stays as it is. */
  void freeze() {
    frozen = true;
    if (seat != null) {
      stopSeat(seat);
      doubt.begin(requireNonNull(dormant));
    }
  }

  void thaw() {
    frozen = stopped();
    inquiries.countAfresh();
  }

  /** Whether it has handed over, and founded no epoch since. */
  private boolean stopped() {
    return handedOver && seat == null;
  }

  /**
   * Whether a recovery has since begun the epoch of this log, which this release can replay. That
   * calls a switch off, but release 0.4.0 kept its note of it. A lone epoch may yet give way.
   */
  boolean outlives(Position switched) {
    return charter != null
        && !handedOver
        && !foreign
        && !charter.hasOrigin()
        && charter.getEpoch() > switched.getEpoch();
  }

  /** The office runs this release. Returns whether the peer had handed over to another. */
  boolean takeBack() {
    boolean had = handedOver;
    handedOver = false;
    return had;
  }

  /** Stops, and leaves the log as the next release needs it. */
  void handOver(Position switched, Runnable done) {
    handingOver |= !handedOver;
    handedOver = true;
    Seat running = seat;
    freeze();
    long index = dormant == null ? 0 : Checkpoint.dueAt(dormant, switched);
    // A doubtful log that is written anew would pass for a sound one.
    if (dormant != null && distrust == null && !onDisk.copied() && index > 0) {
      RaftStateMachine machine =
          running != null
              ? running.machine()
              : new RaftStateMachine(
                  loop,
                  ports.replicas().get(),
                  raftTransport.release(),
                  dormant.charter().getEpoch());
      dormant = Checkpoint.at(index, dormant, machine);
      onDisk.replace(dormant.records(), false);
    }
    disk.sync(
        () -> {
          handingOver = false;
          done.run();
        });
  }

  /**
   * A log that ends before the switch is never replayed: it can't be elected, and every leader's
   * snapshot lies beyond it.
   */
  private boolean isOfThisRelease() {
    if (stopped() || !foreign || dormant == null) {
      return !stopped();
    }
    Position switched = directory.lastSwitch().getPosition();
    return dormant.charter().getEpoch() == switched.getEpoch()
        && dormant.snapshot().getIndex() < switched.getIndex()
        && Checkpoint.dueAt(dormant, switched) == 0;
  }

  /** Begins a new history from this state, as its only member. */
  void found(long epoch, List<ByteString> state, CopyHead origin) {
    begin(StoredSeat.founding(epoch, candidacy.take(), state).madeFrom(origin));
    requireNonNull(lone).ordered();
  }

  @Nullable LoneEpoch lone() {
    return lone;
  }

  /** Whether the log is of a {@link LoneEpoch} that may not run. */
  boolean unheardOf() {
    return lone != null && (!lone.mayRun() || directory.isVoid(lone.epoch()));
  }

  void suspendIfUnheardOf() {
    if (seat != null && unheardOf()) {
      LOG.warn("No other PC has joined the epoch that this peer founded, so it stops leading it");
      stopSeat(seat);
    }
  }

  /** Another PC joins the running epoch, or a client changes it. */
  void establish() {
    if (lone != null) {
      lone = null;
      requireNonNull(seat).establish();
      directory.keepTrial();
    }
  }

  private @Nullable LoneEpoch loneEpochOf(SeatCharter own) {
    return own.hasOrigin() ? new LoneEpoch(loop, own.getEpoch(), own.getOrigin()) : null;
  }

  void leave(Runnable done) {
    left = done;
    candidacy.withdraw();
    if (seat == null) {
      done.run();
    } else {
      seat.leave();
    }
  }

  void receive(Link link, SeatMessage message) {
    if (frozen) {
      return;
    }
    Member from =
        Member.newBuilder().setName(link.remote().name()).setId(message.getFrom()).build();
    if (!raftTransport.admit(link, from, message)) {
      if (message.hasInquiry()) {
        // Any verdict keeps it dormant. This one may also stop it for good, so it takes proof.
        boolean twin = seat != null && seat.knowsTwinOf(from, message.getBoot());
        var verdict = SeatVerdict.newBuilder().setTwin(twin);
        raftTransport.answer(link, message, SeatMessage.newBuilder().setVerdict(verdict));
      }
      return;
    }
    if (message.hasBeat() && charter == null && candidacy.isAddressed(message)) {
      begin(StoredSeat.joining(message.getEpoch(), candidacy.take(), from));
    }
    boolean ours = charter != null && message.getTo() == charter.getMember().getId();
    if (ours && !heeds(link, message)) {
      return;
    }
    boolean forgetful = ours && message.hasBeat() && distrust == null && hasForgotten(message);
    // A known copy is harmless already, and is needed if this leader has no quorum to replace it.
    if (forgetful && !onDisk.copied()) {
      retire("its log is an old copy");
    }
    if (message.hasInvitation()) {
      invited(link, message);
    } else if (message.hasInquiry()) {
      doubt.heard(from.getName(), message.getInquiry().getEnd());
      if (seat != null) {
        seat.judge(link, from, message);
      }
    } else if (ours && message.hasVerdict()) {
      judged(link, from, message);
    } else if (ours && seat != null) {
      seat.receive(link, from, message);
      retireIfOutvoted();
    } else if (message.hasBeat()) {
      boolean welcome = ours && !forgetful && readmissible();
      var standing = welcome ? SeatEcho.Standing.DORMANT : SeatEcho.Standing.LAPSED;
      var echo = SeatEcho.newBuilder().setStanding(standing);
      raftTransport.answer(link, message, SeatMessage.newBuilder().setEcho(echo));
    }
  }

  /** False for a message from a leader that could take a commit out of this log. */
  private boolean heeds(Link link, SeatMessage message) {
    boolean removal = message.getVerdict().getRemoved();
    if (!message.hasBeat() && !removal) {
      return seat == null || !branch.holdsBack(message, seat.applied());
    }
    // The echo tells a deposed leader of the later term.
    if (seat != null && message.hasBeat() && message.getTerm() < seat.term()) {
      return true;
    }
    if (branch.refuses(message)) {
      directory.tell(link);
      return false;
    }
    boolean submits = removal || distrust == null;
    if (submits && branch.needsWholeLineage(message)) {
      SeatMessage.Builder question = inquiry(requireNonNull(charter));
      question.getInquiryBuilder().setWantsWholeLineage(true);
      raftTransport.send(link, question);
      return false;
    }
    if (submits && branch.submitTo(message)) {
      onDisk.setAside(this::log);
    }
    return true;
  }

  private void retireIfStray() {
    if (charter != null
        && distrust == null
        && branch.strays(log(), seat != null ? seat.applied() : log().base())) {
      retire(
          "its log is of a history that lacks changes which other PCs have, as after a restore"
              + " from a backup");
    }
  }

  private StoredSeat log() {
    return seat != null ? seat.stored() : requireNonNull(dormant);
  }

  /** Its snapshot on disk may have the damage too, so a restart would not cure it. */
  private void retireIfOutvoted() {
    if (seat != null && seat.outvoted()) {
      retire(
          "its copy of the catalogue differs from the others', so this PC's memory may be faulty");
    }
  }

  /** Whether a leader holds an acknowledgement of entries that this log doesn't have. */
  private boolean hasForgotten(SeatMessage beat) {
    int term = seat != null ? seat.term() : requireNonNull(dormant).vote().getTerm();
    return beat.getTerm() >= term && beat.getBeat().getAcknowledged() > end().getIndex();
  }

  private Position end() {
    return seat != null ? seat.end() : requireNonNull(dormant).end();
  }

  private Membership membership() {
    return seat != null ? seat.membership() : requireNonNull(dormant).membership();
  }

  private boolean readmissible() {
    return dormant != null
        && distrust == null
        && !pause.lasts()
        && isOfThisRelease()
        && onDisk.belongsAt(raftTransport.contact(), dormant);
  }

  private void judged(Link link, Member judge, SeatMessage message) {
    SeatVerdict verdict = message.getVerdict();
    inquiries.countAfresh();
    if (verdict.getRemoved() && left != null && othersWithCatalogue() < Acknowledgements.ENOUGH) {
      // It is one of too few copies, and will be erased when this peer is back.
      retire("it has been replaced");
      disk.sync(left);
    } else if (verdict.getRemoved()) {
      List<Long> unused = lone == null ? List.of() : List.of(lone.epoch());
      erase(lone != null || message.getLineage().getEpoch() > epoch());
      if (!unused.isEmpty()) {
        disk.sync(
            () -> {
              directory.declareVoid(unused);
              directory.tell(link);
            });
      }
    } else if (verdict.getTwin() && seat != null && directory.leads(judge.getName())) {
      retire("another process runs on a copy of its log");
    } else if (verdict.getReadmittedBoot() == raftTransport.boot() && readmissible()) {
      LOG.info("This peer takes up its old seat, with the leader's consent");
      SeatVote own = requireNonNull(dormant).vote();
      // It may have forgotten a vote in this term, so it must not cast one for a rival now.
      var forLeader = SeatVote.newBuilder().setTerm(message.getTerm()).setCandidate(judge);
      doubt.readmitted(Positions.of(message.getEpoch(), message.getTerm(), verdict.getFence()));
      wake(own.getTerm() > message.getTerm() ? own : forLeader.build());
    }
  }

  private long othersWithCatalogue() {
    Seating seating = directory.published();
    return Stream.of(seating.getSeatsList(), seating.getStandbysList(), seating.getKeepersList())
        .flatMap(List::stream)
        .map(Contact::getName)
        .filter(name -> !name.equals(raftTransport.contact().getName()))
        .distinct()
        .count();
  }

  private void wake(SeatVote vote) {
    run(onDisk.wake(requireNonNull(dormant), vote, raftTransport.contact()));
  }

  private void invited(Link link, SeatMessage invitation) {
    if (charter != null) {
      // The inviter may be a deposed leader. Only a verdict, which takes a quorum, erases a log.
      raftTransport.send(link, inquiry(charter));
    }
    // A disk that can't even erase the last log would only hold up a standby's place.
    if (charter != null || erasing) {
      candidacy.defer(() -> invited(link, invitation));
    } else {
      candidacy.answer(link, invitation);
    }
  }

  private void begin(StoredSeat fresh) {
    StoredSeat stored = fresh.at(raftTransport.contact());
    if (seat != null) {
      seat.stop();
    }
    lone = loneEpochOf(stored.charter());
    doubt.end();
    replaceLog(stored.records(), charter != null);
    run(stored);
  }

  private void replaceLog(List<SeatRecord> records, boolean superseded) {
    onDisk.replace(records, superseded);
    foreign = false;
    distrust = null;
    pause.end();
    branch.reset();
  }

  private void run(StoredSeat stored) {
    charter = stored.charter();
    dormant = null;
    if (lone != null) {
      directory.beginTrial();
    }
    seat = new Seat(ports, stored, doubt);
    if (left != null) {
      seat.leave();
    }
    inquiries.scheduleRound();
  }

  /** Stops voting for good, but keeps the log in case it is the best that is left. */
  private void retire(String why) {
    distrust(why);
    doubt.end();
    if (seat != null) {
      stopSeat(seat);
    }
  }

  private void distrust(String why) {
    if (distrust == null) {
      LOG.warn("This seat will not vote until it has joined again: {}", why);
      distrust = why;
    }
  }

  private void stopSeat(Seat running) {
    dormant = running.stored();
    running.stop();
    seat = null;
    if (directory.epoch() <= requireNonNull(charter).getEpoch()) {
      directory.undoTrial();
    } else {
      directory.keepTrial();
    }
  }

  private void erase(boolean superseded) {
    LOG.info("This peer no longer holds a seat, nor stands by for one");
    if (seat != null) {
      stopSeat(seat);
    }
    lone = null;
    dormant = null;
    charter = null;
    replaceLog(List.of(), superseded);
    erasing = true;
    disk.sync(this::erased);
  }

  private void erased() {
    erasing = false;
    if (left != null) {
      left.run();
    } else {
      candidacy.resume();
    }
  }

  private void inquire() {
    SeatCharter own = charter;
    if (own == null) {
      return;
    }
    inquiries.scheduleRound();
    if (frozen) {
      return;
    }
    if (own.getEpoch() < directory.epoch()) {
      retire("its log is from before a recovery");
    }
    if (seat != null && seat.applied().getIndex() >= pause.entry()) {
      pause.end();
    }
    suspendIfUnheardOf();
    if (lone != null && seat != null) {
      directory.askAround();
    }
    if (seat != null && seat.hasLeader()) {
      doubt.end();
      return;
    }
    inquiries.send(membership(), inquiry(own).build());
    if (dormant != null && seated() && inquiries.inVain()) {
      LOG.info("No quorum answers, so this peer takes up its old seat");
      wake(doubt.unusedTerm(dormant));
    }
  }

  private SeatMessage.Builder inquiry(SeatCharter own) {
    return SeatMessage.newBuilder()
        .setEpoch(epoch())
        .setFrom(own.getMember().getId())
        .setInquiry(
            SeatInquiry.newBuilder()
                .setSeen(directory.seen())
                .setEnd(seat != null && seat.mayStand() ? seat.end() : doubt.offer())
                .setCopy(!doubt.mayWake()));
  }
}

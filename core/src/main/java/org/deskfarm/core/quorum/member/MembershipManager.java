package org.deskfarm.core.quorum.member;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.log.Lineages;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.member.FollowerProgress.Health;
import org.deskfarm.core.quorum.raft.Consensus;
import org.deskfarm.core.quorum.raft.RaftModels;
import org.deskfarm.core.quorum.raft.RaftTransport;
import org.deskfarm.core.quorum.raft.StateDigests;
import org.deskfarm.core.quorum.raft.StoredSeat;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Lineage;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Membership;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftOperation;
import org.deskfarm.format.wire.SeatBeat;
import org.deskfarm.format.wire.SeatCharter;
import org.deskfarm.format.wire.SeatEcho;
import org.deskfarm.format.wire.SeatInvitation;
import org.deskfarm.format.wire.SeatMessage;
import org.deskfarm.format.wire.SeatVerdict;
import org.deskfarm.format.wire.SeatedPeer;
import org.deskfarm.format.wire.Seating;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's care of the group itself: beats, replacing members, and publishing the seating. */
final class MembershipManager {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipManager.class);

  static final long BEAT_MILLIS = 100;
  private static final long REMIND_MILLIS = 1_000;
  private static final long QUORUM_MILLIS = 2_500;
  private static final long TIDY_MILLIS = 30_000;

  /**
   * So many more steps may be taken between two tidyings, a second apart, to even out the places.
   */
  private static final int EVENING_STEPS = 12;

  /** A look for better seats weighs every peer, so it is rarer where there are thousands. */
  private static final long SURVEY_MILLIS_PER_PEER = 2;

  /** How many peers a seating names besides the members. */
  private static final int PEERS_NAMED = 64;

  final Reachability reachability;
  final StateAudit audit;
  final DuplicateMemberDetector duplicates;

  private final Loop loop;
  private final AgreedClock clock;
  private final Consensus consensus;
  private final RaftTransport raftTransport;
  private final Directory directory;
  private final Member self;
  private final SeatedPeer ownEntry;
  private final FollowerProgress followers;
  private final Readmissions readmissions;
  private final int term;
  private final Lineage wholeLineage;

  /** The members whose next beat carries it. */
  private final Set<Member> vetting = new HashSet<>();

  private final Beats beats;
  private final Invitations invitations = new Invitations();
  private final Starvation starvation = new Starvation();
  private final List<Member> removed = new ArrayList<>();
  private Membership membership = Membership.getDefaultInstance();
  private long membershipIndex = -1;
  private Replica.@Nullable Leadership leadership;
  private Seating seating;
  private long beatAt;
  private long remindAt;
  private long tidyAt;
  private long surveyAt;
  private int eveningSteps = EVENING_STEPS;
  private boolean evening;
  private boolean planPending;

  /** The change that awaits a majority's answer to the beat numbered {@link #pendingBeat}. */
  private @Nullable Membership pending;

  private long pendingBeat;
  private boolean seatingStale;
  private boolean yielding;
  private boolean closed;

  MembershipManager(
      SeatPorts ports,
      Consensus consensus,
      AgreedClock clock,
      SeatCharter charter,
      StateDigests digests) {
    this.consensus = consensus;
    this.clock = clock;
    loop = ports.loop();
    raftTransport = ports.raftTransport();
    directory = ports.directory();
    beats = new Beats(loop);
    reachability = new Reachability(loop);
    self = charter.getMember();
    ownEntry = entry(self).setSealed(ports.disk().sealed()).build();
    term = consensus.term();
    StoredSeat log = consensus.stored();
    wholeLineage = log.lineage();
    audit = new StateAudit(loop, consensus, digests, self);
    followers = new FollowerProgress(loop, consensus, directory);
    duplicates = new DuplicateMemberDetector(beats, followers);
    readmissions = new Readmissions(consensus, raftTransport);
    seating =
        Seating.newBuilder()
            .setEpoch(charter.getEpoch())
            .setTerm(term)
            .setLineage(Lineages.abridge(wholeLineage))
            .setSize(directory.size())
            .setLastSwitch(directory.lastSwitch())
            .setLeader(raftTransport.contact())
            .addAllKeepers(
                // The last leader's keepers must not hear of a lone epoch by losing their copies.
                log.charter().hasOrigin() ? List.of() : directory.published().getKeepersList())
            .build();
    tidyAt = loop.now() + TIDY_MILLIS;
    beatAt = loop.now();
    remindAt = loop.now() + REMIND_MILLIS;
    observe();
    publish(List.of());
    beatIfLate();
  }

  int term() {
    return term;
  }

  Seating seating() {
    return seating;
  }

  /** The reign's first entry is committed, so members may now be changed. */
  void open(Replica.Leadership opened) {
    leadership = opened;
    // A founder was never invited, and the others may be from before the record was kept.
    List<SeatedPeer> members = new ArrayList<>(List.of(ownEntry));
    others().forEach(member -> members.add(entry(member).build()));
    opened.recordSeated(members, () -> {});
    directory.learn(self.getName(), seating);
    planSoon();
  }

  void keepersAre(List<Contact> keepers) {
    if (leadership != null && !keepers.equals(seating.getKeepersList())) {
      revise(seating.toBuilder().clearKeepers().addAllKeepers(keepers));
    }
  }

  Lineage wholeLineage() {
    return wholeLineage;
  }

  void tellWholeLineage(Member member) {
    if (others().contains(member)) {
      vetting.add(member);
    }
  }

  /** If this commit is of another branch, everyone must be able to see where the two part. */
  void showBranchOf(Position commit) {
    if (Lineages.lacks(wholeLineage, commit)
        && Lineages.stopsShortOf(seating.getLineage(), Positions.change(commit))) {
      revise(seating.toBuilder().setLineage(wholeLineage));
    }
  }

  private void revise(Seating.Builder next) {
    seating = next.setRevision(seating.getRevision() + 1).build();
    if (leadership != null) {
      directory.learn(self.getName(), seating);
    }
  }

  /** Whether this PC has been set aside, and another should lead. */
  boolean yielding() {
    return yielding;
  }

  /** Whether a quarter of the running peers, and at least two, reach other members but not this. */
  boolean cutOffFromMany() {
    long cutOff = reachability.peersCutOff();
    return leadership != null && cutOff >= 2 && 3 * cutOff >= leadership.present().size();
  }

  boolean starved() {
    return starvation.isWorseOffThan(
        voters().stream().filter(voter -> followers.heardWithin(voter, QUORUM_MILLIS)).toList(),
        loop.starvedPercent(),
        loop.now());
  }

  /** {@code unfit}: it is closed because it is {@link #cutOffFromMany} or {@link #starved}. */
  void close(boolean unfit) {
    closed = true;
    others()
        .forEach(
            member ->
                send(
                    member,
                    SeatMessage.newBuilder()
                        .setBeat(SeatBeat.newBuilder().setResigned(true).setUnfit(unfit))));
  }

  boolean includes(Member member) {
    return RaftModels.everyone(membership).contains(member) || removed.contains(member);
  }

  List<Member> voters() {
    return membership.getVotersList();
  }

  Replica.Voters census() {
    return new Replica.Voters(
        voterNames(_ -> true),
        voterNames(voter -> voter.equals(self) || !followers.isLost(voter)),
        voterNames(followers::retiring));
  }

  private List<String> voterNames(Predicate<Member> wanted) {
    return voters().stream().filter(wanted).map(Member::getName).toList();
  }

  /** Which members have synced the entry at this index. */
  Acknowledgements.Spread spread(long index) {
    var spread = new Acknowledgements.Spread(new HashSet<>(), new HashSet<>());
    for (Member member : RaftModels.everyone(membership)) {
      if (consensus.acknowledged(member) >= index) {
        spread.having().add(member.getName());
      } else if (member.equals(self) || followers.worthWaitingFor(member)) {
        spread.awaited().add(member.getName());
      }
    }
    return spread;
  }

  /** Called after each step of Raft. */
  void observe() {
    readmissions.observe();
    if (membershipIndex != consensus.membershipIndex()) {
      membershipIndex = consensus.membershipIndex();
      membership = consensus.membership();
      removed.addAll(followers.follow(others()));
      seatingStale = true;
      // A newcomer starts its Raft node on the first beat.
      beat();
    }
    if (seatingStale && leadership != null && consensus.commitIndex() >= membershipIndex) {
      seatingStale = false;
      publish(leadership.candidates());
      var verdict = SeatVerdict.newBuilder().setRemoved(true);
      removed.forEach(member -> send(member, SeatMessage.newBuilder().setVerdict(verdict)));
      removed.clear();
      planSoon();
    }
  }

  void echoed(Link link, Member member, SeatMessage message) {
    SeatEcho.Standing standing = message.getEcho().getStanding();
    if (standing == SeatEcho.Standing.DORMANT && others().contains(member)) {
      // It may be back at another address.
      seatingStale = true;
      readmissions.asked(link, member, message);
    }
    long delay = beats.delayOf(message.getEcho().getBeat());
    followers.echoTook(delay);
    reachability.echoed(member, message.getEcho(), delay);
    audit.echoed(member, message.getEcho());
    starvation.echoed(member, message.getEcho());
    if (followers.echoed(link, member, message.getEcho())) {
      consensus.resend(member);
      planSoon();
    } else if (pending != null) {
      planSoon();
    }
  }

  /** A seat may be waiting for this standby, so it is promoted the moment that it has caught up. */
  void progressed(Member member) {
    if (followers.catchingUp(member)) {
      planSoon();
    }
  }

  /** A member is sent the log as soon as it is proposed, so its record is committed first. */
  void accepted(Member newcomer, boolean sealed) {
    if (leadership != null && invitations.accept(newcomer)) {
      leadership.recordSeated(
          List.of(entry(newcomer).setSealed(sealed).build()),
          () -> {
            invitations.recorded(newcomer);
            planSoon();
          });
    }
  }

  private static SeatedPeer.Builder entry(Member member) {
    return SeatedPeer.newBuilder().setName(member.getName());
  }

  void broken(Link link) {
    if (link.remote().role() == Identity.Role.PEER) {
      followers.broken(link);
      planSoon();
    }
  }

  void paused() {
    followers.paused();
  }

  boolean hasQuorum() {
    List<Member> voters = membership.getVotersList();
    return 1 + voters.stream().filter(voter -> followers.heardWithin(voter, QUORUM_MILLIS)).count()
        > voters.size() / 2;
  }

  void tick() {
    if (loop.now() >= beatAt) {
      beat();
      planSoon();
    }
    if (loop.now() >= remindAt) {
      remindAt = loop.now() + REMIND_MILLIS;
      consensus.remind();
      readdress();
      Optional.ofNullable(leadership).map(Replica.Leadership::newcomer).ifPresent(directory::ask);
      if (loop.now() >= surveyAt) {
        heedQuarantine();
        evening = leadership != null && eveningSteps > 0 && wantsEvening(newPlan(leadership));
        surveyAt = evening ? 0 : loop.now() + SURVEY_MILLIS_PER_PEER * seating.getSize();
      }
    }
  }

  private static boolean wantsEvening(SeatPlan plan) {
    return plan.placesAreUneven() || plan.hasSlowSeat();
  }

  /** A member that has been set aside doesn't wait for the next tidying. */
  private void heedQuarantine() {
    if (leadership != null
        && leadership.present().stream()
            .anyMatch(peer -> peer.getQuarantined() && isMember(peer.getContact().getName()))) {
      tidyAt = loop.now();
      yielding = newPlan(leadership).leaderShouldYield();
    }
  }

  private boolean isMember(String name) {
    return RaftModels.everyone(membership).stream()
        .anyMatch(member -> member.getName().equals(name));
  }

  /** A seat that doesn't answer may have a session from another address, as after a clone. */
  private void readdress() {
    List<String> gone =
        others().stream()
            .filter(member -> followers.health(member) == Health.GONE)
            .map(Member::getName)
            .toList();
    if (leadership != null && !gone.isEmpty()) {
      leadership.candidates().stream()
          .map(PeerInfo::getContact)
          .filter(peer -> gone.contains(peer.getName()))
          .forEach(directory.addresses()::put);
    }
  }

  /** A leader with a backlog must not be taken for dead: its successor would have a larger one. */
  private void beatIfLate() {
    if (!closed) {
      if (loop.now() > beatAt + BEAT_MILLIS) {
        beat();
      }
      loop.punctually(BEAT_MILLIS, this::beatIfLate);
    }
  }

  private void beat() {
    beatAt = loop.now() + BEAT_MILLIS;
    long number = beats.next();
    audit.beginIfDue();
    long agreed = clock.now();
    for (Member member : others()) {
      var beat =
          SeatBeat.newBuilder()
              .setNumber(number)
              .setAgreedMillis(agreed)
              .setProbe(reachability.wantsProbeBy(member))
              .setAcknowledged(consensus.acknowledged(member));
      audit.describe(member, beat);
      send(member, SeatMessage.newBuilder().setBeat(beat));
    }
  }

  private void planSoon() {
    if (!planPending) {
      planPending = true;
      loop.executeFirst(this::plan);
    }
  }

  private SeatPlan newPlan(Replica.Leadership leadership) {
    Map<Member, Health> health = new LinkedHashMap<>();
    health.put(self, Health.READY);
    for (Member member : others()) {
      boolean unfit = isRevoked(member, leadership) || leadership.isUncallable(member.getName());
      health.put(member, unfit ? Health.GONE : followers.health(member));
    }
    return new SeatPlan(
        self,
        membership,
        health,
        leadership.eligible(),
        leadership::candidates,
        invitations::keepsIgnoring,
        leadership::isRevoked);
  }

  private void plan() {
    planPending = false;
    // A revoked leader is about to exit, and would keep itself at the cost of a sound seat.
    if (closed || leadership == null || isRevoked(self, leadership)) {
      return;
    }
    SeatPlan plan = newPlan(leadership);
    invite(plan);
    if (consensus.commitIndex() < membershipIndex) {
      return;
    }
    boolean tidy = loop.now() >= tidyAt;
    if ((tidy && pending == null) || sizeIsStale(leadership)) {
      publish(leadership.candidates());
    }
    Membership next = plan.next(invitations.accepted(), tidy || evening);
    if (!next.equals(membership) && !confirmed(next, leadership)) {
      return;
    }
    pending = null;
    invitations.settle();
    eveningSteps -= evening && !next.equals(membership) ? 1 : 0;
    evening = false;
    if (tidy) {
      tidyAt = loop.now() + TIDY_MILLIS;
      eveningSteps = EVENING_STEPS;
    }
    if (!next.equals(membership)) {
      consensus.propose(RaftOperation.newBuilder().setMembership(next).build());
    }
  }

  /**
   * A membership counts from the moment that it is proposed, and members may have gone unnoticed
   * since their last echo. So a majority of its voters must first answer a new beat.
   */
  private boolean confirmed(Membership next, Replica.Leadership leadership) {
    if (pending == null || !pending.getVotersList().equals(next.getVotersList())) {
      pending = next;
      beat();
      pendingBeat = beats.last();
    }
    long answers =
        next.getVotersList().stream()
            .filter(voter -> voter.equals(self) || followers.answers(voter, pendingBeat))
            .filter(voter -> !isRevoked(voter, leadership))
            .count();
    return answers > next.getVotersCount() / 2;
  }

  private static boolean isRevoked(Member member, Replica.Leadership leadership) {
    return leadership.isRevoked(member.getName());
  }

  private void invite(SeatPlan plan) {
    for (Contact peer : invitations.next(plan, loop.now())) {
      directory.addresses().put(peer);
      send(
          Member.newBuilder().setName(peer.getName()).build(),
          SeatMessage.newBuilder().setInvitation(SeatInvitation.getDefaultInstance()));
    }
  }

  /** Every peer is sent each new seating, so a small change of size waits for the next tidying. */
  private boolean sizeIsStale(Replica.Leadership leadership) {
    return Math.abs(size(leadership) - seating.getSize()) > seating.getSize() / 4;
  }

  private static int size(Replica.Leadership leadership) {
    // Two digits, since each new seating is sent to every peer.
    int members = leadership.members();
    return members - members % (members < 100 ? 1 : members < 1_000 ? 10 : 100);
  }

  private void publish(List<PeerInfo> candidates) {
    var next = seating.toBuilder().clearSeats().clearStandbys().clearPeers();
    membership.getVotersList().forEach(voter -> next.addSeats(contact(voter)));
    membership.getStandbysList().forEach(standby -> next.addStandbys(contact(standby)));
    candidates.stream()
        .limit(PEERS_NAMED)
        .map(PeerInfo::getContact)
        .sorted(Comparator.comparing(Contact::getName))
        .forEach(next::addPeers);
    if (leadership != null) {
      next.setSize(size(leadership));
    }
    if (!next.build().equals(seating)) {
      if (!next.getSeatsList().equals(seating.getSeatsList())) {
        LOG.info(
            "Term {}: the seats are {}",
            term,
            membership.getVotersList().stream().map(Member::getName).toList());
      }
      revise(next);
    }
  }

  private Contact contact(Member member) {
    return directory.addresses().current(Contact.newBuilder().setName(member.getName()).build());
  }

  private List<Member> others() {
    return RaftModels.everyone(membership).stream().filter(member -> !member.equals(self)).toList();
  }

  private void send(Member to, SeatMessage.Builder message) {
    raftTransport.send(
        to,
        message
            .setEpoch(seating.getEpoch())
            .setFrom(self.getId())
            .setTerm(term)
            .setLineage(
                message.hasBeat() && vetting.remove(to) ? wholeLineage : seating.getLineage()));
  }
}

package org.deskfarm.core.quorum.member;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.quorum.log.FailureDomains;
import org.deskfarm.core.quorum.member.FollowerProgress.Health;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.Membership;
import org.deskfarm.format.wire.PeerInfo;
import org.jspecify.annotations.Nullable;

/**
 * Who should vote, stand by and be invited, given how the members are doing now. It only decides.
 */
final class SeatPlan {
  private static final int USUAL_VOTERS = 9;

  /** With five voters, a commit is still on three disks, as a file is. */
  private static final int FEWEST_IN_A_SHORTAGE = 5;

  /** A PC that computes wrongly is a worse choice than any that doesn't. */
  private static final int QUARANTINE_CROWDING = 100_000;

  /** More than the switches that a seat could share, and less than a floor. */
  private static final int UNOPTIMISED_CROWDING = 5;

  private final Member leader;
  private final List<Member> voters;
  private final List<Member> standbys;
  private final Map<Member, Health> health;
  private final Set<String> memberNames;
  private final int wanted;
  private final int wantedMembers;

  private final Predicate<String> unwilling;
  private final Predicate<String> revoked;
  private final Supplier<List<PeerInfo>> source;
  private @Nullable Map<String, PeerInfo> candidates;
  private @Nullable Tier spreadOver;
  private final Set<String> optimised = new HashSet<>();

  /** {@code candidates} is asked only if there is a choice to make, since it lists every peer. */
  SeatPlan(
      Member leader,
      Membership membership,
      Map<Member, Health> health,
      int eligiblePeers,
      Supplier<List<PeerInfo>> candidates,
      Predicate<String> unwilling,
      Predicate<String> revoked) {
    this.revoked = revoked;
    this.unwilling = unwilling;
    this.leader = leader;
    this.health = health;
    memberNames = health.keySet().stream().map(Member::getName).collect(Collectors.toSet());
    voters = membership.getVotersList();
    standbys = membership.getStandbysList();
    wanted = votersFor(eligiblePeers);
    wantedMembers =
        Math.max(wanted + 2, Math.min(wanted, USUAL_VOTERS) + standbysFor(eligiblePeers));
    source = candidates;
  }

  /** The more peers a leader serves, the longer a newcomer loads (journal/slow-standbys.md). */
  private static int standbysFor(int peers) {
    return Math.min(2 + peers / 100, 8);
  }

  /** Beyond nine, those vote that would have the log anyway (journal/seats-in-an-exodus.md). */
  private static int votersFor(int peers) {
    if (peers >= 100) {
      return peers < 400 ? 11 : peers < 600 ? 13 : 15;
    }
    return peers < 3 ? 1 : peers < 5 ? 3 : peers < 9 ? 5 : peers < 16 ? 7 : USUAL_VOTERS;
  }

  /**
   * The next membership, which may be the present one. Raft allows one voter more or fewer at a
   * time, and any change of standbys.
   *
   * @param accepted peers that have accepted an invitation
   * @param tidy whether to move a working seat for the sake of a better spread
   */
  Membership next(Collection<Member> accepted, boolean tidy) {
    List<Member> nextVoters = new ArrayList<>(voters);
    List<Member> nextStandbys = new ArrayList<>(standbys);
    nextStandbys.removeIf(standby -> is(standby, Health.GONE, Health.LAPSED));
    List<Member> ready =
        only(standbys, Health.READY).stream()
            .filter(standby -> mayVote(standby.getName()))
            .toList();
    List<Member> working = only(voters, Health.READY, Health.BEHIND);
    List<Member> vacant = only(voters, Health.GONE, Health.LAPSED, Health.SILENT);
    Member promoted = null;
    if (voters.size() > wanted && !vacant.isEmpty()) {
      nextVoters.remove(leastHopeful(vacant));
    } else if (voters.size() > wanted) {
      // It keeps its log, which may be one of only two.
      Member spare = mostCrowded(working);
      nextVoters.remove(spare);
      nextStandbys.add(spare);
    } else if (!vacant.isEmpty() && !ready.isEmpty() && vacatesFirst()) {
      nextVoters.remove(leastHopeful(vacant));
    } else if (working.size() < wanted && !ready.isEmpty()) {
      promoted = leastCrowded(ready, working);
    } else if (!vacant.isEmpty()) {
      Optional<Member> vacated = vacateWithoutStandby(vacant);
      vacated.ifPresent(nextVoters::remove);
      // It keeps its log, and so is the first to be ready if it was only busy.
      vacated.filter(voter -> is(voter, Health.SILENT)).ifPresent(nextStandbys::add);
    } else if (live() > wantedMembers) {
      nextStandbys.remove(Collections.max(standbys, Comparator.comparing(this::healthOf)));
    } else if (tidy
        && ready.stream().anyMatch(this::quarantined)
        && outsiders().anyMatch(name -> !quarantined(name))) {
      nextStandbys.removeIf(this::quarantined);
    } else if (tidy && voters.size() > 1 && vacatesFirst() && !ready.isEmpty()) {
      Member worst = mostCrowded(voters);
      List<Member> rest = voters.stream().filter(voter -> !voter.equals(worst)).toList();
      int toBeat = crowding(worst.getName(), rest);
      Member best = leastCrowded(ready, rest);
      if (crowding(best.getName(), rest) < toBeat) {
        // Ten working voters can lose four, as nine can, but eight can't. The next step drops one.
        promoted = best;
      } else if (outsiders().anyMatch(name -> crowding(name, voters) < toBeat)) {
        nextStandbys.remove(ready.getFirst());
      }
    }
    if (promoted != null) {
      nextStandbys.remove(promoted);
      nextVoters.add(promoted);
    }
    accepted.stream()
        .filter(newcomer -> !isMember(newcomer.getName()))
        .limit(Math.max(0, wantedMembers - live()))
        .forEach(nextStandbys::add);
    return Membership.newBuilder().addAllVoters(nextVoters).addAllStandbys(nextStandbys).build();
  }

  /**
   * The peers to invite now, best first.
   *
   * @param awaited how many invitations may still be accepted
   * @param skipped peers that were invited lately
   */
  List<Contact> invitees(int awaited, Set<String> skipped) {
    List<Contact> invitees = new ArrayList<>();
    int needed = wantedMembers - live() - awaited;
    if (needed <= 0) {
      return invitees;
    }
    List<Member> seated = only(voters, Health.READY, Health.BEHIND);
    List<Member> chosen = new ArrayList<>(only(standbys, Health.READY, Health.BEHIND));
    List<String> left = new ArrayList<>(shortlist(name -> !skipped.contains(name)).toList());

    while (invitees.size() < needed && !left.isEmpty()) {
      // Of equals the first is taken, and the candidates that tend to stay come first.
      String best =
          Collections.min(
              left,
              Comparator.comparing(unwilling::test)
                  .thenComparingInt(name -> 2 * crowding(name, seated) + crowding(name, chosen)));
      left.remove(best);
      chosen.add(Member.newBuilder().setName(best).build());
      invitees.add(requireNonNull(candidates().get(best)).getContact());
    }
    return invitees;
  }

  /**
   * An eighth voter would raise the quorum to five, and the standby may have gone with the seat,
   * unnoticed as yet. Six voters need four, as seven do, and likewise for other odd numbers.
   */
  private boolean vacatesFirst() {
    return voters.size() % 2 == 1;
  }

  /** A vacant seat only raises the quorum, and the next standby may take long, or never come. */
  private Optional<Member> vacateWithoutStandby(List<Member> vacant) {
    int fewest = Math.min(wanted, FEWEST_IN_A_SHORTAGE);
    // A peer whose log is of no use is its own standby: it leaves and joins again.
    Optional<Member> lapsed =
        only(vacant, Health.LAPSED).stream()
            .filter(voter -> candidates().containsKey(voter.getName()))
            .findFirst();
    if (lapsed.isPresent() && voters.size() >= fewest) {
      return lapsed;
    }
    return voters.size() > fewest ? Optional.of(leastHopeful(vacant)) : Optional.empty();
  }

  /**
   * Sites, if there are three. Of two, one has most of the seats whatever is done, and spreading
   * them by floor makes that the larger.
   */
  private Tier spreadOver() {
    if (spreadOver == null) {
      long sites =
          candidates().values().stream()
              .map(peer -> FailureDomains.place(Tier.SITE, peer))
              .distinct()
              .limit(3)
              .count();
      spreadOver = sites < 3 ? Tier.FLOOR : Tier.SITE;
    }
    return spreadOver;
  }

  private String placeOf(PeerInfo peer) {
    return FailureDomains.place(spreadOver(), peer);
  }

  /** Whether a place with a PC to spare has at least two seats fewer than another. */
  boolean placesAreUneven() {
    Map<String, Long> seats =
        voters.stream()
            .map(voter -> candidates().get(voter.getName()))
            .filter(Objects::nonNull)
            .collect(Collectors.groupingBy(this::placeOf, Collectors.counting()));
    long most = seats.values().stream().max(Long::compare).orElse(0L);
    return Stream.concat(only(standbys, Health.READY).stream().map(Member::getName), outsiders())
        .map(candidates()::get)
        .anyMatch(
            peer ->
                peer != null
                    && !peer.getQuarantined()
                    && seats.getOrDefault(placeOf(peer), 0L) + 2 <= most);
  }

  /** Whether a follower would lead slowly, though a PC that wouldn't could have its seat. */
  boolean hasSlowSeat() {
    return voters.stream().anyMatch(voter -> !voter.equals(leader) && slow(voter.getName()))
        && outsiders().anyMatch(name -> !slow(name) && !quarantined(name));
  }

  private boolean slow(String name) {
    return candidates().containsKey(name) && !optimised.contains(name);
  }

  /** Whether the leader has been set aside for computing wrongly, and a sound voter could lead. */
  boolean leaderShouldYield() {
    return quarantined(leader)
        && only(voters, Health.READY).stream()
            .anyMatch(voter -> candidates().containsKey(voter.getName()) && !quarantined(voter));
  }

  private boolean mayVote(String name) {
    return !revoked.test(name);
  }

  private boolean quarantined(Member member) {
    return quarantined(member.getName());
  }

  private boolean quarantined(String name) {
    PeerInfo peer = candidates().get(name);
    return peer != null && peer.getQuarantined();
  }

  private int live() {
    return only(health.keySet(), Health.READY, Health.BEHIND).size();
  }

  /** Some of those who could be made members. */
  private Stream<String> outsiders() {
    return shortlist(unwilling.negate());
  }

  private Stream<String> shortlist(Predicate<String> wanted) {
    return FailureDomains.shortlist(
            candidates().entrySet().stream()
                .filter(peer -> !isMember(peer.getKey()) && wanted.test(peer.getKey()))
                .map(Map.Entry::getValue)
                .sorted(Comparator.comparing(peer -> slow(peer.getContact().getName()))))
        .stream()
        .map(peer -> peer.getContact().getName())
        .filter(this::mayVote);
  }

  private boolean isMember(String name) {
    return memberNames.contains(name);
  }

  private Member leastHopeful(List<Member> vacant) {
    return Collections.max(vacant, Comparator.comparing(this::healthOf));
  }

  private Member leastCrowded(List<Member> choices, List<Member> beside) {
    return Collections.min(
        choices, Comparator.comparingInt(each -> crowding(each.getName(), beside)));
  }

  private Member mostCrowded(List<Member> members) {
    return members.stream()
        .filter(member -> !member.equals(leader))
        .max(Comparator.comparingInt(member -> crowding(member.getName(), members)))
        .orElseThrow();
  }

  /** How much of its fate a peer shares with these members. */
  private int crowding(String name, List<Member> members) {
    PeerInfo peer = candidates().get(name);
    int crowding = quarantined(name) ? QUARANTINE_CROWDING : 0;
    crowding += slow(name) ? UNOPTIMISED_CROWDING : 0;
    for (Member member : members) {
      PeerInfo other = candidates().get(member.getName());
      if (peer != null && other != null && !member.getName().equals(name)) {
        crowding +=
            spreadOver() == Tier.SITE
                ? FailureDomains.overlapWithSites(peer, other)
                : FailureDomains.overlap(peer, other);
      }
    }
    return crowding;
  }

  private Map<String, PeerInfo> candidates() {
    if (candidates == null) {
      candidates = new LinkedHashMap<>();
      List<PeerInfo> steadiestFirst = source.get();
      for (PeerInfo peer : steadiestFirst) {
        String name = peer.getContact().getName();
        // Speed is not worth a seat on a PC that is away more than most.
        if (peer.getOptimised()
            && (isMember(name) || 2 * candidates.size() < steadiestFirst.size())) {
          optimised.add(name);
        }
        candidates.put(name, peer);
      }
    }
    return candidates;
  }

  private List<Member> only(Collection<Member> members, Health... states) {
    return members.stream().filter(member -> is(member, states)).toList();
  }

  private boolean is(Member member, Health... states) {
    return List.of(states).contains(healthOf(member));
  }

  private Health healthOf(Member member) {
    return requireNonNull(health.get(member));
  }
}

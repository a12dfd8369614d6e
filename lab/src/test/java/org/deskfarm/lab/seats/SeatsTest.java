package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.quorum.log.QuorumStatus;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.WhoLeads;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeatsTest {
  @ParameterizedTest
  @CsvSource({"1,1,0", "2,1,1", "3,3,0", "4,3,1", "5,5,0", "8,5,2", "9,7,2", "15,7,2", "24,9,2"})
  void theGroupGrowsWithTheCluster(int peers, int seats, int standbys) {
    var office = new Office(1, peers);
    assertThat(office.client().change()).isEqualTo(1);
    assertThat(office.seating().getSeatsCount()).isEqualTo(seats);
    assertThat(office.seating().getStandbysCount()).isEqualTo(standbys);
  }

  @Test
  void seatsEndUpOnDifferentSwitches() {
    var office = new Office(1, 40);
    office.timeline.runFor(400_000);
    assertThat(office.seats().stream().map(pc -> pc.info.getSwitchName()))
        .hasSize(9)
        .doesNotHaveDuplicates();
    Seating settled = office.seating();
    office.timeline.runFor(100_000);
    assertThat(office.seating().getSeatsList()).isEqualTo(settled.getSeatsList());
  }

  @ParameterizedTest
  @CsvSource({"crash,200", "leave,200", "freeze,1000", "power,1000"})
  void anotherLeaderSoonCommits(String fault, long limitMillis) {
    for (int seed = 0; seed < 10; seed++) {
      assertThat(Trials.failoverMillis(seed, fault, false)).isLessThan(limitMillis);
    }
  }

  @Test
  void aSaturatedClusterKeepsItsLeader() {
    var office = new Office(1, 12);
    office.saturate();
    office.client().keepBusy(5);
    office.timeline.runFor(300_000);
    assertThat(office.reigns).isEqualTo(1);
  }

  @Test
  void aStandbyTakesAFrozenSeatWithinASecondAndTheSleeperErasesItsLog() {
    var office = new Office(1, 12);
    Pc sleeper = office.followers().getFirst();
    sleeper.freezeFor(90_000);
    office.timeline.runFor(1_000);
    assertThat(office.seats()).hasSize(7).doesNotContain(sleeper);
    office.timeline.runFor(91_000);
    assertThat(sleeper.disk.holdsLog()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"12,0", "12,1", "8,0", "8,1", "4,0"})
  void aMajorityCarriesOnWhenAStandbyHasGoneUnnoticedWithTheOtherSeats(int peers, int standby) {
    var office = new Office(1, peers);
    Client client = office.client();
    List<Pc> seats = office.seats();
    List<Pc> going = office.followers().subList(0, seats.size() / 2);
    List<Pc> standbys = office.members().stream().filter(pc -> !seats.contains(pc)).toList();

    standbys.get(standby).freezeFor(600_000);
    going.forEach(Pc::crash);

    assertThat(client.await(true, 5_000)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 150, 300, 450, 600})
  void aMajorityCarriesOnWhenTheOthersFallAsleepJustBeforeASeatIsMoved(int leadMillis) {
    // A first run finds when a working seat is moved, and a second one replays up to just before
    // it.
    Office rehearsal = seatedOnOneFloor();
    List<Pc> first = rehearsal.seats();
    assertThat(rehearsal.timeline.runUntil(() -> !rehearsal.seats().equals(first), 400_000))
        .isTrue();

    for (int skipped = 0; skipped <= 3; skipped++) {
      Office office = seatedOnOneFloor();
      office.timeline.runFor(rehearsal.timeline.millis() - leadMillis - office.timeline.millis());
      List<Pc> standbys = office.members().subList(7, 9);
      Stream.concat(office.followers().stream().skip(skipped).limit(3), standbys.stream())
          .forEach(pc -> pc.freezeFor(600_000));
      office.timeline.runFor(4_000);
      assertThat(office.client().await(true, 5_000)).isPresent();
    }
  }

  private static Office seatedOnOneFloor() {
    var office = new Office(1, 14);
    for (Pc pc : office.pcs.subList(7, 14)) {
      pc.crash();
      office.timeline.runFor(1_500);
    }
    office.pcs.forEach(Pc::start);
    office.awaitFullSeats();
    return office;
  }

  @Test
  void aSeatOfAnotherReleaseCountsForNothingUntilItIsBackOnTheClusters() {
    var office = new Office(1, 3);
    Client client = office.client();
    List<Pc> followers = office.followers();
    Pc other = followers.getFirst();
    PeerInfo usual = other.info;
    other.crash();
    other.info = usual.toBuilder().setRelease(Release.newBuilder().setVersion("9.9")).build();
    other.hasFirstRelease = false;
    other.start();
    office.timeline.runFor(3_000);

    followers.getLast().crash();
    assertThat(client.await(true, 10_000)).isEmpty();

    other.crash();
    other.info = usual;
    other.start();
    assertThat(client.await(true, 10_000)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0.1", "99.0.0"})
  void aSeatOfAnotherReleaseThatHasTheClustersTooGoesToItAndCounts(String version) {
    var office = new Office(1, 3);
    Client client = office.client();
    long count = client.change();
    List<Pc> followers = office.followers();
    Pc other = followers.getFirst();
    PeerInfo usual = other.info;
    other.crash();
    other.info = usual.toBuilder().setRelease(Release.newBuilder().setVersion(version)).build();
    other.start();
    office.timeline.runFor(3_000);
    assertThat(other.info).isEqualTo(usual);

    followers.getLast().crash();

    assertThat(client.change()).isEqualTo(count + 1);
    office.assertOneHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 12})
  void aLeaderThatTakesNoNewConnectionsIsReplacedWhenAClientComplains(int peers) {
    var office = new Office(1, peers);
    office.timeline.runFor(5_000);
    office.leader().port.blockInbound(true);
    assertThat(office.client().await(true, 4_000)).isPresent();
    assertThat(office.reigns).isEqualTo(2);
  }

  @Test
  void aComplaintToOneSeatIsEnoughToReplaceALeaderThatTakesNoNewConnections() {
    var office = new Office(1, 3);
    office.timeline.runFor(5_000);
    Pc leader = office.leader();
    Pc unknown = office.pcs.stream().filter(pc -> pc != leader).toList().getLast();
    Client client = office.client();
    Set<VirtualNetwork.Port> apart = Set.of(client.port, unknown.port);
    office.network.reachability(
        (from, to) -> from.equals(to) || !apart.containsAll(List.of(from, to)));
    leader.port.blockInbound(true);
    client.await(true, 10_000);
    assertThat(office.leader()).isNotSameAs(leader);
  }

  @Test
  void oneClientThatCannotReachTheLeaderFellsNobody() {
    var office = new Office(1, 12);
    Client client = office.client();
    Set<VirtualNetwork.Port> apart = Set.of(client.port, office.leader().port);
    office.network.reachability(
        (from, to) -> from.equals(to) || !apart.containsAll(List.of(from, to)));
    assertThat(client.await(true, 30_000)).isEmpty();
    assertThat(office.reigns).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "5,2"})
  void aLeaderThatManyPeersCannotReachHandsOver(int cutOff, int reigns) {
    var office = new Office(1, 14);
    Pc leader = office.leader();
    List<VirtualNetwork.Port> far =
        office.pcs.stream()
            .filter(pc -> !office.members().contains(pc))
            .limit(cutOff)
            .map(pc -> pc.port)
            .toList();
    office.network.reachability((from, to) -> !(far.contains(from) && to.equals(leader.port)));
    office.timeline.runFor(120_000);
    assertThat(office.reigns).isEqualTo(reigns);
  }

  @ParameterizedTest
  @CsvSource({"2,-365", "3,26000", "12,-365", "12,200"})
  void aLeadersWrongClockDatesNothing(int peers, long days) {
    var office = new Office(1, peers);
    office.leader().loop.shiftWallClock(days * 86_400_000);
    office.client().change();
    assertThat(office.lastRecordMillis)
        .isCloseTo(VirtualLoop.trueTime(office.timeline), within(1_000L));
  }

  @Test
  void pcsThatAreSetAsideGiveUpTheirSeatsToSoundOnes() {
    var office = new Office(1, 14);
    List<Pc> unsound =
        List.of(office.leader(), office.followers().getFirst(), office.members().getLast());
    unsound.forEach(pc -> pc.info = pc.info.toBuilder().setQuarantined(true).build());
    office.timeline.runFor(15_000);
    office.awaitFullSeats();
    assertThat(office.members()).doesNotContainAnyElementsOf(unsound);
  }

  @Test
  void aSeatStaysVacantWhileNoStandbyCanTakeIt() {
    var office = new Office(1, 5);
    Pc absent = office.followers().getFirst();
    absent.crash();
    office.timeline.runFor(60_000);
    assertThat(office.seats()).hasSize(5).contains(absent);
  }

  @Test
  void aSeatThatRestartsAtAnotherAddressIsItsOwnStandbyAndIsBackAtOnce() {
    var office = new Office(1, 5);
    Pc restarted = office.followers().getFirst();
    restarted.crash();
    office.timeline.runFor(5_000);
    long revision = office.seating().getRevision();
    restarted.moveTo("elsewhere");
    restarted.start();
    office.timeline.runFor(300);
    assertThat(office.seating().getRevision()).isGreaterThan(revision);
    assertThat(office.seats()).hasSize(5).contains(restarted);
  }

  @Test
  void aRestartedSeatVotesAgainAtOnce() {
    var office = new Office(1, 3);
    Client client = office.client();
    List<Pc> followers = office.followers();
    followers.getFirst().crash();
    office.timeline.runFor(5_000);

    followers.getFirst().start();
    office.timeline.runFor(300);
    followers.getLast().crash();

    assertThat(client.await(true, 200)).isPresent();
  }

  @Test
  void sevenSeatsBecomeFiveWhilePeersAreScarceAndSevenAgainAfterwards() {
    var office = new Office(1, 12);
    Client client = office.client();
    client.change();
    for (Pc pc : office.pcs.subList(0, 9)) {
      pc.crash();
      office.timeline.runFor(1_000);
    }
    assertThat(client.change()).isEqualTo(2);
    assertThat(office.seats()).hasSize(5);
    office.pcs.forEach(Pc::start);
    office.awaitFullSeats();
    assertThat(office.seats()).hasSize(7);
  }

  @Test
  void aSeatWithAStuckDiskIsReplaced() {
    var office = new Office(1, 12);
    Pc stuck = office.leader();
    stuck.disk.syncsTake(() -> 3_600_000_000L);
    Client client = office.client().keepBusy(50);
    office.timeline.runFor(15_000);
    assertThat(office.seats()).hasSize(7).doesNotContain(stuck);
    assertThat(Trials.longestGap(client, 0, office.timeline.millis())).isLessThan(1_000);
  }

  @Test
  void aWokenLeaderAnswersNothingStale() {
    var office = new Office(1, 12);
    Client reader = office.client();
    reader.change();
    Pc sleeper = office.leader();
    sleeper.freezeFor(90_000);
    reader.loop.freeze(true);
    long count = office.client().change();
    // The two can reach each other and nobody else.
    Set<VirtualNetwork.Port> island = Set.of(sleeper.port, reader.port);
    office.network.reachability((from, to) -> island.contains(from) == island.contains(to));
    office.timeline.runFor(90_000);
    reader.loop.thaw();
    assertThat(reader.await(false, 10_000)).isEmpty();
    office.network.reachability((_, _) -> true);
    assertThat(reader.await(false, 10_000).orElseThrow().getStatus().getObjects()).isEqualTo(count);
  }

  @Test
  void aClientThatWasOffWhileAllSeatsMovedFindsTheLeader() {
    var office = new Office(1, 24);
    VirtualSeatDisk disk = office.newDisk(false);
    Client before = new Client(office, Identity.Role.USER, disk);
    before.change();
    office.timeline.runFor(2_000);
    before.loop.kill();
    for (Pc member :
        Stream.concat(office.members().stream(), office.pcs.stream().limit(3)).toList()) {
      member.freezeFor(3_600_000);
      office.awaitFullSeats();
    }
    long start = office.timeline.millis();
    assertThat(new Client(office, Identity.Role.USER, disk).change()).isEqualTo(2);
    assertThat(office.timeline.millis() - start).isLessThan(3_000);
  }

  @Test
  void seatsRememberEachOtherHoweverManyPeersHaveAskedThem() {
    var office = new Office(1, 3);
    Client client = office.client();
    office.timeline.runFor(1_000);
    for (int number = 0; number < 200; number++) {
      var stranger = Contact.newBuilder().setName("stranger" + number);
      var identity = new Identity(Identity.Role.PEER, stranger.getName());
      var port = office.network.attach(new VirtualLoop(office.timeline), identity);
      var question = Message.newBuilder().setWhoLeads(WhoLeads.newBuilder().setSender(stranger));
      office.pcs.forEach(seat -> port.to(seat.info.getContact()).send(question.build()));
    }
    office.timeline.runFor(10);

    office.leader().crash();

    assertThat(client.await(true, 200)).isPresent();
  }

  @Test
  void peersOfALargeOfficeFindANewLeaderAndTheirSeatsAfterABlackout() {
    var office = new Office(1, 24);
    office.claimedSize = 4_000;
    office.timeline.runFor(35_000);
    assertThat(office.seating().getSize()).isEqualTo(4_000);

    office.leader().crash();
    assertThat(office.client().await(true, 200)).isPresent();
    office.awaitFullSeats();

    office.pcs.forEach(Pc::cutPower);
    office.pcs.forEach(Pc::start);
    assertThat(office.client().change()).isEqualTo(2);
    office.awaitFullSeats();
  }

  @Test
  void aClientGoesBackToAConfiguredAddressThatAnotherHadDisplaced() {
    var office = new Office(1, 3);
    Client client = office.client();
    Pc wanderer = office.followers().getFirst();
    String home = wanderer.info.getContact().getHost();
    wanderer.crash();
    wanderer.moveTo("elsewhere");
    wanderer.start();
    office.timeline.runFor(2_000);
    client.change();

    office.pcs.forEach(Pc::crash);
    office.pcs.forEach(pc -> pc.moveTo("new" + pc.name()));
    wanderer.moveTo(home);
    office.pcs.forEach(Pc::start);

    assertThat(client.change()).isEqualTo(2);
  }

  @Test
  void withoutAQuorumTheMissingSeatsAreNamed() {
    var office = new Office(1, 5);
    office.timeline.runFor(2_000);
    office.pcs.get(0).crash();
    office.pcs.get(3).freezeFor(3_600_000);
    office.pcs.get(4).wipe();
    office.pcs.get(4).start();
    Client client = office.client();
    assertThat(client.await(false, 5_000)).isEmpty();
    QuorumStatus call = client.await(client.directory::rollCall);
    assertThat(call.seats()).hasSize(5);
    assertThat(call.missing()).containsExactlyInAnyOrder("0", "3", "4");
    assertThat(call.leader()).isEmpty();
  }

  @Test
  void theRollCallTellsALeaderThatIsTooBusyToAnswerFromNone() {
    var office = new Office(1, 5);
    office.timeline.runFor(2_000);
    Pc leader = office.leader();
    Client client = office.client();
    leader.loop.occupy(12_000);
    assertThat(client.await(false, 5_000)).isEmpty();
    QuorumStatus call = client.await(client.directory::rollCall);
    assertThat(call.leader()).isEqualTo(leader.name());
    assertThat(call.missing()).isEmpty();
  }

  @Test
  void theRollCallCountsAChangeOfSeatsThatWasNeverCommitted() {
    var office = new Office(1, 12);
    List<Pc> followers = office.followers();
    Pc dropped = followers.get(3);
    dropped.crash();
    long crashedAt = office.timeline.millis();
    office.timeline.runUntil(() -> office.leader().disk.seatsChangedAt() >= crashedAt, 1_000);
    followers.subList(0, 3).forEach(pc -> pc.freezeFor(3_600_000));
    Client client = office.client();
    assertThat(client.await(false, 5_000)).isEmpty();
    QuorumStatus call = client.await(client.directory::rollCall);
    assertThat(call.seats()).hasSize(6).doesNotContain(dropped.name());
    assertThat(call.missing()).hasSize(3);
  }

  @Test
  void aLargeChangeOfSizeIsPublishedAtOnceAndASmallOneLater() {
    var office = new Office(1, 12);
    for (int size : List.of(100, 4_000)) {
      office.claimedSize = size;
      office.timeline.runFor(200);
      assertThat(office.seating().getSize()).isEqualTo(size);
    }
    office.claimedSize = 4_100;
    office.timeline.runFor(200);
    assertThat(office.seating().getSize()).isEqualTo(4_000);
    office.timeline.runFor(30_000);
    assertThat(office.seating().getSize()).isEqualTo(4_100);
  }

  @ParameterizedTest
  @CsvSource({"0", "500", "1200"})
  void aCrowdsLeaderThatPausedOnceAndThenFreezesIsReplacedWithinThreeSeconds(long pauseMillis) {
    var office = new Office(1, 12);
    office.claimedSize = 4_000;
    Client client = office.client();
    office.timeline.runFor(10_000);
    office.leader().freezeFor(pauseMillis);
    office.timeline.runFor(pauseMillis + 300);
    office.leader().freezeFor(90_000);
    assertThat(client.await(true, 2_700)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 4_000})
  void aBusyLeaderIsKeptAndABusySeatIsNotMoved(int size) {
    var office = new Office(1, 12);
    office.claimedSize = size;
    office.timeline.runFor(10_000);
    List<Pc> seats = office.seats();
    for (long pause : List.of(8_000, 500, 2_000, 12_000)) {
      office.leader().loop.occupy(pause);
      office.timeline.runFor(pause + 150);
      office.followers().subList(0, 4).forEach(pc -> pc.loop.occupy(pause));
      office.timeline.runFor(pause + 150);
    }
    office.client().change();
    assertThat(office.reigns).isEqualTo(1);
    assertThat(office.seats()).isEqualTo(seats);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 4_000})
  void leadersThatFreezeInTurnAreEachReplacedWithinThreeSecondsHoweverBusyTheyWere(int size) {
    var office = new Office(1, 12);
    office.claimedSize = size;
    Client client = office.client();
    office.timeline.runFor(10_000);
    for (int turn = 0; turn < 3; turn++) {
      office.leader().loop.occupy(8_000);
      office.timeline.runFor(8_300);
      office.leader().freezeFor(90_000);
      assertThat(client.await(true, 2_700)).isPresent();
    }
  }

  @Test
  void aLeaderWhoseLoopHangsIsReplacedInTheEnd() {
    var office = new Office(1, 12);
    office.leader().loop.occupy(600_000);
    assertThat(office.client().await(true, 17_000)).isPresent();
  }

  @Test
  void aNewStandbyCatchesUpFromASnapshot() {
    var office = new Office(1, 4);
    Client client = office.client().keepBusy(0);
    office.timeline.runUntil(() -> client.commits.size() > 9_000, 600_000);
    for (Pc pc : office.pcs) {
      pc.wipe();
      pc.start();
      office.timeline.runFor(1_500);
      office.awaitFullSeats();
    }
    assertThat(office.client().change()).isGreaterThan(9_000);
    office.assertOneHistory();
  }

  @Test
  void aLongTailIsShortenedOnRequestAndThePaddingThenStops() {
    var office = new Office(1, 3);
    office.client().change();
    Replica.Log log = office.leader().tally.log;
    log.append(LogRecord.newBuilder().setUser("u".repeat(500_000)).build(), _ -> {});
    office.timeline.runFor(1_000);
    assertThat(log.tailBytes()).isGreaterThan(500_000);

    log.shortenTail(100_000);

    assertThat(office.timeline.runUntil(() -> log.tailBytes() <= 100_000, 30_000)).isTrue();
    long index = log.position().getIndex();
    office.timeline.runFor(5_000);
    assertThat(log.position().getIndex()).isLessThan(index + 100);
  }
}

package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts, and disks that are empty, old, damaged or cloned. */
@Tag("slow")
class DisksTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 12})
  void theOfficeGoesDarkAndReturnsInAnyOrder(int peers) {
    for (int seed = 0; seed < 5; seed++) {
      var office = new Office(seed, peers);
      office.client().keepBusy(1);
      office.timeline.runFor(500);
      office.pcs.forEach(Pc::cutPower);
      office.pcs.forEach(
          pc -> office.timeline.after(office.timeline.random().nextLong(20_000), pc::start));
      office.timeline.runFor(20_000);
      office.client().change();
      office.awaitFullSeats();
      office.assertOneHistory();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300, 3_000})
  void twoIntactLogsOfThreeCarryOnWhenOneRestartsAfterTheThirdIsDestroyed(long gapMillis) {
    var office = new Office(1, 3);
    Client client = office.client();
    client.change();
    List<Pc> followers = office.followers();

    followers.getFirst().cutPower();
    office.timeline.runFor(gapMillis);
    followers.getLast().crash();
    followers.getLast().start();
    office.timeline.runFor(5_000);

    assertThat(client.change()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aMinorityOfDisksMayBeLostAtAnyMomentWhileASeatRejoins(int peers) {
    for (int millis = 0; millis < 200; millis += 2) {
      var office = new Office(1, peers);
      Client client = office.client();
      client.change();
      List<Pc> followers = office.followers();
      followers.getLast().crash();
      followers.getLast().start();
      office.timeline.runFor(millis);
      followers.stream().limit(peers / 2).forEach(Pc::wipe);
      office.timeline.runFor(5_000);

      assertThat(client.await(true, 20_000)).as("lost after %d ms", millis).isPresent();
      office.assertOneHistory();
    }
  }

  @Test
  void seatsFindEachOtherWhenAllButOnePeerChangedAddressOvernight() {
    var office = new Office(1, 12);
    office.client().change();
    office.timeline.runFor(35_000);
    office.pcs.forEach(Pc::cutPower);
    // Each takes the address that another had, except the last.
    for (int number = 0; number < 11; number++) {
      office.pcs.get(number).moveTo("pc" + (number + 1) % 11);
    }
    office.seeds.add(office.pcs.get(11).info.getContact());
    office.pcs.forEach(Pc::start);
    assertThat(office.client().change()).isEqualTo(2);
  }

  @Test
  void theFoundersEmptyDiskFoundsNothing() {
    var office = new Office(1, 3);
    office.client().change();
    office.pcs.forEach(Pc::crash);
    office.pcs.getFirst().wipe();
    office.pcs.getFirst().start();
    office.pcs.get(1).start();
    assertThat(office.client().await(true, 20_000)).isEmpty();
    office.pcs.get(2).start();
    assertThat(office.client().change()).isGreaterThan(1);
    office.assertOneHistory();
  }

  @Test
  void anOldDiskRejoinsAsANewMember() {
    var office = new Office(1, 3);
    Pc restored = office.followers().getFirst();
    VirtualSeatDisk backup = restored.disk.image();
    Client client = office.client();
    client.change();
    restored.crash();
    restored.disk = backup;
    restored.start();
    office.timeline.runFor(1_000);
    office.leader().wipe();
    assertThat(client.change()).isEqualTo(2);
  }

  @Test
  void anOldDiskThatStartsAsTheLeaderDiesElectsNobodyWhoLacksACommit() {
    for (int millis = 0; millis < 200; millis += 4) {
      var office = new Office(1, 5);
      List<Pc> followers = office.followers();
      Pc restored = followers.getFirst();
      List<Pc> lagging = followers.subList(1, 3);
      VirtualSeatDisk backup = restored.disk.image();
      Pc leader = office.leader();
      Set<VirtualNetwork.Port> cutOff = Set.of(lagging.get(0).port, lagging.get(1).port);
      office.network.reachability((_, to) -> !cutOff.contains(to));
      office.client().change();
      restored.crash();
      restored.disk = backup;
      restored.start();
      office.timeline.runFor(millis);
      leader.wipe();
      office.network.reachability((_, _) -> true);

      assertThat(office.client().change()).as("after %d ms", millis).isEqualTo(2);
      office.assertOneHistory();
    }
  }

  @Test
  void aReadmittedDiskFromWhenItWasTheOnlySeatDoesNotElectItself() {
    var office = new Office(1, 3);
    Pc founder = office.leader();
    VirtualSeatDisk backup = office.firstDisk;
    office.client().change();
    founder.crash();
    office.timeline.runFor(1_000);
    founder.disk = backup;
    // Slow enough that it can't catch up before its turn to stand.
    office.network.weather(new VirtualNetwork.Weather(40_000, 0, 0, 0, 0));
    founder.start();
    office.timeline.runFor(5_000);

    assertThat(office.reigns).isEqualTo(2);
    assertThat(office.client().change()).isEqualTo(2);
  }

  @Test
  void aSleeperWhoseCloneWasReadmittedStopsVoting() {
    var office = new Office(1, 3);
    Pc original = office.followers().getFirst();
    var clone = new Pc(office, original.info, original.disk.image());
    original.freezeFor(5_000);
    office.timeline.runFor(2_000);
    clone.start();
    office.timeline.runFor(8_000);

    clone.cutPower();
    office.leader().cutPower();
    office.timeline.runFor(10_000);

    assertThat(office.reigns).isEqualTo(1);
  }

  @Test
  void aClientRefusesTheHistoryOfAnOldDiskAndALaggingOne() {
    var office = new Office(1, 3);
    Pc restored = office.followers().get(0);
    Pc lagging = office.followers().get(1);
    VirtualSeatDisk backup = restored.disk.image();
    lagging.crash();
    Client client = office.client();
    client.change();
    office.pcs.forEach(Pc::crash);
    restored.disk = backup;
    restored.start();
    lagging.start();
    Optional<Reply> answer = client.await(true, 20_000);
    // Neither disk knows of the commit, so only the client can tell.
    assertThat(answer.orElseThrow().getRefusal().getMessage()).contains("old disks");

    var admin = new Client(office, Identity.Role.ADMIN, office.newDisk(false));
    Survey survey = admin.await(admin.recovery::survey);
    assertThat(survey.leader()).isNull();
    assertThat(survey.lacksCommits(survey.sources().getFirst())).isTrue();
  }

  @Test
  void aPeerThatSawACommitKeepsOldDisksFromElectingALeader() {
    var office = new Office(1, 4);
    List<Pc> old = office.followers();
    List<VirtualSeatDisk> backups = old.stream().map(pc -> pc.disk.image()).toList();
    Pc leader = office.leader();
    office.client().change();
    office.timeline.runFor(2_000);
    office.seats().forEach(Pc::crash);
    for (int number = 0; number < old.size(); number++) {
      old.get(number).disk = backups.get(number);
      old.get(number).start();
    }
    office.timeline.runFor(20_000);
    assertThat(office.reigns).isEqualTo(1);
    leader.start();
    assertThat(office.client().change()).isEqualTo(2);
  }

  @Test
  void anOldDiskAndALaggingOneWaitForANewerLogThatIsStillDormant() {
    for (int seed = 0; seed < 10; seed++) {
      var office = new Office(seed, 3);
      Pc intact = office.leader();
      Pc restored = office.followers().get(0);
      Pc lagging = office.followers().get(1);
      VirtualSeatDisk backup = restored.disk.image();
      lagging.crash();
      office.client().change();
      // So soon that nobody has saved what it saw: only the intact log knows of the commit.
      office.pcs.forEach(Pc::cutPower);
      restored.disk = backup;
      restored.start();
      lagging.start();
      office.timeline.runFor(800);
      intact.start();
      assertThat(office.client().change()).as("seed %d", seed).isEqualTo(2);
      office.assertOneHistory();
    }
  }

  @Test
  void aTermThatAnOldDiskHasForgottenIsNotUsedAgain() {
    for (int seed = 0; seed < 10; seed++) {
      var office = new Office(seed, 3);
      Pc lagging = office.leader();
      Pc restored = office.followers().getFirst();
      VirtualSeatDisk backup = restored.disk.image();
      lagging.crash();
      office.timeline.runFor(200);
      long forgotten = office.seating().getTerm();
      office.pcs.forEach(Pc::cutPower);
      restored.disk = backup;
      restored.start();
      lagging.start();
      office.timeline.runFor(10_000);
      assertThat(office.seating().getTerm()).as("seed %d", seed).isGreaterThan(forgotten);
    }
  }

  @Test
  void aDamagedLogDoesNotVote() {
    var office = new Office(1, 3);
    Pc leader = office.leader();
    Pc damaged = office.followers().get(0);
    Pc lagging = office.followers().get(1);
    lagging.crash();
    office.client().change();
    office.pcs.forEach(Pc::crash);
    damaged.disk.damage();
    damaged.start();
    lagging.start();
    assertThat(office.client().await(false, 20_000)).isEmpty();
    leader.start();
    assertThat(office.client().change()).isEqualTo(2);
    office.awaitFullSeats();
  }

  @Test
  void aClonedDiskVotesOnce() {
    for (int seed = 0; seed < 20; seed++) {
      var office = new Office(seed, 3);
      office.client().change();
      office.timeline.runFor(2_000);
      office.pcs.forEach(Pc::crash);
      Pc original = office.pcs.get(seed % 3);
      var clone = new Pc(office, original.info, original.disk.image());
      clone.moveTo("elsewhere");
      clone.start();
      office.pcs.forEach(Pc::start);
      office.client().keepBusy(20);
      office.timeline.runFor(10_000);
      clone.crash();
      office.client().change();
      office.assertOneHistory();
    }
  }
}

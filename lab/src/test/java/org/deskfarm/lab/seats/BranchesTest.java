package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seats that come back from backups, or are cloned, and the second history that they can begin. */
class BranchesTest {
  @Test
  void aFounderRestoredFromWhenItWasAloneJoinsTheOfficeThatWentOn() {
    var office = new Office(1, 6);
    Pc founder = office.leader();
    Client client = office.client();
    client.change();
    founder.crash();
    office.timeline.runFor(5_000);
    office.seeds.removeIf(seed -> !seed.getName().equals(founder.name()));
    founder.disk = office.firstDisk;
    founder.start();

    for (int second = 0; second < 40; second++) {
      office.timeline.runFor(1_000);
      assertThat(client.await(false, 200).orElseThrow().hasStatus()).isTrue();
    }

    assertThat(office.client().change()).isEqualTo(2);
    assertThat(office.members()).contains(founder);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepersKeepWhatRestoredSeatsLackAndRecoveryTakesIt(int desktops) {
    var office = new Office(1, desktops, 4);
    office.client().change();
    office.timeline.runFor(2_000);
    List<VirtualSeatDisk> backups = office.desktops().stream().map(pc -> pc.disk.image()).toList();
    office.client().change();
    restore(office.desktops(), backups);
    office.desktops().forEach(Pc::start);

    Reply answer = office.client().await(false, 60_000).orElseThrow();

    assertThat(answer.getRefusal().getMessage()).contains("old disks");
    office.timeline.runFor(60_000);
    Client admin = office.admin();
    assertThat(admin.survey().best().orElseThrow().sealed()).isTrue();
    assertThat(admin.recover()).isTrue();
    assertThat(admin.change()).isEqualTo(3);
  }

  @Test
  void aLogFromABackupMakesNoMajorityWithOneThatWasOff() {
    var office = new Office(1, 4);
    List<Pc> early = office.followers();
    VirtualSeatDisk backup = early.getFirst().disk.fileCopy();
    early.getLast().crash();
    office.client().change();
    office.pcs.forEach(Pc::crash);
    early.getFirst().disk = backup;
    early.forEach(Pc::start);

    assertThat(office.client().await(false, 120_000)).isEmpty();

    office.pcs.forEach(Pc::start);
    assertThat(office.client().change()).isEqualTo(2);
  }

  @Test
  void seatsThatWereAllMovedToNewDisksCarryOn() {
    var office = new Office(1, 5);
    office.client().change();
    restore(office.pcs, office.pcs.stream().map(pc -> pc.disk.fileCopy()).toList());
    office.pcs.forEach(Pc::start);

    assertThat(office.client().change()).isEqualTo(2);
  }

  @Test
  void aCloneMakesNoMajorityOnTheFarSideOfACut() {
    var office = new Office(1, 3);
    Pc far = office.followers().getFirst();
    Pc original = office.followers().getLast();
    var clone = new Pc(office, original.info, original.disk.fileCopy());
    clone.moveTo("elsewhere");
    clone.start();
    Set<VirtualNetwork.Port> side = Set.of(far.port, clone.port);
    office.network.reachability((from, to) -> side.contains(from) == side.contains(to));

    office.timeline.runFor(60_000);

    assertThat(office.reigns).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aClientThatWasSentToTheLeadersCloneFindsTheLeader(int seed) {
    var office = new Office(seed, 3);
    Pc leader = office.leader();
    var clone = new Pc(office, leader.info, leader.disk.fileCopy());
    clone.moveTo("elsewhere");
    clone.start();
    office.timeline.runFor(5_000);
    Client client = office.client();

    client.directory.addresses().put(clone.info.getContact());

    assertThat(client.await(true, 10_000)).isPresent();
    assertThat(office.reigns).isOne();
  }

  @Test
  void aCloneThatMayNotVoteLeavesItsOriginalFreeTo() {
    var office = new Office(1, 3);
    Pc original = office.followers().getLast();
    var clone = new Pc(office, original.info, original.disk.fileCopy());
    clone.moveTo("elsewhere");
    clone.start();
    office.timeline.runFor(5_000);

    office.leader().crash();

    assertThat(office.client().await(true, 10_000)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aHistoryFromDiskImagesYieldsToTheSeatsThatHaveMore(int seed) {
    var office = new Office(seed, 3);
    Pc intact = forkBehindOneSeat(office);

    intact.start();
    office.timeline.runFor(10_000);

    Client admin = office.admin();
    assertThat(admin.survey().leader()).isNull();
    assertThat(admin.recover()).isTrue();
    assertThat(admin.change()).isEqualTo(2);
  }

  @Test
  void historiesThatEachHaveAChangeAreLeftToTheAdministratorAndTheLoserIsKept() {
    var office = new Office(1, 3);
    Pc intact = forkBehindOneSeat(office);
    office.acknowledged = 0;
    office.client().change();
    office.client().change();
    office.timeline.runFor(2_000);
    intact.start();
    office.timeline.runFor(60_000);

    Client admin = office.admin();
    Survey survey = admin.survey();
    assertThat(survey.leader()).isNull();
    assertThat(survey.best()).isEmpty();
    assertThat(survey.branches()).hasSize(2);

    office.acknowledged = 0;
    assertThat(admin.recoverFrom(source -> source.peer().getName().equals(intact.name()))).isTrue();
    assertThat(admin.change()).isEqualTo(2);
    office.awaitFullSeats();
    assertThat(office.pcs).allMatch(pc -> pc.disk.logsSetAside().size() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aHistoryFromDiskImagesYieldsAlsoAfterManyElections(int seed) {
    var office = new Office(seed, 3);
    Pc intact = forkBehindOneSeat(office);
    holdManyElections(office);

    intact.start();
    office.timeline.runFor(20_000);

    Client admin = office.admin();
    assertThat(admin.survey().leader()).isNull();
    assertThat(admin.recover()).isTrue();
    assertThat(admin.change()).isEqualTo(2);
  }

  @Test
  void keepersKeepWhatRestoredSeatsLackAlsoAfterManyElections() {
    var office = new Office(1, 3, 4);
    office.client().change();
    List<VirtualSeatDisk> backups = office.desktops().stream().map(pc -> pc.disk.image()).toList();
    office.client().change();
    office.timeline.runFor(2_000);
    office.laptops().forEach(Pc::crash);
    // This one keeps the second history.
    office.laptops().getFirst().wipe();
    office.laptops().getFirst().start();
    restore(office.desktops(), backups);
    office.desktops().forEach(Pc::start);
    office.timeline.runFor(10_000);
    holdManyElections(office);

    office.laptops().forEach(Pc::start);
    office.timeline.runFor(60_000);

    Client admin = office.admin();
    assertThat(admin.survey().best().orElseThrow().sealed()).isTrue();
    assertThat(admin.recover()).isTrue();
    assertThat(admin.change()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSeatThatMissedManyElectionsOfItsOwnHistoryJustCatchesUp(boolean needed) {
    var office = new Office(1, 3);
    office.client().change();
    office.timeline.runFor(2_000);
    Pc absent = office.followers().getFirst();
    absent.crash();
    holdManyElections(office);

    if (needed) {
      office.leader().crash();
    }
    absent.start();

    assertThat(office.client().change()).isEqualTo(2);
    office.pcs.forEach(Pc::start);
    assertThat(office.client().put(15_000)).isTrue();
    assertThat(absent.disk.logsSetAside()).isEmpty();
  }

  @Test
  void aSeatThatWasReplacedManyElectionsAgoErasesItsLog() {
    var office = new Office(1, 8);
    office.client().change();
    Pc absent = office.followers().getFirst();
    absent.crash();
    office.awaitFullSeats();
    holdManyElections(office);

    absent.start();

    assertThat(office.timeline.runUntil(() -> !absent.disk.holdsLog(), 10_000)).isTrue();
    assertThat(absent.disk.logsSetAside()).isEmpty();
  }

  @Test
  void aLogWhoseLastChangeNobodyKnewToBeCommittedIsSetAsideBeforeItIsCutBack() {
    var office = new Office(1, 3);
    Pc intact = office.leader();
    List<Pc> others = office.followers();
    List<VirtualSeatDisk> backups = others.stream().map(pc -> pc.disk.image()).toList();
    office.client().change();
    intact.cutPower();
    restore(others, backups);
    others.forEach(Pc::start);
    office.timeline.runFor(10_000);

    intact.start();
    office.timeline.runFor(5_000);

    assertThat(intact.disk.logsSetAside()).hasSize(1);
  }

  @Test
  void aCopyWhoseLastChangeALeaderLacksIsStillACopyAfterARestart() {
    var office = new Office(1, 3);
    Pc restored = office.leader();
    List<Pc> others = office.followers();
    List<VirtualSeatDisk> backups = others.stream().map(pc -> pc.disk.image()).toList();
    office.client().change();
    restored.cutPower();
    restore(others, backups);
    others.forEach(Pc::start);
    office.timeline.runFor(10_000);
    // No entry is committed, so the leader's beats come with no consent.
    others.forEach(pc -> pc.disk.syncsTake(() -> 3_600_000_000L));
    restored.disk = restored.disk.fileCopy();
    restored.start();
    office.timeline.runFor(800);

    office.pcs.forEach(Pc::cutPower);
    restored.start();

    Client client = office.client();
    assertThat(client.await(client.directory::rollCall).reasons().get(restored.name()))
        .contains("is a copy");
  }

  @Test
  void aRollCallSaysWhomACopiedLogWaitsFor() {
    var office = new Office(1, 3);
    Pc restored = office.followers().getFirst();
    Pc off = office.followers().getLast();
    off.crash();
    restore(List.of(restored), List.of(restored.disk.fileCopy()));
    restored.start();
    office.timeline.runFor(10_000);
    Client client = office.client();

    assertThat(client.await(client.directory::rollCall).reasons().get(restored.name()))
        .contains("is a copy", "are on too: " + off.name() + ".");
  }

  @Test
  void aRollCallNamesTheSeatsOfAnotherHistory() {
    var office = new Office(1, 3);
    Client witness = office.client();
    List<VirtualSeatDisk> backups = office.pcs.stream().map(pc -> pc.disk.image()).toList();
    witness.change();
    restore(office.pcs, backups);
    office.pcs.forEach(Pc::start);
    office.timeline.runFor(10_000);

    assertThat(witness.await(witness.directory::rollCall).reasons().values())
        .isNotEmpty()
        .allMatch(why -> why.contains("another history"));
  }

  @Test
  void aLeaderThatHasLostItsQuorumRetiresNoCopy() {
    var office = new Office(1, 3);
    List<Pc> others = office.followers();
    List<VirtualSeatDisk> backups = others.stream().map(pc -> pc.disk.fileCopy()).toList();
    office.client().change();
    restore(others, backups);
    others.forEach(Pc::start);

    assertThat(office.client().change()).isEqualTo(2);
    office.assertOneHistory();
  }

  @Test
  void aRollCallSaysThatNoLogHasACommitWhichWasSeen() {
    var office = new Office(1, 3);
    restoreTheOthersWhileTheLeaderSleeps(office, () -> {});

    Client admin = office.admin();
    assertThat(admin.await(admin.directory::rollCall).reasons().values())
        .isNotEmpty()
        .allMatch(why -> why.contains("admin recover"));
    admin.survey();
    assertThat(admin.recover()).isTrue();
    assertThat(admin.change()).isEqualTo(2);
  }

  /** The sleeper hears no more here than it does when the others change nothing. */
  @Test
  void theyDoNotIfTheyWentOnToAcknowledgeAChange() {
    var office = new Office(1, 3);
    Pc sleeper = office.leader();
    restoreTheOthersWhileTheLeaderSleeps(
        office,
        () -> {
          office.network.reachability((from, to) -> from != sleeper.port && to != sleeper.port);
          Client client = office.client();
          client.change();
          client.loop.kill();
        });

    assertThat(office.client().await(false, 60_000)).isEmpty();
  }

  /** As on a network or an administrator's PC that is short of time. */
  @Test
  void aSurveyGoesOnWhileAnswersAreStillComingIn() {
    var office = new Office(1, 3, 6);
    office.client().change();
    office.timeline.runFor(35_000);
    Client admin = office.admin();
    admin.change();
    office.desktops().stream().skip(1).forEach(Pc::wipe);
    for (int number = 0; number < 6; number++) {
      office.laptops().get(number).freezeFor(2_000L * (number + 1));
    }

    assertThat(admin.survey().answers()).isEqualTo(7);
  }

  /** More than a lineage usually tells of. */
  private static void holdManyElections(Office office) {
    for (int election = 0; election < 20; election++) {
      int reigns = office.reigns;
      Pc leader = office.leader();
      leader.crash();
      leader.start();
      assertThat(office.timeline.runUntil(() -> office.reigns > reigns, 30_000)).isTrue();
      office.timeline.runFor(2_000);
    }
  }

  private static void restoreTheOthersWhileTheLeaderSleeps(Office office, Runnable afterElection) {
    Pc sleeper = office.leader();
    List<Pc> others = office.followers();
    List<VirtualSeatDisk> backups = others.stream().map(pc -> pc.disk.fileCopy()).toList();
    office.client().change();
    sleeper.freezeFor(15_000);
    office.timeline.runFor(3_000);
    afterElection.run();
    restore(others, backups);
    office.network.reachability((_, _) -> true);
    others.forEach(Pc::start);
    office.timeline.runFor(30_000);
  }

  /** Two seats of three are restored from before a change, and lead while the third is off. */
  private static Pc forkBehindOneSeat(Office office) {
    Pc intact = office.leader();
    List<Pc> others = office.followers();
    List<VirtualSeatDisk> backups = others.stream().map(pc -> pc.disk.image()).toList();
    office.client().change();
    office.timeline.runFor(2_000);
    intact.crash();
    restore(others, backups);
    others.forEach(Pc::start);
    office.timeline.runFor(10_000);
    assertThat(office.reigns).isEqualTo(2);
    return intact;
  }

  private static void restore(List<Pc> pcs, List<VirtualSeatDisk> backups) {
    for (int number = 0; number < pcs.size(); number++) {
      pcs.get(number).crash();
      pcs.get(number).disk = backups.get(number);
    }
  }

  @Test
  void lostHistoryIsNotRefusedAsABadRequest() {
    var office = new Office(1, 1);
    Client client = office.client();
    List<VirtualSeatDisk> backups = List.of(office.pcs.getFirst().disk.image());
    client.change();
    restore(office.pcs, backups);
    office.pcs.forEach(Pc::start);
    office.timeline.runFor(10_000);

    assertThat(client.await(false, 20_000).orElseThrow().getRefusal().getReason())
        .isEqualTo(Refusal.Reason.INTERNAL);
  }
}

package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.log.QuorumStatus;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.core.quorum.raft.LoggedState;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.ReleaseSwitch;
import org.deskfarm.lab.sim.VirtualLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The office switches to a release that can replay none of this one's records. */
class SwitchTest {
  private static final Release NEXT =
      Release.newBuilder().setVersion("99.0.0").setLogFormat(999).build();

  /**
   * In 844 the founder stands by. In 1307 a log that lacks the switch has two memberships. In 2866
   * the configured peers forget every other.
   */
  static LongStream seeds() {
    return LongStream.concat(LongStream.rangeClosed(1, 40), LongStream.of(844, 1307, 2866));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noAcknowledgedChangeIsLostWhateverFailsAroundTheSwitch(long seed) {
    var office = new Office(seed, 3 + (int) (seed % 10));
    RandomGenerator random = office.timeline.random();
    office.syncsTake(() -> random.nextLong(20_000));
    office.pcs.forEach(pc -> pc.installed = NEXT);
    Client old = office.client();
    for (int round = 0; office.pcs.stream().noneMatch(SwitchTest::switched); round++) {
      assertThat(round).isLessThan(30);
      var _ = old.change();
      for (Pc pc : office.pcs) {
        Runnable fault =
            List.<Runnable>of(
                    pc::crash, pc::cutPower, () -> pc.freezeFor(3_000), () -> {}, () -> {})
                .get(random.nextInt(5));
        office.timeline.after(random.nextLong(120), fault);
        office.timeline.after(120 + random.nextLong(8_000), pc::start);
      }
      Replica.Log log = office.log();
      office.leader().loop.after(random.nextLong(60), () -> log.switchTo(NEXT.getVersion()));
      for (int change = 0; change < 5; change++) {
        var _ = old.await(true, 300);
      }
      office.timeline.runFor(30_000);
    }

    assertThat(office.pcs).allMatch(SwitchTest::switched);
    var _ = clientOfNext(office).change();
    assertThat(old.await(true, 5_000).orElseThrow().getRefusal().getMessage())
        .contains("install 99.0.0");
    assertThat(old.await(false, 5_000).orElseThrow().getRefusal().getReason())
        .as("a reason that no released gateway takes for an empty folder")
        .isEqualTo(Refusal.Reason.FORBIDDEN);
    office.awaitFullSeats();
    office.assertOneHistory();
  }

  /** As in seed 2866. Nobody else has reason to call them. */
  @Test
  void configuredPeersThatForgotAllOthersSoonHearFromTheNewLeader() {
    var office = new Office(2866, 9);
    office.pcs.forEach(pc -> pc.installed = NEXT);
    office.timeline.runFor(5_000);
    List<Pc> configured = office.pcs.subList(0, office.seeds.size());
    for (Pc pc : configured) {
      pc.wipe();
    }
    office.timeline.runFor(3_000);
    office.log().switchTo(NEXT.getVersion());
    office.timeline.runFor(8_000);

    for (Pc pc : configured) {
      pc.info = pc.info.toBuilder().setRelease(NEXT).build();
      pc.start();
    }

    assertThat(clientOfNext(office).await(true, 15_000)).isPresent();
  }

  @Test
  void aSeatThatWasOffMakesAMajorityWithThoseThatSwitched() {
    var office = new Office(1, 3);
    office.pcs.forEach(pc -> pc.installed = NEXT);
    Pc off = office.followers().getFirst();
    off.crash();
    long count = office.client().change();
    switchOffice(office);

    office.leader().crash();
    off.start();

    assertThat(clientOfNext(office).change()).isEqualTo(count + 1);
  }

  @Test
  void aSeatThatLacksTheReleaseVotesOnlyOnceItIsInstalled() {
    var office = new Office(1, 3);
    office.pcs.forEach(pc -> pc.installed = NEXT);
    Pc lacking = office.leader();
    lacking.installed = null;
    long count = office.client().change();
    switchOffice(office);
    office.leader().crash();
    Client client = clientOfNext(office);
    assertThat(client.await(false, 10_000)).isEmpty();
    assertThat(client.<QuorumStatus>await(client.directory::rollCall).reasons().get(lacking.name()))
        .contains("lacks deskfarm 99.0.0");

    lacking.installed = NEXT;

    assertThat(client.change()).isEqualTo(count + 1);
  }

  @Test
  void aReleaseThatIsStartedWithoutASwitchLeavesTheLogsAlone() {
    var office = new Office(1, 3);
    long count = office.client().change();
    restartAll(office, NEXT);
    Client early = clientOfNext(office);
    assertThat(early.await(false, 10_000)).isEmpty();
    assertThat(early.<QuorumStatus>await(early.directory::rollCall).reasons().values())
        .hasSize(3)
        .allMatch(why -> why.contains("admin switch"));

    restartAll(office, Releases.own());

    assertThat(office.client().change()).isEqualTo(count + 1);
  }

  @Test
  void aPcThatMissedAFullStopTakesUpTheReleaseThatItHas() {
    var office = new Office(1, 3);
    long count = office.client().change();
    Pc missed = office.followers().getFirst();
    Release next = Releases.own().toBuilder().setVersion(NEXT.getVersion()).build();
    restartAll(office, next);
    missed.crash();
    var client = new Client(office, Identity.Role.USER, office.newDisk(false), next);
    assertThat(client.change()).isEqualTo(count + 1);

    missed.info = missed.info.toBuilder().setRelease(Releases.own()).build();
    missed.installed = next;
    missed.start();
    office.timeline.runFor(60_000);

    assertThat(missed.info.getRelease()).as("the missed PC's release").isEqualTo(next);
  }

  @Test
  void aPcThatTookUpAStopWithTooEarlyAReleaseGoesOnToTheOffices() {
    var office = new Office(1, 3);
    office.pcs.forEach(pc -> pc.installed = NEXT);
    Pc stranded = office.followers().getFirst();
    Release earlier = NEXT.toBuilder().setVersion("98.0.0").build();
    stranded.installed = earlier;
    office.log().stopForLaterRelease();
    for (int step = 0; !stranded.info.getRelease().equals(earlier); step++) {
      assertThat(step).isLessThan(300);
      office.timeline.runFor(100);
    }

    stranded.installed = NEXT;
    office.timeline.runFor(60_000);

    var _ = clientOfNext(office).change();
    assertThat(stranded.info.getRelease()).as("the stranded PC's release").isEqualTo(NEXT);
  }

  @Test
  void aSwitchShortlyBeforeOneOfTheRaftLibrarysOwnSnapshotsLeavesItsLogSound() {
    var office = new Office(1, 3);
    office.pcs.forEach(pc -> pc.installed = NEXT);
    Client client = office.client();
    while (office.log().position().getIndex() < 32_700) {
      var _ = client.change();
    }
    Pc off = office.followers().getFirst();
    off.crash();
    switchOffice(office);
    client = clientOfNext(office);
    for (int change = 0; change < 200; change++) {
      var _ = client.change();
    }

    off.start();
    office.timeline.runFor(10_000);
    office.leader().crash();

    var _ = client.change();
    office.assertOneHistory();
  }

  private static void switchOffice(Office office) {
    office.log().switchTo(NEXT.getVersion());
    office.timeline.runFor(10_000);
  }

  private static void restartAll(Office office, Release release) {
    office.pcs.forEach(Pc::crash);
    for (Pc pc : office.pcs) {
      pc.info = pc.info.toBuilder().setRelease(release).build();
      pc.start();
    }
  }

  private static boolean switched(Pc pc) {
    return pc.info.getRelease().equals(NEXT);
  }

  private static Client clientOfNext(Office office) {
    return new Client(office, Identity.Role.USER, office.newDisk(false), NEXT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepersAreLeftWithNoRecordOfTheOldRelease(long seed) {
    var office = new Office(seed, seed % 2 == 0 ? 1 : 3, 2);
    var _ = office.client().change();

    switchOffice(office);

    Client admin = office.admin();
    List<Survey.Source> copies =
        admin
            .survey()
            .only(
                source ->
                    office.laptops().stream()
                        .anyMatch(pc -> pc.name().equals(source.peer().getName())))
            .sources();
    assertThat(copies).hasSize(2);
    for (Survey.Source copy : copies) {
      assertThat(admin.survey().lacksCommits(copy)).isFalse();
      assertThat(LoggedState.replays(NEXT, SealedCopy.batchesOf(admin.opened(copy)))).isTrue();
    }
  }

  @Test
  void aClientThatMissedTheStopLearnsWhichReleaseTookItUp() {
    var office = new Office(1, 3);
    Client old = office.client();
    var _ = old.change();
    office.log().stopForLaterRelease();
    office.timeline.runFor(10_000);
    assertThat(old.<QuorumStatus>await(old.directory::rollCall).release()).isEmpty();

    restartAll(office, NEXT);
    var _ = clientOfNext(office).change();

    QuorumStatus roll = old.await(old.directory::rollCall);
    assertThat(roll.reasons()).isEmpty();
    assertThat(roll.release()).isEqualTo(NEXT.getVersion());
  }

  @Test
  void anyLaterReleaseTakesUpAnOfficeThatWasStopped() {
    var office = new Office(1, 3);
    long count = office.client().change();
    office.log().stopForLaterRelease();
    office.timeline.runFor(10_000);
    assertThat(office.client().await(true, 5_000)).isEmpty();
    Release patch =
        NEXT.toBuilder().setVersion(Releases.justAfter(Releases.own().getVersion())).build();

    restartAll(office, patch);

    assertThat(new Client(office, Identity.Role.USER, office.newDisk(false), patch).change())
        .isEqualTo(count + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aRecoveryCallsOffASwitchThatNoReleaseTookUp(long seed) {
    var office = new Office(seed, 3 + (int) (seed % 4));
    long count = office.client().change();
    switchOffice(office);
    Client admin = office.admin();
    assertThat(admin.survey().awaitsLaterRelease()).isTrue();

    assertThat(admin.recover()).isTrue();

    assertThat(admin.change()).isEqualTo(count + 1);
    office.awaitFullSeats();
    office.timeline.runFor(15_000);
    restartAll(office, Releases.own());
    assertThat(admin.change()).isEqualTo(count + 2);
    office.awaitFullSeats();
    office.pcs.forEach(pc -> pc.installed = NEXT);
    switchOffice(office);
    assertThat(clientOfNext(office).change()).isEqualTo(count + 3);
    office.assertOneHistory();
  }

  @Test
  void soItIsIfThePcsStillRememberTheSwitch() {
    var office = new Office(1, 3);
    switchOffice(office);
    Client admin = office.admin();
    assertThat(admin.survey().awaitsLaterRelease()).isTrue();
    ReleaseSwitch calledOff = admin.directory.lastSwitch();
    assertThat(calledOff.getRelease()).isEqualTo(NEXT.getVersion());
    assertThat(admin.recover()).isTrue();
    office.awaitFullSeats();
    office.timeline.runFor(15_000);

    // Release 0.4.0 saves the highest number that it has ever heard.
    for (Pc pc : office.pcs) {
      pc.crash();
      var mount = pc.disk.mount(new VirtualLoop(office.timeline));
      mount.memory().save(mount.memory().load().toBuilder().setLastSwitch(calledOff).build());
      mount.saveDirectory();
    }
    office.pcs.forEach(Pc::start);

    assertThat(office.client().await(true, 30_000)).as("an answer after the restart").isPresent();
  }

  @Test
  void aPcThatAloneHeardOfAStopDoesNotStopTheRecoveredOffice() {
    var office = new Office(1, 3);
    var _ = office.client().change();
    Pc ignorant = office.followers().getFirst();
    office.timeline.runFor(1_000);
    ignorant.crash();
    office.log().stopForLaterRelease();
    office.timeline.runFor(20_000);
    office.pcs.forEach(Pc::crash);
    ignorant.start();
    Client admin = office.admin();
    assertThat(admin.survey().awaitsLaterRelease()).isFalse();
    assertThat(admin.recover()).isTrue();
    long count = admin.change();

    office.pcs.forEach(Pc::start);
    office.timeline.runFor(20_000);

    assertThat(admin.change()).isEqualTo(count + 1);
    office.awaitFullSeats();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aPcThatWasOffWhenAStopWasCalledOffComesBackToTheOfficesRelease(int kills) {
    var office = new Office(1, 3);
    Pc off = office.followers().getFirst();
    office.log().stopForLaterRelease();
    office.timeline.runFor(10_000);
    off.crash();
    Client admin = office.admin();
    assertThat(admin.survey().awaitsLaterRelease()).isTrue();
    assertThat(admin.recover()).isTrue();
    office.timeline.runFor(10_000);

    off.installed = NEXT;
    off.killsOnGoingBack = kills;
    off.start();
    office.timeline.runFor(20_000);

    assertThat(off.info.getRelease()).isEqualTo(Releases.own());
    assertThat(off.killsOnGoingBack).as("kills that never came").isLessThan(Math.max(kills, 1));
    office.assertOneHistory();
    office.awaitFullSeats();
  }

  @Test
  void aPcThatTookUpAStopWithTooLateAReleaseTurnsToTheOffices() {
    var office = new Office(1, 3);
    long count = office.client().change();
    office.pcs.forEach(pc -> pc.installed = NEXT);
    Pc ahead = office.followers().getFirst();
    ahead.installed = NEXT.toBuilder().setVersion("100.0.0").setLogFormat(1000).build();
    office.log().stopForLaterRelease();
    office.timeline.runFor(20_000);

    ahead.installed = NEXT;
    office.timeline.runFor(20_000);

    assertThat(ahead.info.getRelease()).isEqualTo(NEXT);
    office.leader().crash();
    assertThat(clientOfNext(office).change()).isEqualTo(count + 1);
  }

  @Test
  void aSeatSaysThatItHasStoppedOnlyOnceItsLogIsReady() {
    var office = new Office(1, 3);
    long count = office.client().change();
    office.syncsTake(() -> 900_000);
    Client admin = office.admin();
    Set<String> stopped = new HashSet<>();
    admin.port.receiveWith(
        new Network.Receiver() {
          @Override
          public void receive(Link from, Message message) {
            if (!message.getSeating().getAbstention().isEmpty()) {
              stopped.add(from.remote().name());
            }
          }

          @Override
          public void broken(Link link) {}
        });
    office.log().stopForLaterRelease();
    for (int step = 0; stopped.size() < 3; step++) {
      assertThat(step).isLessThan(2_000);
      office.seeds.forEach(admin.directory::ask);
      office.timeline.runFor(10);
    }
    office.pcs.forEach(Pc::cutPower);
    office.syncsTake(() -> 1_000);

    restartAll(office, NEXT);

    assertThat(clientOfNext(office).change()).isEqualTo(count + 1);
  }
}

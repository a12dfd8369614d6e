package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.JobFigures;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five PCs of one slot share each pair of cores. */
class SharedCoresTest {
  @EverySeed
  void oneJobAfterAnotherRunsOnTheSameTwoPeersOfEachMachine(long seed) {
    Scene scene = office(seed, 15, 1);

    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 1_000, 12)));
    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 1_000, 12)));

    assertThat(machines(scene, hosts(scene))).containsExactly(0, 0, 1, 1, 2, 2);
  }

  @EverySeed
  void floorsThatShareAMachineEachHaveAPeerOnDuty(long seed) {
    Scene scene = office(seed, 5, 3);

    scene.awaitCommit(scene.submit(scene.generator(1_000, 20)));

    assertThat(hosts(scene))
        .map(pc -> pc.info.getContact().getFloor())
        .containsExactlyInAnyOrder("floor0", "floor1", "floor2");
  }

  @EverySeed
  void othersOfTheMachineTakeTheCoresOfPeersThatLeave(long seed) {
    Scene scene = office(seed, 15, 1);
    long job = scene.submit(scene.generator(1_000, 200));
    scene.awaitWinners(job, false, 12);

    hosts(scene).stream().filter(pc -> machine(scene, pc) == 2).toList().forEach(Pc::crash);
    scene.awaitCommit(job);

    assertThat(machines(scene, hosts(scene))).containsExactly(0, 0, 1, 1, 2, 2, 2, 2);
  }

  @EverySeed
  void aNewLeaderKeepsThePeersThatAreWarm(long seed) {
    Scene scene = office(seed, 15, 1);
    Pc leader = scene.office.leader();
    int other = machine(scene, leader) == 2 ? 1 : 2;
    long job = scene.submit(scene.generator(1_000, 400));
    scene.awaitWinners(job, false, 12);
    Pc replaced =
        hosts(scene).stream().filter(pc -> machine(scene, pc) == other).findFirst().orElseThrow();
    replaced.crash();
    scene.office.runFor(5_000);
    replaced.start();
    scene.office.runFor(5_000);
    List<Pc> warm = hosts(scene).stream().filter(pc -> !pc.equals(replaced)).toList();
    scene.office.attempts.removeIf(attempt -> !attempt.running());

    leader.crash();
    scene.awaitCommit(job);

    assertThat(hosts(scene))
        .filteredOn(pc -> machine(scene, pc) != machine(scene, leader))
        .hasSize(4)
        .isSubsetOf(warm);
  }

  @EverySeed
  void tasksThatOnlyWaitGetEverySlot(long seed) {
    Scene scene = office(seed, 10, 1);
    scene.submit(scene.generator(10_000, 200));

    scene.office.await(
        "every PC has a task",
        120_000,
        () -> {
          scene.running().forEach(attempt -> attempt.waits = true);
          return hosts(scene).size() == 10;
        });
  }

  @EverySeed
  void aBrokenJobIsTriedOnASecondPeerThoughOneFillsTheCores(long seed) {
    var scene = new Scene(seed, new Office.Plan(5, 1, 2, 0).sharingCores(), 12);

    long job = scene.submit(scene.job(Code.Kind.BROKEN, 500, 2).setMaps(1));

    assertThat(scene.awaitEnd(job).getFailure()).contains("the code is broken");
    assertThat(hosts(scene)).hasSizeGreaterThan(1);
  }

  @EverySeed
  void aReserveBacksUpTheOnlyPeerOnDuty(long seed) {
    var scene = new Scene(seed, new Office.Plan(5, 1, 2, 0).sharingCores(), 12);
    long job = scene.submit(scene.generator(1_000, 7));
    // By the fourth winner, the last task may have begun at the usual speed.
    scene.office.await("five have begun", 120_000, () -> scene.office.attempts.size() >= 5);

    hosts(scene).getFirst().slowness = 10_000;
    JobFigures figures = scene.awaitCommit(job);

    assertThat(figures.getBackupAttempts()).isPositive();
  }

  @Tag("slow")
  @ParameterizedTest
  @ValueSource(longs = {1, Trial.FIRST_BANDED, Trial.FIRST_NIGHTLY, Trial.FIRST_RESTLESS})
  void thePromisesHoldUnderRandomFaults(long kind) {
    long first = Trial.FIRST_SHARING_CORES + kind;
    assertThat(Seeds.run(first, first + 19, 2))
        .hasSize(20)
        .allMatch(each -> each.failure() == null);
  }

  private static Scene office(long seed, int pcs, int floors) {
    return new Scene(seed, new Office.Plan(pcs, floors, 1, 0).sharingCores(), 12);
  }

  private static List<Pc> hosts(Scene scene) {
    return scene.office.attempts.stream().map(attempt -> attempt.pc).distinct().toList();
  }

  private static Stream<Integer> machines(Scene scene, List<Pc> pcs) {
    return pcs.stream().map(pc -> machine(scene, pc)).sorted();
  }

  private static int machine(Scene scene, Pc pc) {
    return scene.office.pcs.indexOf(pc) / Office.PCS_PER_POOL;
  }
}

package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Which floors a job runs on, when its shuffle is as large as its input. */
class FloorsTest {
  private static final int CHUNKS = 96;
  private static final long SLOW_TRUNK = 40_000_000;

  @EverySeed
  void aJobThatWouldFillTheTrunkKeepsToOneFloorFromItsFirstMap(long seed) {
    Scene scene = run(seed, SLOW_TRUNK, 50);

    assertThat(floors(scene, _ -> true)).hasSize(1);
  }

  @EverySeed
  void itsFloorTakesOnMostChunksThatItLacksButCanRebuild(long seed) {
    Scene scene = withoutPcs(seed, 4, 5, 10, 11);

    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 20, 12).setMaps(CHUNKS)));

    List<String> home = floors(scene, attempt -> attempt.task.hasReduce());
    assertThat(home).hasSize(1);
    assertThat(scene.office.attempts)
        .filteredOn(attempt -> !home.contains(floor(attempt.pc)))
        .hasSizeLessThan(CHUNKS / 10);
  }

  @EverySeed
  void whatOtherFloorsMapForItIsCopiedToItsOwn(long seed) {
    Scene scene = withoutPcs(seed, 1, 2, 4, 7, 8, 10);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 30, 12).setMaps(CHUNKS));
    String home = floor(scene.awaitAttempt(attempt -> attempt.task.hasReduce()).pc);

    assertThat(floors(scene, attempt -> attempt.task.hasMap())).hasSize(2);
    assertThat(scene.winners(job, false))
        .allSatisfy(
            map ->
                assertThat(scene.office.contents.holders(Books.objects(map).getFirst()))
                    .filteredOn(pc -> floor(pc).equals(home))
                    .hasSizeGreaterThanOrEqualTo(2));
    scene.awaitCommit(job);
  }

  @EverySeed
  void aJobLeavesTheLastOnesFloorIfThatLacksMuchOfItsInput(long seed) {
    Scene scene = withoutPcs(seed);
    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 50, 12).setMaps(CHUNKS)));
    String first = firstFloors(scene).getFirst();
    crashOn(scene, first, 2);
    scene.office.runFor(5_000);
    long start = scene.office.now();

    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 50, 12).setMaps(CHUNKS)));

    assertThat(floors(scene, attempt -> attempt.startedAt > start))
        .hasSize(1)
        .doesNotContain(first);
  }

  @EverySeed
  void aJobMovesIfItsFloorEmptiesAsItBegins(long seed) {
    Scene scene = withoutPcs(seed);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 200, 12).setMaps(CHUNKS));
    String first = floor(scene.awaitAttempt(_ -> true).pc);

    crashOn(scene, first, 3);
    scene.awaitCommit(job);

    assertThat(floors(scene, attempt -> attempt.task.hasReduce())).hasSize(1).doesNotContain(first);
  }

  @EverySeed
  void aNewLeaderKeepsTheJobOnItsFloor(long seed) {
    var scene = new Scene(seed, new Office.Plan(12, 2, 1, SLOW_TRUNK), CHUNKS);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 50, 12).setMaps(CHUNKS));
    scene.awaitWinners(job, false, 6);

    scene.office.leader().crash();
    scene.awaitCommit(job);

    assertThat(floors(scene, attempt -> attempt.task.hasReduce())).isEqualTo(firstFloors(scene));
  }

  @EverySeed
  void aJobThatTurnsOutToLeaveRoomSpreadsWithItsReduces(long seed) {
    Scene scene = run(seed, SLOW_TRUNK, 2_000);

    assertThat(firstFloors(scene)).hasSize(1);
    assertThat(floors(scene, attempt -> attempt.task.hasMap())).hasSize(2);
    assertThat(floors(scene, attempt -> attempt.task.hasReduce())).hasSize(2);
  }

  @EverySeed
  void withAFastTrunkAJobStartsOnBothFloors(long seed) {
    Scene scene = run(seed, 20_000_000_000L, 50);

    assertThat(firstFloors(scene)).hasSize(2);
  }

  private static Scene run(long seed, long trunk, long taskMillis) {
    var scene = new Scene(seed, new Office.Plan(12, 2, 1, trunk), CHUNKS);
    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, taskMillis, 12).setMaps(CHUNKS)));
    return scene;
  }

  private static Scene withoutPcs(long seed, int... gone) {
    var scene = new Scene(seed, new Office.Plan(12, 2, 1, SLOW_TRUNK), CHUNKS);
    scene.office.runFor(120_000);
    for (int pc : gone) {
      scene.office.pcs.get(pc).crash();
      scene.office.runFor(2_000);
    }
    return scene;
  }

  private static void crashOn(Scene scene, String floor, int count) {
    Pc leader = scene.office.leader();
    scene.office.pcs.stream()
        .filter(pc -> floor(pc).equals(floor) && pc != leader)
        .limit(count)
        .forEach(Pc::crash);
  }

  private static String floor(Pc pc) {
    return pc.info.getContact().getFloor();
  }

  private static List<String> firstFloors(Scene scene) {
    long start = scene.office.attempts.getFirst().startedAt;
    return floors(scene, attempt -> attempt.startedAt < start + 20);
  }

  private static List<String> floors(Scene scene, Predicate<ModelAttempt> wanted) {
    Stream<ModelAttempt> attempts = scene.office.attempts.stream().filter(wanted);
    return attempts.map(attempt -> floor(attempt.pc)).distinct().toList();
  }
}

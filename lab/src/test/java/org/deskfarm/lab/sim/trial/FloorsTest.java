package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.LinkRate;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How a job uses two floors, when its shuffle is as large as its input. */
@Tag("slow")
class FloorsTest {
  private static final int CHUNKS = 96;
  private static final long SLOW_TRUNK = 40_000_000;

  @EverySeed
  void behindASlowTrunkEachFloorMapsAPureJobsInputForItsOwnBand(long seed) {
    Scene scene = withoutPcs(seed);
    long job = scene.submit(job(scene, Code.Kind.STEADY, 50).setPureMap(true));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    List<Winner> maps = scene.winners(job, false);

    assertThat(maps).filteredOn(map -> map.getTask().getBands() == 0).hasSizeLessThan(CHUNKS / 10);
    assertThat(maps).allSatisfy(map -> assertRunsLieOnTheirFloors(scene, job, map));
    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
    assertThat(floors(scene, attempt -> attempt.task.hasReduce())).hasSize(2);
  }

  @EverySeed
  void aJobThatBothFloorsMapHasAboutAsManyMapsAsItAskedFor(long seed) {
    Scene scene = withoutPcs(seed);

    long job = scene.submit(job(scene, Code.Kind.STEADY, 50).setPureMap(true));
    scene.awaitCommit(job);

    assertThat(scene.office.attempts).anyMatch(attempt -> attempt.name.getBands() != 0);
    assertThat(scene.status(job).getMapsDone()).isBetween(CHUNKS * 9 / 10, CHUNKS * 11 / 10);
  }

  @Test
  void sleepersDoNotTurnWritersAwayFromTheirFloor() {
    var scene = new Scene(1, new Office.Plan(50, 2, 1, 20_000_000_000L), 100);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 2_000, 8).setMaps(100).setPureMap(true));
    scene.awaitAttempt(attempt -> attempt.task.hasMap() && !attempt.name.getSample());
    List<Contact> seats = scene.office.history.seating().getSeatsList();

    scene.office.pcs.subList(25, 50).stream()
        .filter(pc -> !seats.contains(pc.info.getContact()))
        .limit(10)
        .forEach(pc -> pc.sleep(false));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    assertThat(scene.winners(job, false).stream().flatMap(map -> Books.objects(map).stream()))
        .allSatisfy(
            run ->
                assertThat(
                        scene.office.contents.holders(run).stream().map(pc -> floor(pc)).distinct())
                    .hasSize(1));
  }

  @EverySeed
  void withAFastTrunkAPureJobMapsEachSplitOnce(long seed) {
    var scene = new Scene(seed, new Office.Plan(12, 2, 1, 20_000_000_000L), CHUNKS);
    scene.awaitCommit(scene.submit(job(scene, Code.Kind.STEADY, 50).setPureMap(true)));

    assertThat(scene.office.attempts).allMatch(attempt -> attempt.name.getBands() == 0);
    assertThat(floors(scene, attempt -> attempt.task.hasMap())).hasSize(2);
    assertThat(floors(scene, attempt -> attempt.task.hasReduce())).hasSize(2);
  }

  @EverySeed
  void aPureJobWithAScriptForACombinerMapsEachSplitOnce(long seed) {
    Scene scene = withoutPcs(seed);
    var job = job(scene, Code.Kind.STEADY, 50).setPureMap(true);
    job.getProgramBuilder().getStreamingBuilder().addCombiner("roll_up_rare_keys.py");
    scene.awaitCommit(scene.submit(job));

    assertThat(scene.office.attempts).allMatch(attempt -> attempt.name.getBands() == 0);
  }

  @EverySeed
  void whatOneFloorLacksIsMappedFirstAndSentToItsReaders(long seed) {
    Scene scene = withoutPcs(seed, 1, 2, 4, 7);
    long job = scene.submit(job(scene, Code.Kind.STEADY, 200).setPureMap(true));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    assertThat(scene.office.attempts.subList(0, 4))
        .anyMatch(attempt -> attempt.name.getBands() == 0);
    assertThat(scene.winners(job, false))
        .allSatisfy(map -> assertRunsLieOnTheirFloors(scene, job, map));
    scene.awaitCommit(job);
  }

  @EverySeed
  void aFloorRebuildsSomeOfWhatItLacksRatherThanWaitForIt(long seed) {
    Scene scene = withoutPcs(seed, 1, 2, 4, 7, 8, 10);
    // The model's trunk is never late, but the other floor's maps can be.
    scene.office.pcs.subList(6, 12).forEach(pc -> pc.slowness = 20);

    long job = scene.submit(job(scene, Code.Kind.STEADY, 20).setPureMap(true));
    ModelAttempt map =
        scene.awaitAttempt(
            each -> each.task.hasMap() && !each.name.getSample() && !isOnItsFloor(scene, each));

    scene.awaitCommit(job);
    assertThat(isOnItsFloor(scene, map)).as("the floor has kept what it rebuilt").isTrue();
  }

  @EverySeed
  void aMapThatIsWronglyDeclaredPureIsMappedOnceAndGivesEachRecordOnce(long seed) {
    Scene scene = withoutPcs(seed);
    long job = scene.submit(job(scene, Code.Kind.RANDOM, 50).setPureMap(true));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    assertThat(scene.office.attempts).anyMatch(attempt -> attempt.name.getBands() != 0);
    assertThat(scene.winners(job, false)).allMatch(map -> map.getTask().getBands() == 0);
    scene.awaitCommit(job);
  }

  @EverySeed
  void anImpureJobThatWouldFillTheTrunkIsReducedOnOneFloor(long seed) {
    Scene scene = withoutPcs(seed);
    scene.awaitCommit(scene.submit(job(scene, Code.Kind.RANDOM, 50)));

    assertThat(floors(scene, attempt -> attempt.task.hasReduce())).hasSize(1);
  }

  @EverySeed
  void slowMapsUseTheOtherFloorAllTheSame(long seed) {
    Scene scene = withoutPcs(seed);
    scene.awaitCommit(scene.submit(job(scene, Code.Kind.RANDOM, 2_000)));

    String home = floors(scene, attempt -> attempt.task.hasReduce()).getFirst();
    assertThat(scene.office.attempts)
        .filteredOn(attempt -> !floor(attempt.pc).equals(home))
        .hasSizeGreaterThan(CHUNKS / 4);
  }

  @EverySeed
  void aBandMovesIfItsFloorEmpties(long seed) {
    Scene scene = withoutPcs(seed);
    long job = scene.submit(job(scene, Code.Kind.STEADY, 500).setPureMap(true));
    scene.awaitWinners(job, false, 12);
    String staying = floor(scene.office.leader());
    for (Pc pc : scene.office.pcs) {
      if (!floor(pc).equals(staying)) {
        pc.crash();
        scene.office.runFor(1_000);
      }
    }
    scene.office.await(
        "the band moves", 60_000, () -> bandFloors(scene, job).equals(List.of(staying, staying)));

    scene.awaitCommit(job);
  }

  @EverySeed
  void aNewLeaderKeepsTheBandsOnTheirFloors(long seed) {
    Scene scene = withoutPcs(seed);
    long job = scene.submit(job(scene, Code.Kind.STEADY, 50).setPureMap(true));
    scene.awaitWinners(job, false, 6);
    List<String> before = bandFloors(scene, job);

    scene.office.leader().crash();
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    assertThat(bandFloors(scene, job)).hasSize(2).isEqualTo(before);
    scene.awaitCommit(job);
  }

  @EverySeed
  void behindSlowLinksEachSiteMapsForItsOwnBandAndAllItsFloorsReduce(long seed) {
    Scene scene = threeSites(seed, link("site", "*", SLOW_TRUNK));
    long job = scene.submit(scene.job(Code.Kind.STEADY, 50, 27).setMaps(CHUNKS).setPureMap(true));

    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    assertThat(bandFloors(scene, job)).containsExactlyInAnyOrder("/site0/", "/site1/", "/site2/");
    assertThat(scene.winners(job, false))
        .allSatisfy(map -> assertRunsLieOnTheirFloors(scene, job, map))
        .filteredOn(map -> Integer.bitCount(map.getTask().getBands()) != 1)
        .hasSizeLessThan(CHUNKS / 10);
    scene.awaitCommit(job);
    assertThat(floors(scene, attempt -> attempt.task.hasReduce())).hasSize(9);
  }

  @EverySeed
  void aSlowFloorTakesNoPartInItsSitesBand(long seed) {
    Scene scene =
        threeSites(
            seed, link("site", "*", SLOW_TRUNK), link("floor", "site0/floor0", SLOW_TRUNK / 100));
    long job = scene.submit(scene.job(Code.Kind.STEADY, 50, 27).setMaps(CHUNKS).setPureMap(true));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());

    assertThat(
            scene.winners(job, false).stream()
                .flatMap(map -> Books.objects(map).stream())
                .flatMap(run -> scene.office.contents.holders(run).stream()))
        .noneMatch(pc -> floor(pc).equals("/site0/floor0"));
    scene.awaitCommit(job);
    assertThat(floors(scene, attempt -> attempt.task.hasReduce())).doesNotContain("/site0/floor0");
  }

  @EverySeed
  void everyOneOfManyFloorsReduces(long seed) {
    var scene = new Scene(seed, new Office.Plan(48, 16, 1, SLOW_TRUNK), CHUNKS);

    scene.awaitCommit(
        scene.submit(scene.job(Code.Kind.STEADY, 50, 48).setMaps(CHUNKS).setPureMap(true)));

    assertThat(floors(scene, attempt -> attempt.task.hasReduce())).hasSize(16);
  }

  private static Scene threeSites(long seed, LinkRate... links) {
    var scene = new Scene(seed, new Office.Plan(27, 3, 1, 20_000_000_000L).inSites(3), CHUNKS);
    var change = PolicyChange.newBuilder().setReplaceLinks(true).addAllLinks(List.of(links));
    scene.user.<Reply>await(
        "the links are stated",
        done -> scene.user.change(AccessRequest.newBuilder().setChangePolicy(change), done));
    scene.office.runFor(2_000);
    return scene;
  }

  private static LinkRate link(String tier, String place, long bitsPerSecond) {
    return LinkRate.newBuilder()
        .setTier(tier)
        .setPlace(place)
        .setBitsPerSecond(bitsPerSecond)
        .build();
  }

  private static SubmitJob.Builder job(Scene scene, Code.Kind kind, long taskMillis) {
    return scene.job(kind, taskMillis, 12).setMaps(CHUNKS);
  }

  private static List<String> bandFloors(Scene scene, long job) {
    return scene.office.history.books().jobs.get(job).getShuffle().getFloorsList();
  }

  private static void assertRunsLieOnTheirFloors(Scene scene, long job, Winner map) {
    for (MapOutput run : map.getOutput().getRunsList()) {
      assertThat(scene.office.contents.holders(run.getObject().getId()))
          .filteredOn(pc -> Floors.contains(bandFloors(scene, job).get(run.getBand()), floor(pc)))
          .hasSizeGreaterThanOrEqualTo(3);
    }
  }

  private static boolean isOnItsFloor(Scene scene, ModelAttempt map) {
    long chunk = map.task.getMap().getSplits(0).getChunks(0).getObject().getId();
    return scene.office.contents.holders(chunk).stream()
        .anyMatch(pc -> pc.up() && floor(pc).equals(floor(map.pc)));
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

  private static String floor(Pc pc) {
    return pc.info.getContact().getFloor();
  }

  private static List<String> floors(Scene scene, Predicate<ModelAttempt> wanted) {
    Stream<ModelAttempt> attempts = scene.office.attempts.stream().filter(wanted);
    return attempts.map(attempt -> floor(attempt.pc)).distinct().toList();
  }
}

package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Stage;

/** Peers hold seconds of maps. The five promises are checked throughout, as in any scene. */
class LeasesTest {
  private static final int PCS = 6;
  private static final int CHUNKS = 24;
  private static final int MAPS = 240;
  private static final long MAP_MILLIS = 500;

  @EverySeed
  void aNewLeaderTakesTheLeasesOverAndDealsNoneOfThemAgain(long seed) {
    var scene = scene(seed);
    long job = startMaps(scene);
    Pc leader = scene.office.leader();

    leader.crash();
    scene.awaitCommit(job);

    assertThat(mapsBySplit(scene).values())
        .filteredOn(maps -> maps.stream().filter(map -> !map.pc.equals(leader)).count() > 1)
        .as("only the last maps get backups")
        .hasSizeLessThan(PCS);
  }

  @EverySeed
  void withNoLeaderPeersFinishAndStoreAllThatTheyHold(long seed) {
    var scene = new Scene(seed, new Office.Plan(14, 1, 1, 0), CHUNKS);
    var spec = scene.job(Code.Kind.STEADY, MAP_MILLIS, 2).setMaps(2 * MAPS);
    Reply reply =
        scene.user.await("the job is submitted", done -> scene.user.submitWithoutCode(spec, done));
    long job = reply.getJob().getStatus().getJob();
    scene.awaitWinners(job, false, MAPS / 4);

    List<Runnable> alarms =
        scene.office.history.seating().getSeatsList().stream()
            .map(seat -> scene.office.named(seat.getName()).sleep(false))
            .toList();
    long since = scene.office.now();
    scene.office.runFor(60_000);

    List<ModelAttempt> begun =
        scene.office.attempts.stream()
            .filter(map -> map.pc.awake() && map.startedAt > since)
            .toList();
    assertThat(begun)
        .filteredOn(ModelAttempt::running)
        .allMatch(map -> needsSleepersInput(scene, map));
    assertThat(begun)
        .filteredOn(map -> !map.running())
        .allMatch(map -> map.stage == Stage.STORING)
        .hasSizeGreaterThan(12 * (scene.office.pcs.size() - alarms.size()));
    alarms.forEach(Runnable::run);
    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  @EverySeed
  void mapsWhoseInputIsDownToOneHolderBeginAheadOfOthers(long seed) {
    var scene = new Scene(seed, new Office.Plan(14, 1, 1, 0), 3 * CHUNKS);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 2 * MAP_MILLIS, 2).setMaps(MAPS));
    scene.awaitWinners(job, false, MAPS / 8);
    List<String> seats =
        scene.office.history.seating().getSeatsList().stream().map(Contact::getName).toList();
    scene.office.pcs.stream().filter(pc -> !seats.contains(pc.name())).limit(6).forEach(Pc::crash);
    scene.office.runFor(1_000);
    long since = scene.office.now();
    Map<Long, Long> holders = new HashMap<>();
    for (long chunk :
        scene.office.pcs.stream().flatMap(pc -> pc.disk.objects().stream()).toList()) {
      holders.put(chunk, scene.office.contents.holders(chunk).stream().filter(Pc::awake).count());
    }

    scene.awaitCommit(job);

    List<ModelAttempt> leased =
        scene.office.attempts.stream().filter(map -> map.leased && map.startedAt > since).toList();
    assertThat(leased)
        .filteredOn(map -> leased.stream().anyMatch(other -> overtook(map, other)))
        .isNotEmpty()
        .allMatch(map -> holders.get(firstChunk(map)) == 1);
  }

  private static boolean overtook(ModelAttempt map, ModelAttempt other) {
    return map.pc.equals(other.pc)
        && map.task.getAttempt() > other.task.getAttempt()
        && map.startedAt < other.startedAt;
  }

  private static long firstChunk(ModelAttempt map) {
    return map.task.getMap().getSplits(0).getChunks(0).getObject().getId();
  }

  @EverySeed
  void twoPeersMayHoldOneLease(long seed) {
    var scene = scene(seed);
    long job = startMaps(scene);
    Pc sleeper = follower(scene);

    // Its splits are leased to others by the time it wakes, and it goes on with them.
    Runnable wake = sleeper.sleep(true);
    scene.awaitWinners(job, false, MAPS * 9 / 10);
    wake.run();
    scene.awaitCommit(job);

    assertThat(mapsBySplit(scene).values()).anyMatch(maps -> maps.size() > 1);
  }

  @EverySeed
  void aDeposedLeaderMayGoOnLeasing(long seed) {
    var scene = scene(seed);
    long job = startMaps(scene);
    Pc deposed = scene.office.leader();

    Runnable wake = deposed.sleep(true);
    scene.awaitWinners(job, false, MAPS / 2);
    wake.run();

    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
  }

  @EverySeed
  void aPeerThatSlowsDownLosesWhatItHasNotBegun(long seed) {
    var scene = scene(seed);
    long job = startMaps(scene);
    Pc slow = follower(scene);
    long since = scene.office.now();

    slow.slowness = 100;
    scene.awaitCommit(job);

    // Its lease was about ten maps.
    assertThat(scene.office.attempts)
        .filteredOn(map -> map.pc.equals(slow) && map.startedAt > since)
        .hasSizeLessThan(5);
  }

  @EverySeed
  void inAShortJobThoseWhoFinishFirstLeaveTheOthersTheirShare(long seed) {
    var scene = new Scene(seed, new Office.Plan(PCS, 1, 1, 0), 2 * PCS);
    scene.office.pcs.stream().skip(1).forEach(pc -> pc.slowness = 2);

    scene.awaitCommit(
        scene.submit(scene.job(Code.Kind.STEADY, MAP_MILLIS / 5, 2).setMaps(2 * PCS)));

    Map<Pc, Long> mapsByPc =
        scene.office.attempts.stream()
            .filter(map -> map.task.hasMap() && map.task.getMap().getSampleKeys() == 0)
            .collect(Collectors.groupingBy(map -> map.pc, Collectors.counting()));
    // Shares by speed are 3.4 maps and 1.7, and maps are whole.
    assertThat(mapsByPc)
        .allSatisfy((pc, maps) -> assertThat(maps).isLessThanOrEqualTo(pc.slowness == 1 ? 4 : 3));
  }

  @EverySeed
  void aJobOfHigherPriorityDoesNotWaitForThem(long seed) {
    var scene = scene(seed);
    long job = startMaps(scene);

    long urgent = scene.submit(scene.generator(20_000, PCS).setPriority(1));
    scene.office.await(
        "it has every slot",
        10_000,
        () -> scene.running().filter(each -> each.task.getJob() == urgent).count() >= PCS);
    scene.office.runFor(2_000);
    int mapped = scene.winners(job, false).size();
    scene.office.runFor(5_000);

    assertThat(scene.winners(job, false)).hasSize(mapped);
    scene.awaitCommit(urgent);
    scene.awaitCommit(job);
  }

  @EverySeed
  void aSecondLargeJobGetsItsShareAndEndsNoLeases(long seed) {
    assertThat(shareOfASecondJob(seed, 0)).isBetween(0.3, 0.7);
  }

  @EverySeed
  void norDoesOneOfLowerPriority(long seed) {
    assertThat(shareOfASecondJob(seed, -1)).isBetween(0.01, 0.25);
  }

  private static double shareOfASecondJob(long seed, int priority) {
    var scene = scene(seed);
    long first = scene.submit(scene.job(Code.Kind.STEADY, MAP_MILLIS, 2).setMaps(3 * MAPS));
    scene.awaitWinners(first, false, MAPS / 8);
    long second =
        scene.submit(
            scene.job(Code.Kind.STEADY, MAP_MILLIS, 2).setMaps(3 * MAPS).setPriority(priority));
    scene.office.runFor(8_000);
    long since = scene.office.now();

    scene.office.runFor(20_000);

    Map<Long, List<ModelAttempt>> byJob =
        scene.office.attempts.stream()
            .filter(map -> map.startedAt > since)
            .collect(Collectors.groupingBy(map -> map.task.getJob()));
    List<ModelAttempt> ofFirst = byJob.getOrDefault(first, List.of());
    assertThat(ofFirst).filteredOn(map -> map.leased).hasSizeGreaterThan(ofFirst.size() * 3 / 4);
    scene.awaitCommit(first);
    scene.awaitCommit(second);
    double others = byJob.getOrDefault(second, List.of()).size();
    return others / (others + ofFirst.size());
  }

  private static Scene scene(long seed) {
    return new Scene(seed, new Office.Plan(PCS, 1, 1, 0), CHUNKS);
  }

  private static long startMaps(Scene scene) {
    long job = scene.submit(scene.job(Code.Kind.STEADY, MAP_MILLIS, 2).setMaps(MAPS));
    scene.awaitWinners(job, false, MAPS / 8);
    return job;
  }

  private static Pc follower(Scene scene) {
    Pc leader = scene.office.leader();
    return scene.office.pcs.stream().filter(pc -> !pc.equals(leader)).findFirst().orElseThrow();
  }

  private static Map<Integer, List<ModelAttempt>> mapsBySplit(Scene scene) {
    return scene.office.attempts.stream()
        .filter(each -> !each.name.hasRange() && !each.name.getSample())
        .collect(Collectors.groupingBy(each -> each.name.getSplits(0)));
  }

  private static boolean needsSleepersInput(Scene scene, ModelAttempt map) {
    return map.task.getMap().getSplitsList().stream()
        .flatMap(split -> split.getChunksList().stream())
        .anyMatch(
            chunk ->
                scene.office.contents.holders(chunk.getObject().getId()).stream()
                    .noneMatch(Pc::awake));
  }
}

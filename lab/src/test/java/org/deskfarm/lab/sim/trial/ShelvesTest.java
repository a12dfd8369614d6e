package org.deskfarm.lab.sim.trial;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.deskfarm.core.transfer.EncodedPages;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.ListedShelf;
import org.deskfarm.format.wire.Stage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs are stored and found with little help from the leader. */
class ShelvesTest {
  @EverySeed
  void mapsAreStoredWhileEverySeatIsFrozenThoughAnotherPcHasCrashed(long seed) {
    var scene = new Scene(seed, new Office.Plan(24, 1, 1, 0), 24);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 3_000, 2).setMaps(24));
    scene.awaitAttempt(map -> !map.name.getSample() && map.stage == Stage.COMPUTING);
    scene.office.runFor(500);

    List<Pc> seats =
        scene.office.history.seating().getSeatsList().stream()
            .map(seat -> scene.office.named(seat.getName()))
            .toList();
    List<Runnable> alarms = seats.stream().map(seat -> seat.sleep(false)).toList();
    Pc crashed = scene.office.pcs.stream().filter(Pc::awake).findFirst().orElseThrow();
    crashed.crash();
    List<ModelAttempt> held =
        scene.running().filter(map -> map.pc.awake() && map.stage == Stage.COMPUTING).toList();
    scene.office.runFor(60_000);

    assertThat(held).hasSizeGreaterThan(5).allMatch(map -> map.stage == Stage.STORING);
    assertThat(held.stream().filter(ModelAttempt::running)).isEmpty();
    alarms.forEach(Runnable::run);
    crashed.start();
    scene.awaitCommit(job);
  }

  @EverySeed
  void depotsAndHomesOutliveALeaderWhateverTheOrderInWhichPeersGreetTheNext(long seed) {
    var scene = new Scene(seed, new Office.Plan(40, 1, 1, 0), 120);
    var turns = new SplittableRandom(seed);
    Map<String, Set<String>> depots = new TreeMap<>();
    Map<String, Set<Integer>> ranges = new TreeMap<>();
    scene.office.network.transit(
        (_, to, message) -> {
          message.getOrders().getStoreList().stream()
              .flatMap(order -> order.getDepots().getDepotsList().stream())
              .filter(depot -> depot.getPair() != 0)
              .forEach(depot -> add(depots, to.name(), depot.getContact().getName()));
          message.getOrders().getJobsList().stream()
              .flatMap(order -> order.getGather().getRangesList().stream())
              .forEach(range -> add(ranges, to.name(), range));
          return message.hasHello() ? turns.nextLong(900_000) : 250;
        });
    long job = scene.submit(scene.job(Code.Kind.STEADY, 10_000, 30).setMaps(120));
    scene.awaitWinners(job, false, 20);
    scene.office.runFor(2_000);
    Pc leader = scene.office.leader();
    Set<String> oldDepots = depots.values().stream().flatMap(Set::stream).collect(toSet());
    Map<String, Set<Integer>> oldRanges = new TreeMap<>(ranges);
    Set<Integer> orphaned = oldRanges.getOrDefault(leader.name(), Set.of());
    depots.clear();
    ranges.clear();

    leader.crash();
    scene.office.runFor(12_000);

    assertThat(depots.values().stream().flatMap(Set::stream).distinct())
        .isNotEmpty()
        .filteredOn(depot -> !oldDepots.contains(depot))
        .hasSizeLessThanOrEqualTo(oldDepots.contains(leader.name()) ? 1 : 0);
    ranges.values().forEach(each -> each.removeAll(orphaned));
    ranges.values().removeIf(Set::isEmpty);
    oldRanges.remove(leader.name());
    assertThat(ranges).hasSizeGreaterThan(20).isEqualTo(oldRanges);
    scene.awaitCommit(job);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void theLeaderNamesEachRunToTwoPeersHoweverManyReadIt(int reducers) {
    var scene = new Scene(1, new Office.Plan(40, 1, 1, 0), 160);
    List<JobOrder> orders = new ArrayList<>();
    Map<String, Integer> rounds = new TreeMap<>();
    List<JobRequest> questions = new ArrayList<>();
    scene.office.network.transit(
        (_, to, message) -> {
          message.getOrders().getJobsList().stream()
              .filter(JobOrder::hasListing)
              .forEach(_ -> rounds.merge(to.name(), 1, Integer::sum));
          orders.addAll(message.getOrders().getJobsList());
          questions.add(message.getRequest().getJob());
          return 250;
        });
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, reducers).setMaps(160));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    int runs =
        scene.winners(job, false).stream().mapToInt(map -> map.getOutput().getRunsCount()).sum();
    scene.awaitCommit(job);

    assertThat(runs).isGreaterThan(150);
    assertThat(
            orders.stream()
                .flatMap(order -> order.getKeep().getPagesList().stream())
                .flatMap(page -> EncodedPages.decode(page).getShelvesList().stream())
                .mapToInt(ListedShelf::getDigestsCount)
                .sum())
        .isEqualTo(2 * runs);
    assertThat(rounds).hasSizeGreaterThanOrEqualTo(reducers);
    assertThat(rounds.values().stream().mapToInt(count -> count).sum())
        .isLessThan(runs + 8 * rounds.size());
    assertThat(questions).noneMatch(each -> each.hasReadList() || each.hasMissedRuns());
  }

  @EverySeed
  void readersFindTheRunsThoughEveryKeeperOfAListFails(long seed) {
    var scene = new Scene(seed, new Office.Plan(24, 1, 1, 0), 24);
    Set<String> keepers = new TreeSet<>();
    scene.office.network.transit(
        (_, to, message) -> {
          if (keepers.size() < 2
              && message.getOrders().getJobsList().stream()
                  .anyMatch(order -> order.hasKeep() && order.getKeep().getName().getList() == 0)) {
            keepers.add(to.name());
            scene.office.named(to.name()).defect = Pc.Defect.DROPS_STREAMS;
          }
          return 250;
        });

    JobFigures figures =
        scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 1_000, 6).setMaps(24)));

    assertThat(keepers).hasSize(2);
    assertThat(figures.getFinishedMapsRerun()).isZero();
  }

  private static <T> void add(Map<String, Set<T>> sets, String peer, T element) {
    sets.computeIfAbsent(peer, _ -> new TreeSet<>()).add(element);
  }
}

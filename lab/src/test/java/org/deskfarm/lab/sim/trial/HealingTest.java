package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.TaskName;
import org.junit.jupiter.api.Tag;

/** The holders of runs replace each other, and the leader only hears of it. */
@Tag("slow")
class HealingTest {
  private Scene scene;
  private long job;
  private List<Long> runs;

  @EverySeed
  void aRunOutlivesAllItsHoldersWhileNobodyLeadsAndTheLogFindsItsCopies(long seed) {
    reachTheReducesAndLoseAPc(seed);
    List<Pc> seats = seats();
    long run =
        runs.stream()
            .filter(each -> holders(each).stream().noneMatch(seats::contains))
            .findFirst()
            .orElseThrow();
    TaskName writer =
        scene.winners(job, false).stream()
            .filter(map -> Books.objects(map).contains(run))
            .findFirst()
            .orElseThrow()
            .getTask();
    List<Runnable> alarms = seats.stream().map(seat -> seat.sleep(false)).toList();

    List<Pc> first = holders(run);
    for (Pc holder : first) {
      if (holder.equals(first.get(1))) {
        var _ = holder.sleep(false);
      } else {
        holder.crash();
      }
      scene.office.runFor(4_000);
      assertThat(holders(run)).hasSizeGreaterThan(1);
    }

    alarms.forEach(Runnable::run);
    scene
        .running()
        .map(reduce -> reduce.pc)
        .filter(Pc::awake)
        .distinct()
        .toList()
        .forEach(this::restart);
    scene.awaitCommit(job);
    assertThat(scene.office.attempts).noneMatch(map -> map.isRerun() && map.name.equals(writer));
  }

  @EverySeed
  void holdersThatCantHearEachOtherMakeSpareCopiesWhichGoWithTheJob(long seed) {
    reachTheReducesAndLoseAPc(seed);
    List<Pc> seats = seats();
    Set<String> deaf =
        runs.stream()
            .map(this::holders)
            .filter(all -> all.stream().noneMatch(seats::contains))
            .findFirst()
            .orElseThrow()
            .stream()
            .map(Pc::name)
            .collect(Collectors.toSet());
    int before = copies();
    scene.office.network.reachability(
        (from, to) -> !deaf.containsAll(List.of(from.identity().name(), to.identity().name())));
    scene.office.runFor(5_000);

    assertThat(copies()).isBetween(before + 1, 2 * before);
    assertThat(scene.awaitCommit(job).getFinishedMapsRerun()).isZero();
    scene.office.await("no run is left", 120_000, () -> copies() == 0);
  }

  @EverySeed
  void nobodyIsWatchedInCalmWeatherOrOnceTheJobIsOver(long seed) {
    List<Message> sent = new ArrayList<>();
    reachTheReduces(seed);
    scene.office.network.transit((_, _, message) -> sent.add(message) ? 250 : 0);
    scene.office.runFor(5_000);
    assertThat(sent).noneMatch(HealingTest::guards);

    loseAPc();
    assertThat(sent).anyMatch(Message::hasPing);

    scene.awaitCommit(job);
    scene.office.runFor(2_000);
    sent.clear();
    scene.office.runFor(2_000);
    assertThat(sent).noneMatch(HealingTest::guards);
  }

  private void reachTheReducesAndLoseAPc(long seed) {
    reachTheReduces(seed);
    loseAPc();
  }

  private void reachTheReduces(long seed) {
    scene = new Scene(seed, new Office.Plan(40, 1, 1, 0), 40);
    job = scene.submit(scene.job(Code.Kind.STEADY, 30_000, 2).setMaps(40));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce());
    runs = scene.winners(job, false).stream().flatMap(map -> Books.objects(map).stream()).toList();
  }

  /** In so small an office, one is a fast rate. */
  private void loseAPc() {
    List<Pc> seats = seats();
    scene.office.pcs.stream().filter(pc -> !seats.contains(pc)).findFirst().orElseThrow().crash();
    scene.office.runFor(2_000);
  }

  private void restart(Pc pc) {
    pc.crash();
    pc.start();
  }

  private List<Pc> seats() {
    return scene.office.history.seating().getSeatsList().stream()
        .map(seat -> scene.office.named(seat.getName()))
        .toList();
  }

  private List<Pc> holders(long run) {
    return scene.office.contents.holders(run).stream().filter(Pc::awake).toList();
  }

  private int copies() {
    return runs.stream().mapToInt(run -> holders(run).size()).sum();
  }

  private static boolean guards(Message message) {
    return message.hasPing()
        || message.hasGuard()
        || message.getOrders().getJobsList().stream().anyMatch(JobOrder::hasGuard);
  }
}

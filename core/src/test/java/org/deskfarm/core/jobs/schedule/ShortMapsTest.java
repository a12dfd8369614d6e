package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.MapSizer;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.OnAJobLog;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.Sessions;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskTimes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How maps of under a second are leased and backed up, on a hundred slots. */
class ShortMapsTest extends OnAJobLog {
  private static final int SLOTS = 100;
  private static final long WEIGHT = 1_000;
  private static final TaskName MAP = TaskName.newBuilder().addSplits(0).build();

  private final FakeOffice office = new FakeOffice(0, 1);
  private final SchedulerContext context =
      new SchedulerContext(office.loop, office.term.sessionManager, office.leader(), office.term);
  private final List<WorkerState> workers = IntStream.range(0, SLOTS).mapToObj(this::join).toList();
  private LoggedJob job;
  private long lastAttempt;

  @BeforeEach
  void aSmallJob() {
    put(ANN, "/in", 9);
    job = jobs.running(submit(ANN, job("/in", "/out").clearMaps()));
  }

  @Test
  void aLeaseOutlastsAChangeOfLeader() {
    assertThat(200 * leasedOf(1_000, 200)).isBetween(8_000, 12_000);
  }

  @Test
  void nearTheEndMostOfWhatIsLeftIsInThePeersHands() {
    assertThat(leasedOf(20, 200)).isBetween(15, 19);
  }

  @Test
  void longMapsAreMostlyLeftForLater() {
    assertThat(leasedOf(6, 1_500)).isBetween(1, 2);
  }

  @Test
  void oneOfTheLastThatTakesLongerThanMostGetsABackup() {
    assertThat(backedUp(9_000, 1, 1_000)).hasSize(1);
    assertThat(backedUp(9_000, 1, 600)).isEmpty();
  }

  @Test
  void butNotInMidPhaseOrInASmallJob() {
    assertThat(backedUp(9_000, SLOTS, 1_000)).isEmpty();
    assertThat(backedUp(12, 1, 1_000)).isEmpty();
  }

  /** How many of its share of the pending maps a peer takes, as all take turns. */
  private int leasedOf(int share, long mapMillis) {
    var speculator = new Speculator(new MapSizer(job, context), _ -> WEIGHT);
    var leases = new MapLeases(job.id(), context, speculator::mapsAreShort);
    var times = TaskTimes.newBuilder().setRunMillis(mapMillis).build();
    speculator.finished(map(workers.getFirst(), 0), times);
    workers.forEach(worker -> leases.finished(map(worker, 0), times, 1));
    for (int turn = 0; turn < share * SLOTS; turn++) {
      WorkerState worker = workers.get(turn % SLOTS);
      if (leases.wantsMore(worker, WEIGHT * (share - (double) leases.all().size() / SLOTS))) {
        leases.add(map(worker, 0));
      }
    }
    return leases.countOf(workers.getFirst());
  }

  /** The finished maps each took 0.8 s, mostly to store. */
  private List<Attempt> backedUp(int finished, int running, long ageMillis) {
    var speculator = new Speculator(new MapSizer(job, context), _ -> WEIGHT);
    var times = TaskTimes.newBuilder().setRunMillis(200).setStoreMillis(600).build();
    IntStream.range(0, finished)
        .forEach(_ -> speculator.finished(map(workers.getFirst(), 0), times));
    List<Attempt> all =
        workers.stream().limit(running).map(worker -> map(worker, ageMillis)).toList();
    return speculator.review(all, 0, _ -> true, _ -> false, SLOTS, 0, false, context.now());
  }

  private Attempt map(WorkerState worker, long ageMillis) {
    var map = new Attempt(++lastAttempt, job.id(), 0, MAP, worker, 0, context.now() - ageMillis);
    map.weight = WEIGHT;
    return map;
  }

  private WorkerState join(int number) {
    Session peer = Sessions.onMachine("pc" + number, number, context.sessionManager, context.now());
    context.join(peer);
    return context.worker(peer);
  }
}

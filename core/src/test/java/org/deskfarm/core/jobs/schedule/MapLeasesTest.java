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

/** How much a peer may hold, on a hundred slots. */
class MapLeasesTest extends OnAJobLog {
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

  /** How many of its share of the pending maps a peer takes, as all take turns. */
  private int leasedOf(int share, long mapMillis) {
    var speculator = new Speculator(new MapSizer(job, context), _ -> WEIGHT);
    var leases = new MapLeases(job.id(), context, speculator::mapsAreShort);
    var times = TaskTimes.newBuilder().setRunMillis(mapMillis).build();
    speculator.finished(map(workers.getFirst()), times);
    workers.forEach(worker -> leases.finished(map(worker), times, 1));
    for (int turn = 0; turn < share * SLOTS; turn++) {
      WorkerState worker = workers.get(turn % SLOTS);
      if (leases.wantsMore(worker, WEIGHT * (share - (double) leases.all().size() / SLOTS))) {
        leases.add(map(worker));
      }
    }
    return leases.countOf(workers.getFirst());
  }

  private Attempt map(WorkerState worker) {
    var map = new Attempt(++lastAttempt, job.id(), 0, MAP, worker, 0, context.now());
    map.weight = WEIGHT;
    return map;
  }

  private WorkerState join(int number) {
    Session peer = Sessions.onMachine("pc" + number, number, context.sessionManager, context.now());
    context.join(peer);
    return context.worker(peer);
  }
}

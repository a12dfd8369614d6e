package org.deskfarm.lab.crowd;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.JobStatus;

/** What {@code bench/coordinator} runs: real seats under a crowd of stand-ins. Linux only. */
public final class CoordinatorLoad {

  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final int COMPANY_REDUCERS = 10_000;
  private static final int REDUCERS = 400;

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final Bed bed;
  private final SeatHosts hosts;
  private final Crowd crowd;
  private final Operator operator;

  private CoordinatorLoad(Bed bed) {
    this.bed = bed;
    hosts = bed.hosts;
    crowd = bed.crowd;
    operator = bed.operator;
  }

  /**
   * Takes deskfarm's launcher, the folder of a {@link SeededHistory}, the workplace, and how many
   * real peers, stand-ins, objects and failovers. Any further arguments are cores, one of which
   * each real peer is held to.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    var workplace = Workplace.valueOf(arguments[2]);
    int peers = Integer.parseInt(arguments[4]);
    long objects = Long.parseLong(arguments[5]);
    int trials = Integer.parseInt(arguments[6]);
    var load =
        new CoordinatorLoad(
            new Bed(
                Path.of(arguments[0]),
                Path.of(arguments[1]),
                workplace,
                Integer.parseInt(arguments[3]),
                peers,
                List.of(arguments).subList(7, arguments.length)));
    load.operator.keepRenaming();
    System.out.println(
        "                              seconds  leader's:       longest  longest   peak MB, "
            + " longest   broken  inventories  leader\n"
            + "                                       cores  heap MiB  action  collect.  any seat "
            + " wait, ms  sessions");

    if (workplace == Workplace.COMPANY) {
      load.company(trials);
      return;
    }
    load.bed.awaitPresent(0);
    if (peers > 0) {
      load.office(objects);
    }
    for (int trial = 0; trial < trials; trial++) {
      load.loseLeader(false);
      load.loseLeader(true);
    }
    if (peers > 0) {
      load.loseSeats();
    }
  }

  /** Leaders are killed and frozen in turn, while a job reads the whole history. */
  private void company(int failovers) throws IOException, InterruptedException {
    measure("the seats load", operator::awaitCommit);
    measure(crowd.size + " join", () -> bed.arrive(crowd.size, MINUTE.dividedBy(4)));
    measure("calm", () -> Thread.sleep(MINUTE.dividedBy(4)));
    var job = new AtomicLong();
    measure(
        "the job begins",
        () -> {
          job.set(operator.submit("/claims", "/output", 0, COMPANY_REDUCERS));
          follow(job.get());
        });
    measure("it runs", () -> follow(job.get()));
    for (int failover = 0; failover < failovers; failover++) {
      loseLeader(failover % 2 == 1);
      measure("it runs", () -> follow(job.get()));
    }
  }

  private void follow(long job) throws IOException, InterruptedException {
    JobStatus status = operator.follow(job, MINUTE);
    System.out.printf(
        "  %.1f%% done, with %d attempts under way %s%n",
        100 * status.getProgress(), status.getRunningAttempts(), status.getStall().getObstacle());
  }

  private void office(long objects) throws IOException, InterruptedException {
    int most = crowd.size * 3 / 4;
    measure(crowd.size + " join", () -> bed.arrive(crowd.size, MINUTE.dividedBy(2)));
    measure("puts", () -> fill(objects));
    System.out.println(operator.status().getObjects() + " objects");
    measure("the half minute after", () -> Thread.sleep(MINUTE.dividedBy(2)));
    measure("calm", () -> Thread.sleep(MINUTE.dividedBy(2)));
    measure("pause", () -> pause(true));
    measure("resume", () -> pause(false));
    measure(
        Operator.CHUNKS_PER_PUT + " maps",
        () -> operator.runJob("/claims/0", "/output", Operator.CHUNKS_PER_PUT, REDUCERS));
    measure(most + " leave", () -> Bed.spread(most, MINUTE, crowd::crash));
    IntStream.range(0, most).forEach(peer -> crowd.tell(new Note(Note.Kind.LOSE_AN_OBJECT, peer)));
    measure(most + " rejoin", () -> bed.arrive(most, MINUTE));
  }

  private void fill(long objects) throws IOException, InterruptedException {
    var random = new SplittableRandom(1);
    for (long put = 0; put * 2 * Operator.CHUNKS_PER_PUT < objects; put++) {
      operator.put("/claims/" + put, crowd, random);
    }
  }

  private void pause(boolean paused) throws IOException, InterruptedException {
    operator.setPolicy(paused);
    bed.await(
        status ->
            status.getPeersList().stream().filter(peer -> peer.getInfo().getSlots() > 0).count()
                == (paused ? 0 : crowd.size));
  }

  /** The step ends when the seats are full again and everyone is back. */
  private void loseLeader(boolean frozen) throws IOException, InterruptedException {
    String leader = operator.status().getLeader();
    measure(
        frozen ? "leader frozen" : "leader killed",
        () -> {
          if (frozen) {
            hosts.freeze(leader);
          } else {
            hosts.kill(leader);
          }
          bed.awaitPresent(1);
        });
    hosts.kill(leader);
    hosts.start(leader);
    bed.awaitPresent(0);
    Thread.sleep(crowd.size == 0 ? Duration.ofSeconds(3) : Duration.ofSeconds(15));
  }

  /** One more than there are standbys, so a newcomer has to load the whole catalogue. */
  private void loseSeats() throws IOException, InterruptedException {
    ClusterStatus before = operator.status();
    List<String> lost =
        before.getSeatsList().stream()
            .filter(seat -> !seat.equals(before.getLeader()))
            .limit(3)
            .toList();
    measure(
        "3 seats killed, and replaced",
        () -> {
          for (String seat : lost) {
            hosts.kill(seat);
          }
          bed.await(
              status ->
                  status.getSeatsCount() == hosts.seats()
                      && Collections.disjoint(status.getSeatsList(), lost));
        });
  }

  /** The CPU time is that of the process which leads at the end. */
  private void measure(String name, Step step) throws IOException, InterruptedException {
    Map<String, Double> cpuBefore = new HashMap<>();
    hosts.contacts.forEach(host -> cpuBefore.put(host.getName(), hosts.cpuSeconds(host.getName())));
    Map<String, HostLog> logs = new HashMap<>();
    hosts.contacts.forEach(host -> logs.put(host.getName(), hosts.watch(host.getName())));
    hosts.peakMegabytes();
    operator.longestWaitMillis();
    var _ = crowd.tallies.take();
    long start = System.nanoTime();
    step.run();
    operator.awaitCommit();
    String leader = operator.status().getLeader();
    HostLog log = requireNonNull(logs.get(leader));
    double seconds = (System.nanoTime() - start) / 1e9;
    System.out.printf(
        "%-29s %7.1f %6.2f %9d %7d %9d %9d %9d %8d %12d  %s%n",
        name,
        seconds,
        (hosts.cpuSeconds(leader) - requireNonNull(cpuBefore.get(leader))) / seconds,
        log.heapMebibytes(),
        log.longestActionMillis(),
        log.longestCollectionMillis(),
        hosts.peakMegabytes(),
        operator.longestWaitMillis(),
        crowd.tallies.get(Tallies.BROKEN_SESSIONS),
        crowd.tallies.get(Tallies.INVENTORIES),
        leader);
  }
}

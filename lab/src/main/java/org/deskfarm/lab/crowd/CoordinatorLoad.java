package org.deskfarm.lab.crowd;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.net.Authority;

/** What {@code bench/coordinator} runs: real seats under a crowd of stand-ins. Linux only. */
public final class CoordinatorLoad {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final int COMPANY_REDUCERS = 10_000;
  private static final int REDUCERS = 400;

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final SeatHosts hosts;
  private final Crowd crowd;
  private final Operator operator;

  private CoordinatorLoad(
      Path launcher, Path folder, Workplace workplace, int hostCount, int peers, List<String> cores)
      throws IOException, InterruptedException {
    var authority = Authority.create();
    List<Contact> contacts =
        IntStream.range(0, hostCount)
            .mapToObj(
                number ->
                    SeatHosts.contact(folder, "host" + number, number)
                        .setFloor(workplace.floor(number))
                        .build())
            .toList();
    crowd = new Crowd(authority, folder, peers, workplace);
    hosts =
        new SeatHosts(launcher, folder, authority, cores, contacts, SeededHistory.snapshot(folder));
    Runtime.getRuntime().addShutdownHook(new Thread(hosts::close));

    operator = new Operator(authority, hosts.contacts);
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
            Path.of(arguments[0]),
            Path.of(arguments[1]),
            workplace,
            Integer.parseInt(arguments[3]),
            peers,
            List.of(arguments).subList(7, arguments.length));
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
    load.awaitPresent(0);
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
    measure(crowd.size + " join", () -> arrive(crowd.size, MINUTE.dividedBy(4)));
    measure("calm", () -> Thread.sleep(MINUTE.dividedBy(4)));
    var job = new AtomicLong();
    measure(
        "the job begins",
        () -> {
          job.set(operator.submit("/claims", 0, COMPANY_REDUCERS));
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
    measure(crowd.size + " join", () -> arrive(crowd.size, MINUTE.dividedBy(2)));
    measure("puts", () -> fill(objects));
    System.out.println(operator.status().getObjects() + " objects");
    measure("the half minute after", () -> Thread.sleep(MINUTE.dividedBy(2)));
    measure("calm", () -> Thread.sleep(MINUTE.dividedBy(2)));
    measure("pause", () -> pause(true));
    measure("resume", () -> pause(false));
    measure(Operator.CHUNKS_PER_PUT + " maps", () -> runJob());
    measure(most + " leave", () -> spread(most, MINUTE, crowd::crash));
    IntStream.range(0, most).forEach(peer -> crowd.tell(new Note(Note.Kind.LOSE_AN_OBJECT, peer)));
    measure(most + " rejoin", () -> arrive(most, MINUTE));
  }

  private void fill(long objects) throws IOException, InterruptedException {
    var random = new SplittableRandom(1);
    for (long put = 0; put * 2 * Operator.CHUNKS_PER_PUT < objects; put++) {
      operator.put("/claims/" + put, crowd, random);
    }
  }

  private void runJob() throws IOException, InterruptedException {
    long job = operator.submit("/claims/0", Operator.CHUNKS_PER_PUT, REDUCERS);
    if (operator.follow(job, PATIENCE).getState() != JobState.COMMITTED) {
      throw new IOException("the job did not end in " + PATIENCE.toSeconds() + " s");
    }
  }

  private void pause(boolean paused) throws IOException, InterruptedException {
    operator.setPolicy(paused);
    await(
        status ->
            status.getPeersList().stream().filter(peer -> peer.getInfo().getSlots() > 0).count()
                == (paused ? 0 : crowd.size));
  }

  private void arrive(int peers, Duration span) throws IOException, InterruptedException {
    spread(peers, span, crowd::start);
    awaitPresent(0);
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
          awaitPresent(1);
        });
    hosts.kill(leader);
    hosts.start(leader);
    awaitPresent(0);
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
          await(
              status ->
                  status.getSeatsCount() == hosts.seats()
                      && Collections.disjoint(status.getSeatsList(), lost));
        });
  }

  private void awaitPresent(int missing) throws IOException, InterruptedException {
    int expected = hosts.contacts.size() + crowd.running();
    await(
        status ->
            status.getSeatsCount() == hosts.seats()
                && status.getPeersList().stream()
                        .filter(peer -> peer.getPresence() == Presence.PRESENT)
                        .count()
                    == expected - missing);
  }

  private void await(Predicate<ClusterStatus> done) throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (!done.test(operator.status())) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw new IOException("the cluster did not settle in " + PATIENCE.toSeconds() + " s");
      }
      // The status lists every peer, so asking for it is itself a load.
      Thread.sleep(250 + crowd.size / 4);
    }
  }

  private static void spread(int peers, Duration span, IntConsumer visit)
      throws InterruptedException {
    long start = System.nanoTime();
    for (int number = 0; number < peers; number++) {
      NANOSECONDS.sleep(start + span.toNanos() * number / peers - System.nanoTime());
      visit.accept(number);
    }
  }

  /** The CPU time is that of the process which leads at the end. */
  private void measure(String name, Step step) throws IOException, InterruptedException {
    Map<String, Double> cpuBefore = new HashMap<>();
    hosts.contacts.forEach(host -> cpuBefore.put(host.getName(), hosts.cpuSeconds(host.getName())));
    Map<String, HostLog> logs = new HashMap<>();
    hosts.contacts.forEach(host -> logs.put(host.getName(), hosts.watch(host.getName())));
    hosts.peakMegabytes();
    operator.longestWaitMillis();
    crowd.brokenSessions.reset();
    crowd.inventories.reset();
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
        crowd.brokenSessions.sum(),
        crowd.inventories.sum(),
        leader);
  }
}

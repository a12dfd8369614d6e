package org.deskfarm.lab.crowd;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * What {@code bench/coordinator job} runs: whole jobs on stand-ins, and what each costs the leader.
 */
public final class JobLoad {
  private enum Fate {
    CALM,
    KILLED,
    FROZEN,
    /** Small jobs come, all at once. */
    CROWDED
  }

  /** As in 800 GB of the risk job. */
  private static final double CHUNKS_PER_RANGE = 22.5;

  /** The leader meets its fate when this part of the maps is stored. */
  private static final double FATEFUL_SHARE = 0.3;

  private static final Duration ARRIVAL_PER_PEER = Duration.ofMillis(3);
  private static final Duration REST = Duration.ofSeconds(5);

  private static final int SMALL_JOBS = 10;

  private final Bed bed;
  private final int chunks;
  private final int maps;

  private JobLoad(Bed bed, int chunks, int maps) {
    this.chunks = chunks;
    this.bed = bed;
    this.maps = maps;
  }

  /**
   * Takes deskfarm's launcher, the folder of a {@link SeededHistory}, the workplace, how many real
   * peers, stand-ins, chunks and maps, a split's milliseconds, and then the leader's fate in each
   * job.
   */
  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    var bed =
        new Bed(
            Path.of(arguments[0]),
            Path.of(arguments[1]),
            Workplace.valueOf(arguments[2]),
            Integer.parseInt(arguments[3]),
            Integer.parseInt(arguments[4]),
            List.of());
    var load = new JobLoad(bed, Integer.parseInt(arguments[5]), Integer.parseInt(arguments[6]));
    bed.operator.parameters.put(Workplace.SPLIT_MILLIS, arguments[7]);
    bed.awaitPresent(0);
    bed.arrive(bed.crowd.size, ARRIVAL_PER_PEER.multipliedBy(bed.crowd.size));
    load.rest();
    System.out.println(JobMeter.HEADING);
    for (String fate : List.of(arguments).subList(8, arguments.length)) {
      load.play(Fate.valueOf(fate.toUpperCase(Locale.ROOT)));
    }
  }

  private void rest() throws IOException, InterruptedException {
    String leader = bed.operator.status().getLeader();
    System.out.println("All are present, under " + leader);
    Thread.sleep(REST);
    var thread = bed.hosts.decidingThread(leader);
    long before = thread.get().runningNanos();
    Thread.sleep(REST);
    System.out.printf(
        "With no job, the leader's thread runs for %.1f%% of the time%n",
        100.0 * (thread.get().runningNanos() - before) / REST.toNanos());
  }

  private void play(Fate fate) throws IOException, InterruptedException, ExecutionException {
    String leader = bed.operator.status().getLeader();
    var meter = new JobMeter(bed);
    var _ = bed.crowd.tallies.take();
    meter.sample();
    meter.ledFrom(0, leader);
    var job = start("/claims", "/output", maps, (int) (chunks / CHUNKS_PER_RANGE));
    List<FutureTask<Double>> small = new ArrayList<>();
    int lostAt = 0;
    while (!job.isDone()) {
      Thread.sleep(JobMeter.SAMPLE_MILLIS);
      meter.sample();
      boolean due =
          lostAt == 0
              && small.isEmpty()
              && bed.crowd.tallies.get(Tallies.MAPS) >= FATEFUL_SHARE * maps;
      if (due && fate == Fate.CROWDED) {
        for (int number = 0; number < SMALL_JOBS; number++) {
          small.add(start(SeededHistory.SMALL_INPUT, "/small-output-" + number, 0, 0));
        }
      } else if (due && fate != Fate.CALM) {
        lostAt = meter.latest();
        if (fate == Fate.KILLED) {
          bed.hosts.kill(leader);
        } else {
          bed.hosts.freeze(leader);
        }
      }
    }
    var _ = job.get();
    Map<String, Long> counts = bed.crowd.tallies.take();
    if (lostAt > 0) {
      meter.ledFrom(lostAt, bed.operator.status().getLeader());
    }
    System.out.println(meter.row(fate.name().toLowerCase(Locale.ROOT) + " " + leader, maps));
    System.out.println("  " + counts);
    List<Double> seconds = new ArrayList<>();
    for (FutureTask<Double> each : small) {
      seconds.add(each.get());
    }
    if (!seconds.isEmpty()) {
      Collections.sort(seconds);
      System.out.printf(
          "  %d jobs of 200 MB beside it: median %.1f s, worst %.1f s%n",
          seconds.size(), seconds.get(seconds.size() / 2), seconds.getLast());
    }
    if (lostAt > 0) {
      bed.hosts.kill(leader);
      bed.hosts.start(leader);
      bed.awaitPresent(0);
      // The peers connect to the next heirs over this long.
      Thread.sleep(ARRIVAL_PER_PEER.multipliedBy(bed.crowd.size));
    }
    Thread.sleep(REST);
  }

  /** Gives the seconds until the commit. */
  private FutureTask<Double> start(String input, String output, int maps, int reducers) {
    var job =
        new FutureTask<>(
            () -> {
              long began = System.nanoTime();
              var _ = bed.operator.runJob(input, output, maps, reducers);
              return (System.nanoTime() - began) / 1e9;
            });
    Thread.ofPlatform().daemon().start(job);
    return job;
  }
}

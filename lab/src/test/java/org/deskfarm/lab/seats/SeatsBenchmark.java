package org.deskfarm.lab.seats;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Prints failover times and the storm's toll, in simulated time. Argument: the number of seeds. */
final class SeatsBenchmark {
  private static final long LOST_MAJORITY_MILLIS = 3_000;

  private SeatsBenchmark() {}

  public static void main(String[] arguments) {
    int seeds = Integer.parseInt(arguments[0]);
    for (boolean saturated : List.of(false, true)) {
      String load = saturated ? "saturated" : "calm";
      for (String fault : List.of("crash", "leave", "freeze", "power")) {
        report(
            load + ", leader " + fault,
            seeds,
            seed -> Trials.failoverMillis(seed, fault, saturated));
      }
      report(
          load + ", 30% asleep in 3.5 s",
          seeds,
          seed -> Trials.sleepersStallMillis(seed, 100, 3_500, saturated));
      report(
          load + ", 30% asleep in 10 s",
          seeds,
          seed -> Trials.sleepersStallMillis(seed, 1_000, 10_000, saturated));
      for (int peers : List.of(12, 24)) {
        report(
            load + ", storm on " + peers,
            seeds,
            seed -> Trials.stormStallMillis(seed, peers, saturated));
      }
    }
    report(
        "4 of 24 at once", seeds, seed -> Trials.exodusStallMillis(seed, 24, 4 / 24.0, false, 0));
    report(
        "8 of 24 at once", seeds, seed -> Trials.exodusStallMillis(seed, 24, 8 / 24.0, false, 0));
    report(
        "8 of 24 in 2 s",
        seeds,
        seed -> Trials.exodusStallMillis(seed, 24, 8 / 24.0, false, 2_000));
    report("a floor at once", seeds, seed -> Trials.exodusStallMillis(seed, 24, 0.5, true, 0));
    report("a floor in 2 s", seeds, seed -> Trials.exodusStallMillis(seed, 24, 0.5, true, 2_000));
    report(
        "48 of 64 in 10 s", seeds, seed -> Trials.exodusStallMillis(seed, 64, 0.75, false, 10_000));
    report(
        "48 of 64 in 60 s", seeds, seed -> Trials.exodusStallMillis(seed, 64, 0.75, false, 60_000));
    long[] failed =
        LongStream.range(0, seeds).parallel().filter(SeatsBenchmark::failsChaos).toArray();
    System.out.println("chaos: " + failed.length + " of " + seeds + " seeds failed");
  }

  private static boolean failsChaos(long seed) {
    try {
      Trials.chaos(seed);
      return false;
    } catch (RuntimeException | AssertionError failure) {
      System.out.println("seed " + seed + ": " + failure);
      return true;
    }
  }

  private static void report(String name, int seeds, LongUnaryOperator trial) {
    long[] millis = LongStream.range(0, seeds).parallel().map(trial).sorted().toArray();
    System.out.printf(
        "%-26s median %5d ms, p99 %5d, worst %5d, over 3 s in %d of %d%n",
        name,
        millis[seeds / 2],
        millis[seeds * 99 / 100],
        millis[seeds - 1],
        Arrays.stream(millis).filter(stall -> stall > LOST_MAJORITY_MILLIS).count(),
        seeds);
  }
}

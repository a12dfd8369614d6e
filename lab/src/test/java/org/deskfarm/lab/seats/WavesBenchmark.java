package org.deskfarm.lab.seats;

import java.util.Arrays;
import java.util.stream.LongStream;

/** Prints how often a wave of leavers takes the seats. Arguments: seeds, and the office's size. */
final class WavesBenchmark {
  private static final long LOST_MILLIS = 9_000;

  private WavesBenchmark() {}

  public static void main(String[] arguments) {
    int seeds = Integer.parseInt(arguments[0]);
    int size = Integer.parseInt(arguments[1]);
    report(seeds, size, 0, false, false);
    report(seeds, size, 1_000, false, false);
    report(seeds, size, 1_000, false, true);
    report(seeds, size, 3_500, true, false);
  }

  private static void report(int seeds, int size, long span, boolean asleep, boolean teams) {
    long[] lost =
        LongStream.range(0, seeds)
            .parallel()
            .filter(
                seed -> Trials.waveStallMillis(seed, size, span, asleep, teams, true) > LOST_MILLIS)
            .toArray();
    System.out.printf(
        "30%% of the %s %s within %d ms: lost in %d of %d seeds %s%n",
        teams ? "teams" : "peers",
        asleep ? "fall asleep" : "crash",
        span,
        lost.length,
        seeds,
        Arrays.toString(lost));
  }
}

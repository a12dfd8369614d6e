package org.deskfarm.lab.sim.trial;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs a range of seeds in parallel, or one with its trace. {@code tools/simulate} starts it. */
public final class Seeds {
  private Seeds() {}

  public static void main(String[] arguments) {
    if (arguments.length < 1
        || arguments.length > 3
        || !Stream.of(arguments).allMatch(argument -> argument.matches("\\d{1,9}"))) {
      System.err.println("Usage: tools/simulate SEED, or tools/simulate FIRST LAST [THREADS]");
      System.exit(2);
    }
    int[] numbers = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    long start = System.nanoTime();
    List<Trial.Outcome> outcomes =
        numbers.length == 1
            ? List.of(reported(Trial.run(numbers[0], System.out::println)))
            : run(
                numbers[0],
                numbers[1],
                numbers.length == 3 ? numbers[2] : Runtime.getRuntime().availableProcessors());
    long failed = outcomes.stream().filter(outcome -> outcome.failure() != null).count();
    System.out.printf(
        Locale.ROOT,
        "%d of %d seeds failed; %.1f simulated hours in %.0f s; fingerprint %016x%n",
        failed,
        outcomes.size(),
        outcomes.stream().mapToLong(Trial.Outcome::simulatedMillis).sum() / 3.6e6,
        (System.nanoTime() - start) / 1e9,
        fingerprint(outcomes));
    System.exit(failed == 0 ? 0 : 1);
  }

  /** Prints each failure as it is found. */
  static List<Trial.Outcome> run(long first, long last, int threads) {
    try (var pool = new ForkJoinPool(Math.max(1, threads))) {
      return LongStream.rangeClosed(first, last)
          .mapToObj(seed -> pool.submit(() -> reported(Trial.run(seed, null))))
          .toList()
          .stream()
          .map(task -> task.join())
          .toList();
    }
  }

  static long fingerprint(List<Trial.Outcome> outcomes) {
    return outcomes.stream().mapToLong(Trial.Outcome::fingerprint).sum();
  }

  private static Trial.Outcome reported(Trial.Outcome outcome) {
    if (outcome.failure() != null) {
      System.out.println("seed " + outcome.seed() + ": " + outcome.failure());
    }
    return outcome;
  }
}

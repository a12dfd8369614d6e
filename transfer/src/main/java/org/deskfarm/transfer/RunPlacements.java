package org.deskfarm.transfer;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Lets small runs that follow each other closely share one answer of the leader's. A writer keeps
 * to one pair of depots anyway, and asking for each run was half of a busy leader's messages.
 */
final class RunPlacements {
  static final long LARGEST_RUN_BYTES = 4_000_000;

  private static final int MOST_RUNS = 4;
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Answer(Placement placement, int runs, int used, long givenAt) {}

  private final Map<Place, Answer> answers = new HashMap<>();

  /** Null if the leader must be asked. */
  synchronized @Nullable Placement take(Place question, long nanos) {
    answers.values().removeIf(answer -> nanos - answer.givenAt > FRESH_NANOS);
    Answer answer = answers.get(question);
    if (answer == null || answer.used == answer.runs) {
      return null;
    }
    answers.put(
        question, new Answer(answer.placement, answer.runs, answer.used + 1, answer.givenAt));
    return answer.placement;
  }

  /** For how many runs to ask room. */
  synchronized int runsExpected(Place question) {
    Answer last = answers.get(question);
    return last == null ? 1 : Math.min(2 * last.runs, MOST_RUNS);
  }

  /** The caller uses it for the first of the runs. */
  synchronized void keep(Place question, Placement placement, int runs, long nanos) {
    answers.put(question, new Answer(placement, runs, 1, nanos));
  }
}

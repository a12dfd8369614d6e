package org.deskfarm.core.jobs.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.jspecify.annotations.Nullable;

/** The jobs that were admitted, and whose start or next stage lacks memory for the moment. */
final class Postponements {
  private static final long RETRY_MILLIS = 10_000;

  private record Postponement(String why, long until) {}

  private final Loop loop;
  private final Map<Long, Postponement> byJob = new HashMap<>();

  Postponements(Loop loop) {
    this.loop = loop;
  }

  void add(long job, Refused refused) {
    byJob.put(job, new Postponement(refused.toMessage().getMessage(), loop.now() + RETRY_MILLIS));
  }

  /** Whether it is too soon to try again. */
  boolean holds(long job) {
    Postponement last = byJob.get(job);
    return last != null && loop.now() < last.until;
  }

  /** Null if the job hasn't been put off. */
  @Nullable String obstacle(long job) {
    Postponement last = byJob.get(job);
    return last == null ? null : last.why;
  }

  void forget(Predicate<Long> jobs) {
    byJob.keySet().removeIf(jobs);
  }
}

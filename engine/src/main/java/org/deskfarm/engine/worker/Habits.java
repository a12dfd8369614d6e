package org.deskfarm.engine.worker;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What jobs do to their own copies of shipped files. Nothing tells a task's change from that of a
 * virus scanner, except that the task makes it again when it runs again.
 */
final class Habits {
  private record Habit(long job, String change) {}

  /** Forgetting them costs a job one more run of one task. */
  private static final int MOST = 10_000;

  private final Set<Habit> known = new HashSet<>();

  /** Those of the changes that the job is not known to make. */
  synchronized List<String> strange(long job, Collection<String> changes) {
    return changes.stream().filter(change -> !known.contains(new Habit(job, change))).toList();
  }

  /** Takes what changed in two runs of one task. */
  synchronized void learn(long job, Collection<String> first, Collection<String> second) {
    if (known.size() > MOST) {
      known.clear();
    }
    second.stream().filter(first::contains).forEach(change -> known.add(new Habit(job, change)));
  }
}

package org.deskfarm.core.jobs;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.store.ObjectLocations;

/**
 * Which peers have the memory for a job's tasks. If only absent ones do, the job waits for them. If
 * none does, all are offered its tasks, and their refusals end it.
 */
final class Crews {
  private final Set<WorkerState> working;
  private final ObjectLocations store;
  private final Map<Long, Set<WorkerState>> byNeed = new HashMap<>();

  Crews(Set<WorkerState> working, ObjectLocations store) {
    this.working = working;
    this.store = store;
  }

  /** Peers have come or gone, or may have changed their allowances. */
  void invalidate() {
    byNeed.clear();
  }

  Collection<WorkerState> of(Job job) {
    return job.taskMemory() == 0 ? working : byNeed.computeIfAbsent(job.taskMemory(), this::choose);
  }

  private Set<WorkerState> choose(long need) {
    if (working.stream().allMatch(worker -> worker.everFits(need))
        || store.mostTaskMemory() < need) {
      return working;
    }
    Set<WorkerState> crew = new LinkedHashSet<>(working);
    crew.removeIf(worker -> !worker.everFits(need));
    return crew;
  }
}

package org.deskfarm.core.jobs.cluster;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.store.leader.ObjectLocations;

/**
 * Which peers have the memory for a job's tasks. If only absent ones do, the job waits for them. If
 * none does, all are offered its tasks, and their refusals end it.
 */
public final class EligibleWorkers {
  private final Set<WorkerState> working;
  private final ObjectLocations store;
  private final Map<Long, Set<WorkerState>> byNeed = new HashMap<>();

  EligibleWorkers(Set<WorkerState> working, ObjectLocations store) {
    this.working = working;
    this.store = store;
  }

  /** Peers have come or gone, or may have changed their allowances. */
  public void invalidate() {
    byNeed.clear();
  }

  public Collection<WorkerState> of(LoggedJob job) {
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

package org.deskfarm.core.jobs.cluster;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.store.leader.ObjectLocations;

/**
 * Which peers may work for a job: those that have the memory for its tasks. If only absent ones do,
 * the job waits for them. If none does, all are offered its tasks, and their refusals end it.
 *
 * <p>In a large office the leader's machine is spared, except by a job that no other PC can run.
 */
public final class EligibleWorkers {
  private record Need(long memory, boolean spared) {}

  private final ObjectLocations store;
  private final Set<WorkerState> all = new LinkedHashSet<>();
  private final Set<WorkerState> unspared = new LinkedHashSet<>();
  private final Set<Long> jobsOnSpared = new HashSet<>();
  private final Map<Need, Set<WorkerState>> byNeed = new HashMap<>();

  EligibleWorkers(ObjectLocations store) {
    this.store = store;
  }

  void joined(WorkerState worker) {
    all.add(worker);
    if (!worker.spared) {
      unspared.add(worker);
    }
    invalidate();
  }

  void left(WorkerState worker) {
    all.remove(worker);
    unspared.remove(worker);
  }

  /** Peers have come or gone, or may have changed their allowances. */
  public void invalidate() {
    byNeed.clear();
  }

  /** Lets the job use the leader's machine too, until {@link #spareAgain}. */
  public void callOnSpared(LoggedJob job) {
    jobsOnSpared.add(job.id());
  }

  public void spareAgain(LoggedJob job) {
    jobsOnSpared.remove(job.id());
  }

  /** Any other PC's success shows that the job can do without the leader's machine. */
  public void succeeded(LoggedJob job, WorkerState worker) {
    if (!worker.spared) {
      spareAgain(job);
    }
  }

  /** Whether no job may use it just now. */
  boolean isSpared(WorkerState worker) {
    return worker.spared && jobsOnSpared.isEmpty();
  }

  Collection<WorkerState> ofAnyJob() {
    return jobsOnSpared.isEmpty() ? unspared : all;
  }

  public Collection<WorkerState> of(LoggedJob job) {
    boolean spared = !jobsOnSpared.isEmpty() && jobsOnSpared.contains(job.id());
    Set<WorkerState> pool = spared ? all : unspared;
    long memory = job.taskMemory();
    return memory == 0
        ? pool
        : byNeed.computeIfAbsent(new Need(memory, spared), _ -> choose(pool, memory));
  }

  private Set<WorkerState> choose(Set<WorkerState> pool, long need) {
    if (pool.stream().allMatch(worker -> worker.everFits(need)) || store.mostTaskMemory() < need) {
      return pool;
    }
    Set<WorkerState> crew = new LinkedHashSet<>(pool);
    crew.removeIf(worker -> !worker.everFits(need));
    return crew;
  }
}

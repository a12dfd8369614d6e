package org.deskfarm.core.jobs;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.wire.TaskName;

/**
 * Gives the first refusal of an urgent task to the peers that have finished one of its kind. Their
 * workers are warm and their connections open, and in a crowd one of them is nearly always idle.
 */
final class WarmWorkers {
  static final long FIRST_REFUSAL_MILLIS = 400;

  private final Set<WorkerState> mappers = new HashSet<>();
  private final Set<WorkerState> reducers = new HashSet<>();
  private final Map<TaskName, Long> offeredAt = new HashMap<>();

  void finished(WorkerState worker, TaskName task) {
    of(task).add(worker);
  }

  /** Names the tasks that are on offer now. Any peer may have all others. */
  void offer(Collection<TaskName> tasks, long now) {
    offeredAt.keySet().retainAll(Set.copyOf(tasks));
    tasks.forEach(task -> offeredAt.putIfAbsent(task, now));
  }

  boolean mayHave(WorkerState worker, TaskName task, long now) {
    Long since = offeredAt.get(task);
    return since == null || now - since >= FIRST_REFUSAL_MILLIS || of(task).contains(worker);
  }

  private Set<WorkerState> of(TaskName task) {
    return task.hasRange() ? reducers : mappers;
  }
}

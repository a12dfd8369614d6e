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
final class Veterans {
  static final long FIRST_REFUSAL_MILLIS = 400;

  private final Set<Hand> mappers = new HashSet<>();
  private final Set<Hand> reducers = new HashSet<>();
  private final Map<TaskName, Long> offeredAt = new HashMap<>();

  void finished(Hand hand, TaskName task) {
    of(task).add(hand);
  }

  /** Names the tasks that are on offer now. Any peer may have all others. */
  void offer(Collection<TaskName> tasks, long now) {
    offeredAt.keySet().retainAll(Set.copyOf(tasks));
    tasks.forEach(task -> offeredAt.putIfAbsent(task, now));
  }

  boolean mayHave(Hand hand, TaskName task, long now) {
    Long since = offeredAt.get(task);
    return since == null || now - since >= FIRST_REFUSAL_MILLIS || of(task).contains(hand);
  }

  private Set<Hand> of(TaskName task) {
    return task.hasRange() ? reducers : mappers;
  }
}

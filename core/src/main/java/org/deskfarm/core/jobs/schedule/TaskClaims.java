package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.layout.Backlog;
import org.deskfarm.core.jobs.layout.SplitIndex;
import org.deskfarm.core.jobs.shuffle.Homes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.TaskName;

/** Which of a job's tasks are taken, by an attempt or for a retry, and which must run again. */
final class TaskClaims {
  final Set<TaskName> retries = new LinkedHashSet<>();
  final Set<TaskName> reruns = new LinkedHashSet<>();

  private final LoggedJob job;
  private final Homes homes;
  private final SplitIndex index;
  private final MapPlanner maps;
  private final Supplier<Backlog> backlog;

  TaskClaims(
      LoggedJob job, Homes homes, SplitIndex index, MapPlanner maps, Supplier<Backlog> backlog) {
    this.job = job;
    this.homes = homes;
    this.index = index;
    this.maps = maps;
    this.backlog = backlog;
  }

  void claim(TaskName task) {
    if (task.hasRange()) {
      homes.claim(task.getRange());
    } else {
      backlog.get().claim(task);
      index.taken(task, backlog.get());
    }
    reruns.remove(task);
    if (retries.remove(task)) {
      release(task);
    }
  }

  void release(TaskName task) {
    if (task.hasRange()) {
      homes.release(task.getRange());
    } else {
      backlog.get().release(task);
      index.returned(task, backlog.get());
      maps.backlogChanged();
    }
  }

  boolean contested(TaskName task) {
    return task.hasRange()
        ? homes.contested(task.getRange())
        : !task.getSample() && backlog.get().contested(task);
  }

  /** Whether it has a backup, or is one. Much quicker than {@link #contested}. */
  boolean doubled(TaskName task) {
    return task.hasRange() ? contested(task) : !task.getSample() && backlog.get().doubled(task);
  }

  void retry(Attempt attempt) {
    // If a rival is at work, a retry could start after that one has won.
    if (attempt.replaces == 0 && !contested(attempt.task)) {
      hold(attempt.task);
    }
  }

  /** The task is to run again as it is. */
  void hold(TaskName task) {
    claim(task);
    retries.add(task);
  }

  /** {@code lost} are the tasks whose outputs must be made again. */
  void review(Collection<Attempt> attempts, List<TaskName> lost) {
    for (TaskName retry : List.copyOf(retries)) {
      if (!job.winners.open(retry) && retries.remove(retry)) {
        release(retry);
      }
    }
    reruns.clear();
    reruns.addAll(lost);
    if (!reruns.isEmpty()) {
      attempts.forEach(attempt -> reruns.remove(attempt.task));
    }
  }

  /** The reruns, and then the retries that no attempt is at. */
  Stream<TaskName> urgent() {
    return Stream.concat(reruns.stream(), openRetries());
  }

  Stream<TaskName> openRetries() {
    return retries.stream().filter(this::needsAttempt);
  }

  /** Lists that were drawn up at the last review may name tasks that have been won since. */
  private boolean needsAttempt(TaskName task) {
    return job.winners.open(task) && !contested(task);
  }
}

package org.deskfarm.core.jobs.state;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobState;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that are remembered: the unfinished ones, the last 500 others, and any older one whose
 * output is still stored. Those are archived, which keeps all but their tasks' logs. Queries with
 * no output are counted apart, so that a day of them pushes out no job.
 */
public final class JobHistories {
  private static final int ENDED_KEPT = 500;

  /** Finding the stored outputs means walking the whole tree, so it is done seldom. */
  private static final int JOBS_PER_SWEEP = 100;

  private final NavigableMap<Long, JobHistory> recent = new TreeMap<>();
  private final NavigableMap<Long, JobHistory> archived = new TreeMap<>();

  /** Negative if it has to be worked out again. */
  private long archivedFootprint = -1;

  JobHistory add(JobImage image) {
    var history = new JobHistory(image);
    (image.getArchived() ? archived : recent).put(history.id(), history);
    archivedFootprint = -1;
    return history;
  }

  public @Nullable JobHistory get(long job) {
    return recent.getOrDefault(job, archived.get(job));
  }

  /** Oldest first. */
  public Collection<JobHistory> recent() {
    return recent.values();
  }

  public Stream<JobHistory> all() {
    return Stream.concat(archived.values().stream(), recent.values().stream());
  }

  /** These jobs, those that they followed, and so on, as far as they are remembered. */
  public Collection<JobHistory> chainOf(List<Long> jobs) {
    Map<Long, JobHistory> chain = new LinkedHashMap<>();
    for (Deque<Long> next = new ArrayDeque<>(jobs); !next.isEmpty(); ) {
      JobHistory job = get(next.remove());
      if (job != null && chain.put(job.id(), job) == null) {
        next.addAll(job.view().getAfterList());
      }
    }
    return chain.values();
  }

  public long footprint() {
    if (archivedFootprint < 0) {
      archivedFootprint = archived.values().stream().mapToLong(JobHistory::footprint).sum();
    }
    return archivedFootprint + recent.values().stream().mapToLong(JobHistory::footprint).sum();
  }

  void forget(long job) {
    recent.remove(job);
    archived.remove(job);
    archivedFootprint = -1;
  }

  List<JobImage> archivedImages() {
    return archived.values().stream().map(job -> job.image().setArchived(true).build()).toList();
  }

  /** To be called once for each new job. */
  void forgetOldest(LongPredicate inUse, JobStorage storage) {
    boolean writes = hasOutput(recent.lastEntry().getValue());
    archivedFootprint = writes ? -1 : archivedFootprint;
    List<JobHistory> alike =
        recent.values().stream().filter(job -> hasOutput(job) == writes).toList();
    // Alerts go by these two.
    List<JobHistory> watched =
        Stream.of(JobState.COMMITTED, JobState.FAILED)
            .flatMap(state -> lastWithDeadline(alike.stream(), state).stream())
            .toList();
    List<JobHistory> ended =
        alike.stream().filter(job -> !inUse.test(job.id()) && !watched.contains(job)).toList();
    if (ended.size() > ENDED_KEPT) {
      JobHistory oldest = Collections.min(ended, Comparator.comparingLong(JobHistory::endedAt));
      recent.remove(oldest.id());
      if (writes) {
        oldest.archive();
        archived.put(oldest.id(), oldest);
      }
    }
    long previous = alike.size() > 1 ? alike.get(alike.size() - 2).id() : 0;
    if (writes
        && !archived.isEmpty()
        && recent.lastKey() / JOBS_PER_SWEEP > previous / JOBS_PER_SWEEP) {
      archived.keySet().retainAll(storage.storedOutputs());
    }
  }

  /** When the last job with a deadline ended in this state, or 0. */
  public long lastEndWithDeadline(JobState state) {
    return lastWithDeadline(all(), state).map(JobHistory::endedAt).orElse(0L);
  }

  private static Optional<JobHistory> lastWithDeadline(Stream<JobHistory> jobs, JobState state) {
    return jobs.filter(job -> job.state() == state && job.view().getDeadlineMillis() != 0)
        .max(Comparator.comparingLong(JobHistory::endedAt));
  }

  private static boolean hasOutput(JobHistory job) {
    return !job.view().getOutput().isEmpty();
  }
}

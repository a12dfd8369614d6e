package org.deskfarm.core.jobs;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.format.wire.JobImage;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that are remembered: the unfinished ones, the last 500 others, and any older one whose
 * output is still stored. Those are archived, which keeps all but their tasks' logs.
 */
final class JobHistories {
  /** The log's records of release 0.1.0 join a job by its token, so this may never change. */
  private static final int ENDED_KEPT = 500;

  /** Finding the stored outputs means walking the whole tree, so it is done seldom. */
  private static final int JOBS_PER_SWEEP = 100;

  private final NavigableMap<Long, JobHistory> recent = new TreeMap<>();
  private final NavigableMap<Long, JobHistory> archived = new TreeMap<>();

  JobHistory add(JobImage image) {
    var history = new JobHistory(image);
    (image.getArchived() ? archived : recent).put(history.id(), history);
    return history;
  }

  @Nullable JobHistory get(long job) {
    return recent.getOrDefault(job, archived.get(job));
  }

  /** Oldest first. */
  Collection<JobHistory> recent() {
    return recent.values();
  }

  Stream<JobHistory> all() {
    return Stream.concat(archived.values().stream(), recent.values().stream());
  }

  List<JobImage> archivedImages() {
    return archived.values().stream().map(job -> job.image().setArchived(true).build()).toList();
  }

  /** To be called once for each new job. */
  void forgetOldest(LongPredicate inUse, Supplier<LongSet> storedOutputs) {
    List<Long> ended = recent.keySet().stream().filter(job -> !inUse.test(job)).toList();
    if (ended.size() > ENDED_KEPT) {
      JobHistory oldest = requireNonNull(recent.remove(ended.getFirst()));
      oldest.logs().clear();
      archived.put(oldest.id(), oldest);
    }
    if (!archived.isEmpty() && recent.lastKey() % JOBS_PER_SWEEP == 0) {
      archived.keySet().retainAll(storedOutputs.get());
    }
  }
}

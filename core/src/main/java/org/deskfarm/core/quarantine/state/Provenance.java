package org.deskfarm.core.quarantine.state;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.deskfarm.format.wire.CommittedOutput;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.JobWorkers;
import org.deskfarm.format.wire.QuarantineImage;

/**
 * Which peers have done tasks of each running job, of the latest committed ones, and of each stored
 * output.
 */
final class Provenance {
  private static final int COMMITTED_KEPT = 500;

  /** Finding out which outputs are stored takes a walk through all folders. */
  private static final int JOBS_BETWEEN_PRUNINGS = 100;

  private record Output(String path, BitSet workers) {}

  /** Each peer's place in the sets. */
  private final Map<String, Integer> numbers = new LinkedHashMap<>();

  private final NavigableMap<Long, BitSet> running = new TreeMap<>();
  private final NavigableMap<Long, Output> committed = new TreeMap<>();

  /** Whether a stored output may be missing here. */
  private boolean hasGaps;

  Provenance(QuarantineImage image) {
    image.getWorkersList().forEach(this::number);
    for (JobWorkers job : image.getJobsList()) {
      BitSet workers = BitSet.valueOf(job.getWorkers().toByteArray());
      if (job.getOutput().isEmpty()) {
        running.put(job.getJob(), workers);
      } else {
        committed.put(job.getJob(), new Output(job.getOutput(), workers));
      }
    }
    hasGaps = image.hasHasGaps() ? image.getHasGaps() : committed.size() >= COMMITTED_KEPT;
  }

  void save(QuarantineImage.Builder image) {
    image.addAllWorkers(numbers.keySet()).setHasGaps(hasGaps);
    running.forEach((job, workers) -> image.addJobs(entry(job, "", workers)));
    committed.forEach((job, output) -> image.addJobs(entry(job, output.path, output.workers)));
  }

  void worked(long job, String peer) {
    if (!committed.containsKey(job)) {
      running.computeIfAbsent(job, _ -> new BitSet()).set(number(peer));
    }
  }

  void follow(JobStatus job) {
    switch (job.getState()) {
      case RUNNING -> {}
      case COMMITTED -> {
        BitSet workers = running.remove(job.getJob());
        if (workers != null && !job.getOutput().isEmpty()) {
          committed.put(job.getJob(), new Output(job.getOutput(), workers));
        }
      }
      default -> {
        if (job.getRetryUntilMillis() == 0) {
          running.remove(job.getJob());
        }
      }
    }
  }

  /** Committed jobs with lower numbers may have been forgotten. */
  long horizon() {
    return committed.size() < COMMITTED_KEPT
        ? 0
        : committed.descendingKeySet().stream().skip(COMMITTED_KEPT - 1).findFirst().orElseThrow();
  }

  /** See {@link Quarantine#prune}. */
  void prune(long job, Supplier<LongPredicate> storedJobs, Predicate<String> keepsRows) {
    if (job % JOBS_BETWEEN_PRUNINGS != 0 || committed.size() <= COMMITTED_KEPT) {
      return;
    }
    LongPredicate stored = storedJobs.get();
    long horizon = horizon();
    Map<String, BitSet> earlier = new HashMap<>();
    for (var entries = committed.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Long, Output> entry = entries.next();
      Output output = entry.getValue();
      Optional.ofNullable(earlier.remove(output.path)).ifPresent(output.workers::or);
      if (entry.getKey() < horizon && !stored.test(entry.getKey())) {
        entries.remove();
        if (keepsRows.test(output.path)) {
          earlier.put(output.path, output.workers);
        }
      }
    }
  }

  /** The running jobs have failed, and the lost history's outputs may come back. */
  void recovered() {
    running.clear();
    hasGaps = true;
  }

  boolean hasGaps() {
    return hasGaps;
  }

  /** Returns the committed outputs that the peer worked on, and forgets all of its work. */
  List<CommittedOutput> take(String peer) {
    int number = number(peer);
    List<CommittedOutput> outputs =
        committed.entrySet().stream()
            .filter(job -> job.getValue().workers.get(number))
            .map(
                job ->
                    CommittedOutput.newBuilder()
                        .setJob(job.getKey())
                        .setPath(job.getValue().path)
                        .build())
            .toList();
    running.values().forEach(workers -> workers.clear(number));
    committed.values().forEach(output -> output.workers.clear(number));
    return outputs;
  }

  private int number(String peer) {
    return numbers.computeIfAbsent(peer, _ -> numbers.size());
  }

  private static JobWorkers.Builder entry(long job, String output, BitSet workers) {
    return JobWorkers.newBuilder()
        .setJob(job)
        .setOutput(output)
        .setWorkers(ByteString.copyFrom(workers.toByteArray()));
  }
}

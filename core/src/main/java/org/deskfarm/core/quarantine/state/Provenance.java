package org.deskfarm.core.quarantine.state;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.wire.CommittedOutput;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.JobWorkers;
import org.deskfarm.format.wire.QuarantineImage;

/** Which peers have done tasks of each running job, and of the latest committed ones. */
final class Provenance {
  private static final int COMMITTED_KEPT = 500;

  private record Output(String path, BitSet workers) {}

  /** Each peer's place in the sets. */
  private final Map<String, Integer> numbers = new LinkedHashMap<>();

  private final NavigableMap<Long, BitSet> running = new TreeMap<>();
  private final NavigableMap<Long, Output> committed = new TreeMap<>();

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
  }

  void save(QuarantineImage.Builder image) {
    image.addAllWorkers(numbers.keySet());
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
        if (committed.size() > COMMITTED_KEPT) {
          committed.pollFirstEntry();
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
    return committed.size() < COMMITTED_KEPT ? 0 : committed.firstKey();
  }

  void runningJobsFailed() {
    running.clear();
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

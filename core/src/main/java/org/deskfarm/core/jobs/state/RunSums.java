package org.deskfarm.core.jobs.state;

import java.util.stream.Stream;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.TaskOutput;

/** What some runs add up to: their digests, their records, and those records' hashes. */
record RunSums(long digest, long records, long hash) {
  static final RunSums NONE = new RunSums(0, 0, 0);

  static RunSums of(Stream<MapOutput> runs) {
    return runs.map(run -> new RunSums(run.getDigest(), run.getRecords(), run.getRecordsHash()))
        .reduce(NONE, RunSums::plus);
  }

  static RunSums readBy(TaskOutput reader) {
    return new RunSums(reader.getPiecesDigest(), reader.getRecordsRead(), reader.getRecordsHash());
  }

  TaskOutput.Builder asReadBy(TaskOutput reader) {
    return reader.toBuilder().setPiecesDigest(digest).setRecordsRead(records).setRecordsHash(hash);
  }

  RunSums plus(RunSums other) {
    return new RunSums(digest + other.digest, records + other.records, hash + other.hash);
  }

  RunSums minus(RunSums other) {
    return new RunSums(digest - other.digest, records - other.records, hash - other.hash);
  }
}

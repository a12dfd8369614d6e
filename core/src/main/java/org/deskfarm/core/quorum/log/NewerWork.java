package org.deskfarm.core.quorum.log;

import java.util.List;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.SeatRecord;

/**
 * Whether a log may have tasks' results that the last release would mix with its own. That release
 * must not vote from such a log. The leader says so in each batch of records, and the last counts.
 */
public final class NewerWork {
  private NewerWork() {}

  /** Of a whole log. A snapshot doesn't say, so it may. */
  public static boolean isIn(List<SeatRecord> log) {
    return isAfter(log.stream().anyMatch(SeatRecord::hasPart), log);
  }

  public static boolean isAfter(boolean before, List<SeatRecord> appended) {
    for (SeatRecord record : appended.reversed()) {
      RaftBatch batch = record.getEntry().getOperation().getBatch();
      if (batch.getRecordsCount() > 0) {
        return batch.getNewerWork();
      }
    }
    return before;
  }
}

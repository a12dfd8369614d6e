package org.deskfarm.core.store.repair;

import java.time.Duration;
import java.util.List;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.ObjectTable;

/**
 * Slowly has the copies of every chunk compared. A holder has no key, so its own scrub passes a
 * copy that has good checksums and other bytes, and repair would in time make all the copies from
 * it.
 */
final class CopyAudit {
  /** A new leader has more pressing work. */
  static final long FIRST_REST_MILLIS = Duration.ofMinutes(5).toMillis();

  /** A small store is gone through in this time, less the share of its rows that is parity. */
  static final long SMALL_PASS_MILLIS = Duration.ofMinutes(10).toMillis();

  /** On average, for each present disk: an eighth of its scrub. */
  private static final double BYTES_PER_MILLI = 1_000;

  /** So the chunks of 60 TB take about a day. */
  private static final int CHUNKS_PER_TICK = 4;

  private static final int ROWS_PER_TICK = 1_000;
  private static final long TICK_MILLIS = 100;

  private final Loop loop;
  private final ObjectTable table;
  private final Members members;
  private final ReplicaVerifier verifier;

  /**
   * It is counted down by ticks, so a leader that wakes from a long sleep doesn't begin at once.
   */
  private double restMillis = FIRST_REST_MILLIS;

  /** It begins anywhere, since a leader may not last for a whole pass. */
  private int row = -1;

  CopyAudit(Loop loop, ObjectTable table, Members members, ReplicaVerifier verifier) {
    this.loop = loop;
    this.table = table;
    this.members = members;
    this.verifier = verifier;
  }

  /** To be called at each tick while no job runs. */
  void tick() {
    restMillis = Math.max(0, restMillis - TICK_MILLIS);
    if (restMillis > 0 || table.count() == 0) {
      return;
    }
    row = row < 0 ? loop.random().nextInt(table.rows()) : row;
    int begun = 0;
    for (int rows = Math.min(ROWS_PER_TICK, table.rows()); rows > 0; rows--) {
      row = (row + 1) % table.rows();
      long id = table.idAt(row);
      List<Member> readers = isChunk(id) ? members.reconciled(table.holders(id)) : List.of();
      if (readers.size() > 1 && verifier.haveTime(readers)) {
        verifier.read(id, readers, _ -> {});
        restMillis += restAfter(table.size(id) * readers.size());
        if (++begun == CHUNKS_PER_TICK || restMillis >= TICK_MILLIS) {
          break;
        }
      }
    }
  }

  private boolean isChunk(long id) {
    return id != 0
        && table.holds(id) > 0
        && switch (table.kind(id)) {
          case PUT, OUTPUT, CODE -> true;
          case UNCOMMITTED, MAP_OUTPUT, PARITY -> false;
        };
  }

  private double restAfter(long bytesRead) {
    return Math.max(
        (double) SMALL_PASS_MILLIS / table.count(),
        bytesRead / (BYTES_PER_MILLI * members.reconciledCount()));
  }
}

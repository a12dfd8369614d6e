package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongPriorityQueue;
import java.time.Duration;
import java.util.List;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;

/**
 * Slowly has the copies of every chunk compared. A holder has no key, so its own scrub passes a
 * copy that has good checksums and other bytes, and repair would in time make all the copies from
 * it. A group's blocks are read one after another, for {@link ParityAudit}.
 */
final class CopyAudit {
  /** A new leader has more pressing work. */
  static final long FIRST_REST_MILLIS = Duration.ofMinutes(5).toMillis();

  /** A small store is gone through in this time. */
  static final long SMALL_PASS_MILLIS = Duration.ofMinutes(10).toMillis();

  /** On average, for each present disk: an eighth of its scrub. */
  private static final double BYTES_PER_MILLI = 1_000;

  /** So the chunks and parity of 60 TB take under two days. */
  private static final int OBJECTS_PER_TICK = 4;

  private static final int ROWS_PER_TICK = 1_000;
  private static final long TICK_MILLIS = 100;

  private final Loop loop;
  private final ObjectTable table;
  private final Members members;
  private final ReplicaVerifier verifier;
  private final ParityAudit parity;

  /**
   * It is counted down by ticks, so a leader that wakes from a long sleep doesn't begin at once.
   */
  private double restMillis = FIRST_REST_MILLIS;

  /** It begins anywhere, since a leader may not last for a whole pass. */
  private int row = -1;

  /** Those of the last row: a lone chunk, or all the blocks of a group. */
  private final LongPriorityQueue due = new LongArrayFIFOQueue();

  CopyAudit(
      Loop loop, ObjectTable table, Members members, ReplicaVerifier verifier, ParityAudit parity) {
    this.parity = parity;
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
    for (int steps = Math.min(ROWS_PER_TICK, table.count());
        steps > 0 && begun < OBJECTS_PER_TICK && restMillis < TICK_MILLIS;
        steps--) {
      if (due.isEmpty()) {
        nextRow();
      }
      if (!due.isEmpty() && read(due.dequeueLong())) {
        begun++;
      }
    }
  }

  private void nextRow() {
    row = table.nextRow(row + 1);
    row = row < table.rows() ? row : table.nextRow(0);
    long id = table.idAt(row);
    ParityGroup group = id == 0 ? null : table.group(id);
    if (group == null && isChunk(id)) {
      due.enqueue(id);
    } else if (group != null && group.key() == id && parity.begin(group)) {
      group.all().forEach(due::enqueue);
    }
  }

  /** Returns whether a reading has begun. One copy of a chunk has none to be compared with. */
  private boolean read(long id) {
    List<Member> readers = table.contains(id) ? members.reconciled(table.holders(id)) : List.of();
    if (readers.isEmpty()
        || (readers.size() == 1 && table.kind(id) != ObjectPurpose.PARITY)
        || !verifier.haveTime(readers)) {
      parity.ended(id, false);
      return false;
    }
    verifier.read(id, readers, agreed -> parity.ended(id, agreed));
    restMillis += restAfter(table.size(id) * readers.size());
    return true;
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

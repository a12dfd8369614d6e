package org.deskfarm.core.quorum.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.RaftSnapshotPull;

/**
 * Picks the parts of a snapshot to send before a member asks. The library sends one for each round
 * trip, and a busy leader's are long.
 *
 * <p>Each is picked once, and the library repeats any that is lost. Every part draws a pull, so
 * they would otherwise multiply (journal/bugs/late_pulls_multiply_snapshot_parts.md).
 */
final class SnapshotWindows {
  private static final int PARTS_AT_ONCE = 4;

  private final Map<Member, Integer> firstUnsent = new HashMap<>();
  private int term;
  private long index;

  /** The pull is for this term's latest snapshot, which has so many parts. */
  IntStream advance(Member member, int term, RaftSnapshotPull pull, int parts) {
    if (term != this.term || pull.getIndex() != index) {
      this.term = term;
      index = pull.getIndex();
      firstUnsent.clear();
    }
    int from = Math.max(pull.getNumber() + 1, firstUnsent.getOrDefault(member, 0));
    int to = Math.min(parts, pull.getNumber() + PARTS_AT_ONCE);
    firstUnsent.merge(member, to, Math::max);
    return IntStream.range(from, to);
  }
}

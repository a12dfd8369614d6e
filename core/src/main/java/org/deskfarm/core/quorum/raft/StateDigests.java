package org.deskfarm.core.quorum.raft;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.SeatEcho;
import org.deskfarm.format.wire.StateDigest;
import org.jspecify.annotations.Nullable;

/** What one member can say of its own state, for a {@code StateAudit} to compare with others'. */
public final class StateDigests {
  /** A member that is further behind than this is not compared until it has caught up. */
  private static final int SUMMARIES_KEPT = 4_096;

  private final Loop loop;
  private final LoggedState state;

  /** By the index at which each began to hold. */
  private final NavigableMap<Long, Long> summaries = new TreeMap<>();

  private long applied;
  private long wanted;
  private long begun;
  private StateDigest whole = StateDigest.getDefaultInstance();
  private long wholeBytes;

  StateDigests(Loop loop, LoggedState state) {
    this.loop = loop;
    this.state = state;
  }

  /** Asks for a digest of the whole state as of an index. It is too late once that has passed. */
  public void want(long index) {
    wanted = index;
  }

  /** Every entry up to this index has been applied, and none after it. */
  public void reached(long index) {
    if (wanted > begun && applied <= wanted && wanted <= index) {
      begun = wanted;
      SnapshotParts parts = state.auditedState();
      wholeBytes = parts.bytes();
      hash(wanted, parts.iterator(), state.summary());
    }
  }

  /** A large state takes seconds, so it goes a part at a time, between other actions. */
  private void hash(long index, Iterator<ByteString> parts, long soFar) {
    long value = soFar;
    for (int bytes = 0; bytes < SnapshotParts.PART_BYTES / 2 && parts.hasNext(); ) {
      ByteString part = parts.next();
      bytes += part.size();
      value = ObjectIds.hash(value) + Checksummed.checksum(List.of(part));
    }
    long reached = value;
    if (!parts.hasNext()) {
      whole = digest(index, reached);
    } else {
      loop.execute(
          () -> {
            if (index == begun) {
              hash(index, parts, reached);
            }
          });
    }
  }

  void applied(long index) {
    applied = index;
    long summary = state.summary();
    if (summaries.isEmpty() || summaries.lastEntry().getValue() != summary) {
      summaries.put(index, summary);
    }
    if (summaries.size() > SUMMARIES_KEPT) {
      summaries.pollFirstEntry();
    }
  }

  /** The state has been replaced by a snapshot. */
  void installed(long index) {
    summaries.clear();
    applied(index);
  }

  public long applied() {
    return applied;
  }

  public StateDigest whole() {
    return whole;
  }

  /** How much the last digest of the whole state had to read. */
  public long wholeBytes() {
    return wholeBytes;
  }

  /** Null if this member doesn't know its summary at that index. */
  public @Nullable Long summaryAt(long index) {
    Map.Entry<Long, Long> known = index > applied ? null : summaries.floorEntry(index);
    return known == null ? null : known.getValue();
  }

  public void describe(SeatEcho.Builder echo) {
    if (!summaries.isEmpty()) {
      echo.setSummary(digest(applied, summaries.lastEntry().getValue())).setWhole(whole);
    }
  }

  private static StateDigest digest(long index, long value) {
    return StateDigest.newBuilder().setIndex(index).setValue(value).build();
  }
}

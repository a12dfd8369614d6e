package org.deskfarm.core.quorum.raft;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftBatch;
import org.deskfarm.format.wire.RaftOperation;

/**
 * The last snapshot and the entries applied since, from which keepers are served without a pause
 * for another snapshot. It shares its bytes with the Raft library's log.
 */
public final class RecentLog {
  /** The replica's state at a position. */
  public record Base(Position position, List<Checksummed> parts) {
    public long bytes() {
      return parts.stream().mapToLong(Checksummed::size).sum();
    }
  }

  /** Records, and the position that they lead to. */
  public record Stretch(RaftBatch records, Position end) {}

  private record Entry(Position position, RaftModels.Held held) {
    int bytes() {
      return held.operation().getSerializedSize();
    }
  }

  /** So much is kept from before the snapshot, for keepers that were a little behind. */
  private static final int OVERLAP_BYTES = 16 << 20;

  private static final int OVERLAP_ENTRIES = 4_096;
  private static final int STRETCH_BYTES = 1 << 20;

  private final NavigableMap<Long, Entry> entries = new TreeMap<>();
  private Base base = new Base(Position.getDefaultInstance(), List.of());
  private long floor;

  public Base base() {
    return base;
  }

  void applied(Position position, RaftModels.Held held) {
    entries.put(position.getIndex(), new Entry(position, held));
  }

  void snapshotTaken(Base taken) {
    base = taken;
    long bytes = entries.values().stream().mapToLong(Entry::bytes).sum();
    while (bytes > OVERLAP_BYTES || entries.size() > OVERLAP_ENTRIES) {
      Entry oldest = entries.pollFirstEntry().getValue();
      bytes -= oldest.bytes();
      floor = oldest.position().getIndex();
    }
  }

  void snapshotInstalled(Base installed) {
    base = installed;
    entries.clear();
    floor = installed.position().getIndex();
  }

  /** Whether every entry after this position of the same history is here. */
  public boolean reachesBackTo(Position position) {
    return position.getIndex() >= floor;
  }

  /** The next megabyte or so of records, all of one format. */
  public Stretch after(Position start) {
    var records = RaftBatch.newBuilder();
    Position end = start;
    long bytes = 0;
    for (Entry entry : entries.tailMap(start.getIndex(), false).values()) {
      RaftOperation next = entry.held().checked();
      if (bytes >= STRETCH_BYTES
          || (next.hasBatch()
              && records.getRecordsCount() > 0
              && records.getLogFormat() != next.getLogFormat())) {
        break;
      }
      if (next.hasBatch()) {
        records.mergeFrom(next.getBatch()).setLogFormat(next.getLogFormat());
      }
      bytes += entry.bytes();
      end = entry.position();
    }
    return new Stretch(records.build(), end);
  }
}

package org.deskfarm.core.quorum.log;

import com.google.protobuf.ByteString;
import java.util.List;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.format.wire.SeatRecord;

/**
 * A seat's log. Only {@link #load} and {@link #spool} may block. Writes take effect in order, and
 * never fail: a disk that is full or faulty is a very slow one.
 */
public interface SeatDisk {
  /** So many parts of a snapshot that is loaded or received stay in the heap. */
  int UNSPOOLED_PARTS = 16;

  /** What a peer finds when it starts. */
  enum Condition {
    /** Every record that was ever reported synced is there. There may be none. */
    INTACT,
    /** The same, and it is known to be no clone, whatever address its PC now has. */
    ORIGINAL,
    /**
     * As INTACT, but it is a copy of the file that was written, so there may have been more. It
     * must be replaced before anything is appended.
     */
    COPIED,
    /** Synced records are missing or unreadable. Those before the damage are given. */
    DAMAGED,
    /** There is no log yet, and the creator of the cluster chose this disk to begin it. */
    FOUNDING
  }

  /** The records of the log, and how far they can be trusted. The list never changes. */
  record Contents(Condition condition, List<SeatRecord> records) {}

  /** So many processes in a row have ended while they replayed this entry of the log. */
  record Stops(long entry, long times) {
    public static final Stops NONE = new Stops(0, 0);
  }

  Contents load();

  /** False while writes are known to fail, or would. */
  default boolean writable() {
    return true;
  }

  /** Whether the log is encrypted, under a key that the disk doesn't have. */
  default boolean sealed() {
    return false;
  }

  /** Notes, for the next process, which entry of the loaded log is being applied. 0 is none. */
  default void replaying(long index) {}

  /** After {@link #load}: where the last process ended. */
  default Stops stops() {
    return Stops.NONE;
  }

  /** The same bytes, outside the heap if the disk can have them. For a large snapshot's parts. */
  default Checksummed spool(ByteString part) {
    return new Checksummed(part);
  }

  void append(SeatRecord record);

  /** Replaces the log, all at once. With no records, erases it. */
  void replace(List<SeatRecord> records);

  /** As {@link #replace}, but the old log is kept until an administrator removes it. */
  void setAside(List<SeatRecord> records);

  /** Offers a shorter form of the log so far, which the disk may swap in when it likes. */
  void compact(List<SeatRecord> records);

  /** Runs {@code done} on the loop once all earlier writes would survive a power cut. */
  void sync(Runnable done);
}

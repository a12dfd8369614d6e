package org.deskfarm.net;

import org.jspecify.annotations.Nullable;

/**
 * Bounds what all of a process's control links have yet to send, and have received but not yet
 * handed to the loop. See journal/overload.md.
 *
 * <p>A link may have as much unsent as is still free, so those that nobody reads leave room for the
 * others. When even that is gone, a reserve takes each link's small messages, such as heartbeats
 * and answers, and the seats' messages.
 */
final class Backlogs {
  /**
   * With this much unsent, a link's messages are dropped. With this much undelivered, it pauses.
   */
  static final long MOST_BYTES_OF_A_LINK = 64_000_000;

  /** What any link may have of the reserve, and may have undelivered whatever the others have. */
  static final long SHARE_BYTES = 8_000;

  private final long mostUnsent;
  private final long mostReserved;
  private final long mostUndelivered;

  // Guarded by this, as are the accounts.
  private long unsent;
  private long reserved;
  private long undelivered;

  Backlogs(long heapBytes) {
    mostUnsent = heapBytes / 4;
    mostReserved = heapBytes / 16;
    // A parsed message takes several times its bytes.
    mostUndelivered = heapBytes / 16;
  }

  /** Out of the heap that this process may have. Direct memory has the same limit. */
  static Backlogs ofThisProcess() {
    return new Backlogs(Runtime.getRuntime().maxMemory());
  }

  synchronized long unsentBytes() {
    return unsent + reserved;
  }

  /** Tiny messages count for their overhead; a huge one leaves room for those behind it. */
  private static long weight(int size) {
    return Math.clamp(size, 256, MOST_BYTES_OF_A_LINK / 4);
  }

  /** One message's room. */
  record Room(long bytes, long weight, boolean ofReserve) {}

  /** One link's part. */
  final class Account {
    private long ownUnsent;
    private long ownWeight;
    private long ownReserved;
    private long ownUndelivered;
    private boolean closed;

    /** Null if the message must be dropped. */
    @Nullable Room take(int size, boolean ofASeat) {
      long weight = weight(size);
      // The longest message must go from a small heap too.
      long bytes = Math.min(Math.max(size, weight), mostUnsent / 2);
      synchronized (Backlogs.this) {
        long spare = mostReserved - reserved;
        if (closed || ownWeight > MOST_BYTES_OF_A_LINK) {
          return null;
        } else if (ownUnsent + bytes <= mostUnsent - unsent) {
          return count(new Room(bytes, weight, false), 1);
        } else if (ownReserved + bytes <= (ofASeat ? spare / 4 : Math.min(spare, SHARE_BYTES))) {
          return count(new Room(bytes, weight, true), 1);
        }
        return null;
      }
    }

    void sent(Room room) {
      synchronized (Backlogs.this) {
        if (!closed) {
          count(room, -1);
        }
      }
    }

    /** Gives back the room of all that is unsent. */
    void close() {
      synchronized (Backlogs.this) {
        if (!closed) {
          closed = true;
          unsent -= ownUnsent;
          reserved -= ownReserved;
        }
      }
    }

    /** Returns whether the link may read on. A seat's does, or a backlog would cost the quorum. */
    boolean received(int size, boolean fromASeat) {
      synchronized (Backlogs.this) {
        undelivered += weight(size);
        ownUndelivered += weight(size);
        boolean crowded = undelivered > mostUndelivered && !fromASeat;
        return ownUndelivered <= (crowded ? SHARE_BYTES : MOST_BYTES_OF_A_LINK);
      }
    }

    void delivered(int size) {
      synchronized (Backlogs.this) {
        undelivered -= weight(size);
        ownUndelivered -= weight(size);
      }
    }

    private Room count(Room room, int sign) {
      ownWeight += sign * room.weight;
      if (room.ofReserve) {
        ownReserved += sign * room.bytes;
        reserved += sign * room.bytes;
      } else {
        ownUnsent += sign * room.bytes;
        unsent += sign * room.bytes;
      }
      return room;
    }
  }
}

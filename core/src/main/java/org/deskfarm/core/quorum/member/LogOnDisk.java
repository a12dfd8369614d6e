package org.deskfarm.core.quorum.member;

import java.util.List;
import java.util.function.Supplier;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.core.quorum.log.SeatDisk.Condition;
import org.deskfarm.core.quorum.raft.StoredSeat;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.format.wire.SeatVote;
import org.jspecify.annotations.Nullable;

/**
 * A member's log outside a running {@link Seat}: what state it was found in, and how it is written
 * anew without losing a change or hiding that state.
 */
final class LogOnDisk {
  private final SeatDisk disk;
  private Condition condition = Condition.INTACT;

  /** A copy is to be set aside when it is next written. */
  private boolean worthKeeping;

  LogOnDisk(SeatDisk disk) {
    this.disk = disk;
  }

  @Nullable StoredSeat load() {
    SeatDisk.Contents contents = disk.load();
    condition = contents.condition();
    return StoredSeat.read(contents.records());
  }

  boolean founding() {
    return condition == Condition.FOUNDING;
  }

  /** Whether the disk has more of a log than could be read. */
  boolean damaged() {
    return condition == Condition.DAMAGED;
  }

  /** Whether the log is not the one that this peer last wrote, and has not voted since. */
  boolean copied() {
    return condition == Condition.COPIED;
  }

  /** Whether a log that runs at this address is known to be no clone's. */
  boolean belongsAt(Contact address, StoredSeat log) {
    return condition == Condition.ORIGINAL || log.charter().getAddress().equals(address);
  }

  /** Keeps the log as it is now, since a leader is about to cut it back. */
  void setAside(Supplier<StoredSeat> log) {
    if (copied()) {
      // Written anew, it would pass for an original after a restart.
      worthKeeping = true;
    } else {
      disk.setAside(log.get().records());
    }
  }

  /** Notes that a dormant log votes from now on, and returns it as it then is. */
  StoredSeat wake(StoredSeat dormant, SeatVote vote, Contact address) {
    StoredSeat stored = dormant.with(vote);
    if (copied()) {
      replace(stored.records(), false);
      return stored;
    }
    if (condition == Condition.ORIGINAL && !stored.charter().getAddress().equals(address)) {
      stored = stored.at(address);
      disk.append(SeatRecord.newBuilder().setCharter(stored.charter()).build());
    }
    disk.append(SeatRecord.newBuilder().setVote(vote).build());
    return stored;
  }

  /** A log that is superseded, or can't be read, may have changes that no other has. */
  void replace(List<SeatRecord> records, boolean superseded) {
    if (superseded || damaged() || worthKeeping) {
      disk.setAside(records);
    } else {
      disk.replace(records);
    }
    condition = Condition.INTACT;
    worthKeeping = false;
  }
}

package org.deskfarm.core.quorum.raft;

import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.format.wire.SeatCharter;
import org.deskfarm.format.wire.SeatRecord;

/**
 * MicroRaft's store, on a disk that the loop never waits for. MicroRaft takes a write to be durable
 * when its call returns, so whatever depends on one must go through {@link #whenSynced}.
 */
final class RaftLogStore implements RaftStore {
  private record Waiter(long write, long since, Runnable action) {}

  private final Loop loop;
  private final SeatDisk disk;
  private final Fuse fuse;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private SeatCharter charter;
  private long written;
  private long synced;
  private long receivedSnapshot;
  private long snapshotIndex;
  private boolean closed;

  RaftLogStore(Loop loop, SeatDisk disk, Fuse fuse, StoredSeat stored) {
    this.fuse = fuse;
    this.loop = loop;
    this.disk = disk;
    charter = stored.charter();
    snapshotIndex = stored.snapshot().getIndex();
    // What was stored may itself still be on its way to the disk.
    written = 1;
  }

  /**
   * Saves the node's snapshot if it is new. One that was received stands for entries not yet here.
   */
  void saveSnapshot(RaftState state, boolean received) {
    if (state.log().snapshotIndex() != snapshotIndex) {
      snapshotIndex = state.log().snapshotIndex();
      List<SeatRecord> records = RaftModels.store(charter, state).records();
      if (received) {
        disk.replace(records);
        receivedSnapshot = ++written;
      } else {
        disk.compact(records);
      }
    }
  }

  SeatCharter charter() {
    return charter;
  }

  /** The member and the epoch must stay the same. */
  void amend(SeatCharter amended) {
    charter = amended;
    append(() -> SeatRecord.newBuilder().setCharter(amended));
  }

  /** Runs the action once everything written so far is durable: at once, if it already is. */
  void whenSynced(Runnable action) {
    if (synced == written) {
      action.run();
      return;
    }
    long write = written;
    boolean asked = !waiters.isEmpty() && waiters.getLast().write() == write;
    waiters.add(new Waiter(write, loop.now(), action));
    if (!asked) {
      disk.sync(() -> release(write));
    }
  }

  /** How long the oldest unfinished sync has taken. */
  long lagMillis() {
    return waiters.isEmpty() ? 0 : loop.now() - waiters.getFirst().since();
  }

  boolean savesReceivedSnapshot() {
    return synced < receivedSnapshot;
  }

  void close() {
    closed = true;
  }

  private void release(long write) {
    synced = write;
    while (!closed && !waiters.isEmpty() && waiters.getFirst().write() <= write) {
      waiters.removeFirst().action().run();
    }
  }

  private void append(Supplier<SeatRecord.Builder> record) {
    fuse.guard(() -> disk.append(record.get().build()));
    written++;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    append(
        () -> SeatRecord.newBuilder().setVote(RaftModels.vote(term.getTerm(), term.getVotedFor())));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(
        entry -> append(() -> SeatRecord.newBuilder().setEntry(RaftModels.encode(entry))));
  }

  // The rest needs no record. The charter and the memberships in the log tell who this member is
  // and whether it votes; an entry replaces those after it; a snapshot is saved when it is whole.

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesFrom(long index) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunks) {}

  @Override
  public void flush() {}
}

package org.deskfarm.core.quorum.raft;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftEntry;
import org.deskfarm.format.wire.RaftSnapshotHead;

/**
 * A log as it is left for the next release, which reads snapshots but replays no record of this.
 */
public final class Checkpoint {
  private Checkpoint() {}

  /**
   * The last entry that the next release would apply without a leader's snapshot, or 0. That is the
   * switch. A log that lacks it still shows its last membership but one to be committed, and the
   * Raft library applies that much at once.
   */
  public static long dueAt(StoredSeat log, Position switched) {
    if (log.charter().getEpoch() == switched.getEpoch()
        && log.entries().stream()
            .anyMatch(
                entry ->
                    entry.getIndex() == switched.getIndex()
                        && entry.getTerm() == switched.getTerm())) {
      return switched.getIndex();
    }
    return log.entries().reversed().stream()
        .filter(entry -> entry.getOperation().hasMembership())
        .skip(1)
        .mapToLong(RaftEntry::getIndex)
        .findFirst()
        .orElse(0);
  }

  /**
   * The same log, with a snapshot in place of its entries up to a committed index.
   *
   * @param machine a new one, or one that has applied some of this log
   */
  public static StoredSeat at(long index, StoredSeat log, RaftStateMachine machine) {
    RaftSnapshotHead.Builder head = log.snapshot().toBuilder();
    if (machine.position().getIndex() < head.getIndex()) {
      machine.installSnapshot(head.getIndex(), List.copyOf(SnapshotParts.of(log.parts()).unread()));
    }
    long applied = machine.position().getIndex();
    List<RaftEntry> rest = new ArrayList<>();
    for (RaftEntry entry : log.entries()) {
      if (entry.getIndex() > Math.max(index, applied)) {
        rest.add(entry);
        continue;
      }
      head.setIndex(entry.getIndex()).setTerm(entry.getTerm());
      if (entry.getOperation().hasMembership()) {
        head.setMembership(entry.getOperation().getMembership())
            .setMembershipIndex(entry.getIndex());
      } else if (entry.getIndex() > applied) {
        var _ = machine.runOperation(entry.getIndex(), RaftModels.decode(entry.getOperation()));
      }
    }
    List<Checksummed> parts = new ArrayList<>();
    machine.takeSnapshot(head.getIndex(), part -> parts.add((Checksummed) part));
    return new StoredSeat(
        log.charter(),
        log.vote(),
        head.setParts(parts.size()).build(),
        new SnapshotParts(parts),
        rest);
  }
}

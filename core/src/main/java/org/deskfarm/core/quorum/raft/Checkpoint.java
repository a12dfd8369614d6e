package org.deskfarm.core.quorum.raft;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Checksummed;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.RaftEntry;
import org.deskfarm.format.wire.RaftSnapshotHead;

/**
 * A log as it is left for the next release, which reads snapshots but replays no record of this.
 */
public final class Checkpoint {
  private Checkpoint() {}

  /** Whether the log has this committed entry, but has yet to take it into its snapshot. */
  public static boolean isDue(StoredSeat log, Position committed) {
    return log.charter().getEpoch() == committed.getEpoch()
        && log.entries().stream()
            .anyMatch(
                entry ->
                    entry.getIndex() == committed.getIndex()
                        && entry.getTerm() == committed.getTerm());
  }

  /**
   * The same log, with a snapshot in place of its entries up to a committed index.
   *
   * @param machine a new one, or one that has applied some of this log
   */
  public static StoredSeat at(long index, StoredSeat log, RaftStateMachine machine) {
    RaftSnapshotHead.Builder head = log.snapshot().toBuilder();
    if (machine.position().getIndex() < head.getIndex()) {
      machine.installSnapshot(
          head.getIndex(), log.parts().stream().<Object>map(Checksummed::new).toList());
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
    List<ByteString> parts = new ArrayList<>();
    machine.takeSnapshot(head.getIndex(), part -> parts.add(((Checksummed) part).bytes()));
    return new StoredSeat(
        log.charter(), log.vote(), head.setParts(parts.size()).build(), parts, rest);
  }
}

package org.deskfarm.core.quorum.raft;

import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.log.Lineages;
import org.deskfarm.format.wire.Lineage;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.SeatMessage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member's log from a leader of another branch of history. Raft would let any later term
 * cut the log back, even to before entries that are committed.
 */
public final class BranchGuard {
  private final Directory directory;

  /**
   * The last client's change in a log that was found on disk, until it has been held to a leader.
   */
  private @Nullable Position unchecked;

  private int vettedTerm;

  public BranchGuard(Directory directory) {
    this.directory = directory;
  }

  public void found(StoredSeat log) {
    unchecked = log.lastChange();
  }

  public void reset() {
    unchecked = null;
    vettedTerm = 0;
  }

  /** Whether this log is of another branch than the one that its peer follows. */
  public boolean strays(StoredSeat log, Position committed) {
    return Lineages.partsFrom(log.lineage(), directory.seen())
        || Lineages.partsFrom(directory.published().getLineage(), committed);
  }

  /** Whether a leader's beat or verdict shows that it lacks a commit which this peer has seen. */
  public boolean refuses(SeatMessage message) {
    return Lineages.lacks(message.getLineage(), directory.seen());
  }

  /** Whether a new leader's beat, or a removal, tells too few reigns to be held to this log. */
  public boolean needsWholeLineage(SeatMessage message) {
    Lineage told = message.getLineage();
    return (message.getTerm() > vettedTerm || !message.hasBeat())
        && (Lineages.stopsShortOf(told, directory.seen())
            || (unchecked != null && Lineages.stopsShortOf(told, unchecked)));
  }

  /** Takes a leader that is not refused. Returns whether the log must be set aside first. */
  public boolean submitTo(SeatMessage message) {
    boolean loses = unchecked != null && Lineages.lacks(message.getLineage(), unchecked);
    unchecked = null;
    vettedTerm = Math.max(vettedTerm, message.getTerm());
    return loses;
  }

  /** Whether Raft's message could undo a commit, and must wait for its leader's first beat. */
  public boolean holdsBack(SeatMessage message, Position applied) {
    long committed = Math.max(applied.getIndex(), directory.seen().getIndex());
    return message.getTerm() > vettedTerm
        && (message.hasSnapshotPart()
            || (message.hasAppend()
                && (unchecked != null || message.getAppend().getPreviousIndex() < committed)));
  }
}

package org.deskfarm.core.store.state;

import org.deskfarm.core.store.state.FolderSnapshots.Kept;
import org.deskfarm.format.wire.Reservation;
import org.deskfarm.format.wire.Sharing;
import org.jspecify.annotations.Nullable;

/**
 * Settles who owns and who reads a new tree, from what it replaces. Puts, syncs, outputs,
 * statements and restored snapshots all take this step. What is only moved, or comes out of the
 * trash, has rights already, and takes {@link Arrival}'s.
 */
final class Publication {
  private final Namespace names;
  private final Inode tree;
  private final @Nullable Inode old;

  /** For a tree that has no name yet. */
  Publication(Namespace names, Inode tree, @Nullable Inode old) {
    this.names = names;
    this.tree = tree;
    this.old = old;
  }

  /**
   * For a put, or a part of a sync. What was given away stays given, and what was shared stays so.
   *
   * @param above the audience of its folder
   * @param owner whose it is, unless it replaces a private output
   */
  Inode asPut(Audience above, String owner, String putter, long date, long number) {
    String keeper = old == null ? null : old.keeperAfterPut(above, putter, names.groups);
    tree.draftedAs(keeper == null ? owner : keeper, date, number);
    return succeed(above, putter);
  }

  private Inode succeed(Audience above, String putter) {
    if (old != null) {
      tree.ownedLike(old, above.below(old), putter, names.groups);
    }
    return tree.sharedLike(old);
  }

  /**
   * For the copy of a snapshot: as its owner's put, but no more open than it last was. Returns a
   * notice, which may be empty.
   */
  String asRestored(Kept snapshot) {
    succeed(names.spot(Paths.parent(snapshot.path())).audience(), snapshot.owner());
    return new ReturningParts(names, snapshot).close(tree);
  }

  /** For a job's output, which only those may read who could read its input. */
  Inode asOutput(Reservation reservation, String owner, String submitter, long date, long number) {
    boolean privateInput = reservation.getInputReadersCount() > 0;
    tree.draftedAs(owner, date, number)
        .paidBy(submitter)
        .sharedLike(old)
        .rewriteRights(node -> inheritGrants(node, privateInput, owner.equals(submitter)));
    tree.setSharing(Sharings.withLimits(tree.sharing(), reservation.getInputReadersList()));
    tree.setSharing(Sharings.withholding(tree.sharing(), reservation.getWithheldList()));
    return tree;
  }

  /** For a file that a statement adds. It has no rights but its table's. */
  Inode asPartOfTable(String owner, String payer, long date, long number) {
    return tree.draftedAs(owner, date, number).paidBy(payer);
  }

  /**
   * Only its owner's own job can show private input to those whom the last output was shared with.
   */
  private static void inheritGrants(Inode node, boolean privateInput, boolean ownersJob) {
    Sharing.Builder sharing = node.sharing().toBuilder().clearGrants();
    node.sharing().getGrantsList().stream()
        .filter(grant -> !(privateInput && grant.getFromUpgrade()))
        .forEachOrdered(
            grant -> sharing.addGrants(grant.toBuilder().setLimited(privateInput && !ownersJob)));
    node.setSharing(sharing);
  }
}

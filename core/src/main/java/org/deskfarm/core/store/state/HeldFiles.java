package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Refusal;

/**
 * Who may now read the files that a job took hold of earlier. They are found by their contents,
 * wherever they have gone since, because their old names no longer say anything about them.
 */
final class HeldFiles {
  private final Clearance clearance;
  private final LongSet unread;
  private final LongSet closed = new LongOpenHashSet();
  private final Set<Audience> audiences = new HashSet<>();

  private HeldFiles(Clearance clearance, LongStream starts) {
    this.clearance = clearance;
    unread = LongOpenHashSet.toSet(starts);
  }

  /** Refuses unless the user may read each somewhere. */
  static List<PrincipalSet> readers(LongStream starts, Identity user, Namespace names) {
    var held = new HeldFiles(names.clearance(user), starts);
    held.search(held.clearance.top.node(), Audience.TOP);
    for (Trash.Item item : names.trash.items()) {
      if (!held.unread.isEmpty()) {
        held.search(item.node(), held.atOldPath(item));
      }
    }
    var rights = new SnapshotRights(names);
    names
        .snapshots
        .atOrBelow(Paths.ROOT)
        .forEach(kept -> held.search(kept.node(), rights.audience(kept)));
    if (held.unread.longStream().anyMatch(held.closed::contains)) {
      throw new Refused(
          Refusal.Reason.FORBIDDEN,
          "a file that the job reads or ships is now where %s may not read it"
              .formatted(user.name()));
    } else if (!held.unread.isEmpty()) {
      throw new Refused(
          Refusal.Reason.NOT_FOUND, "a file that the job reads or ships has been purged");
    }
    return Audience.commonReaders(held.audiences);
  }

  /** As if it were restored, so that a job whose input was only replaced can still be retried. */
  private Audience atOldPath(Trash.Item item) {
    Inode closures = Inode.folder(Inode.SHARED, 0);
    closures.setSharing(item.closures().toBuilder());
    return clearance.audienceAt(Paths.parent(item.path())).below(closures).below(item.node());
  }

  private void search(Inode node, Audience audience) {
    if (unread.isEmpty()) {
      return;
    }
    if (node.isFolder()) {
      node.children().values().forEach(child -> search(child, audience.below(child)));
      return;
    }
    long start = node.packed().start();
    if (!unread.contains(start)) {
      return;
    }
    if (clearance.reads(audience)) {
      unread.remove(start);
      audiences.add(audience);
    } else {
      closed.add(start);
    }
  }
}

package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
  private final Long2ObjectMap<Audience> audiences = new Long2ObjectOpenHashMap<>();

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
    Set<Audience> found = Set.copyOf(held.audiences.values());
    names
        .snapshots
        .atOrBelow(Paths.ROOT)
        .forEach(
            kept -> {
              Audience audience = rights.audience(kept);
              if (!held.unread.isEmpty()
                  || found.stream().anyMatch(other -> isWider(audience, other))) {
                held.search(kept.node(), audience);
              }
            });
    if (held.unread.longStream().anyMatch(held.closed::contains)) {
      throw new Refused(
          Refusal.Reason.FORBIDDEN,
          "a file that the job reads or ships is now where %s may not read it"
              .formatted(user.name()));
    } else if (!held.unread.isEmpty()) {
      throw new Refused(
          Refusal.Reason.NOT_FOUND, "a file that the job reads or ships has been purged");
    }
    return Audience.commonReaders(new HashSet<>(held.audiences.values()));
  }

  /** As if it were restored, so that a job whose input was only replaced can still be retried. */
  private Audience atOldPath(Trash.Item item) {
    Inode closures = Inode.folder(Inode.SHARED, 0);
    closures.setSharing(item.closures().toBuilder());
    return clearance.audienceAt(Paths.parent(item.path())).below(closures).below(item.node());
  }

  private void search(Inode node, Audience audience) {
    if (unread.isEmpty() && !audience.frozen()) {
      return;
    }
    if (node.isFolder()) {
      node.children().values().forEach(child -> search(child, audience.below(child)));
      return;
    }
    long start = node.packed().start();
    Audience known = audiences.get(start);
    if (known == null ? !unread.contains(start) : !isWider(audience, known)) {
      return;
    }
    if (clearance.reads(audience)) {
      unread.remove(start);
      audiences.put(start, audience);
    } else {
      closed.add(start);
    }
  }

  /** As a snapshot is that has been shared by name. */
  private static boolean isWider(Audience one, Audience other) {
    return other.readsNoMoreThan(one) && !one.readsNoMoreThan(other);
  }
}

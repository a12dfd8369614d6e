package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.state.FolderSnapshots.Kept;
import org.deskfarm.format.wire.Naming;

/**
 * Gives a file or folder to another user, with its snapshots and its trash. Those go by path, so
 * some may be of an earlier folder that had the name, and they stay.
 */
record OwnerChange(Namespace names, Clearance clearance, String path, String from, String to) {
  /** Returns a notice of what stays, which may be empty. */
  String apply() {
    names.reservations.checkFree(path, clearance);
    String notice = from.equals(to) ? "" : (giveSnapshots() + " " + giveTrash()).strip();
    String host = clearance.audienceAt(Paths.parent(path)).host();
    names.edit(
        path,
        node -> {
          give(node, names.usage);
          if (clearance.governs(host)) {
            node.setSharing(node.sharing().toBuilder().setGivenIn(host.equals(to) ? "" : host));
          }
        });
    return notice;
  }

  private void give(Inode tree, UsageLedger ledger) {
    tree.changeOwner(from, to, _ -> false);
    tree.rewriteRights(
        node -> {
          if (!node.equals(tree)
              && !from.equals(Inode.SHARED)
              && node.sharing().getGivenIn().equals(from)) {
            node.setSharing(node.sharing().toBuilder().setGivenIn(to));
          }
        });
    if (clearance.user.role() == Identity.Role.ADMIN) {
      ledger.recount(
          tree,
          _ -> tree.files().filter(file -> file.owner.equals(to)).forEach(file -> file.payer = to));
    }
  }

  private String giveSnapshots() {
    var rights = new SnapshotRights(names);
    List<Kept> staying = new ArrayList<>();
    for (Kept each :
        names
            .snapshots
            .atOrBelow(path)
            .filter(snapshot -> snapshot.owner().equals(from))
            .toList()) {
      if (each.fact().getDiverged() || rights.isLimitedAgainst(each, to)) {
        rights.diverge(each);
        staying.add(each);
      } else {
        names.snapshots.changeOwner(each, to);
      }
    }
    return staying.isEmpty()
        ? ""
        : "Snapshots that stay with %s, who can share them by name: %s."
            .formatted(from, names.snapshots.named(staying, clearance.user));
  }

  private String giveTrash() {
    Set<Trash.Item> own = ownTrash();
    names.trash.rewrite(
        item -> {
          if (own.contains(item)) {
            item.editPartAt(path, part -> give(part, names.trash.usage));
          }
        });
    boolean anyStays =
        names.trash.items().stream()
            .anyMatch(
                item -> item.node().owner.equals(from) && Spellings.within(item.path(), path));
    return anyStays ? "Older trash from %s stays with %s.".formatted(path, from) : "";
  }

  /** What went to the trash since the path was last vacant. A replacement leaves no such gap. */
  private Set<Trash.Item> ownTrash() {
    // When each name on the way was given, going back through the replacements.
    List<Long> given = new ArrayList<>();
    clearance.wayTo(path).forEach(spot -> given.add(serialOf(spot.node())));
    Set<Trash.Item> own = new HashSet<>();
    for (Trash.Item item : names.trash.within(Paths.ROOT).reversed()) {
      if (item.leftAt() < Collections.max(given)) {
        break;
      }
      own.add(item);
      List<String> way =
          Spellings.within(path, item.path())
              ? Spellings.wayIn(item.node(), item.path(), path)
              : null;
      if (way != null) {
        given.subList(Paths.names(item.path()).size(), given.size()).clear();
        Inode node = item.node();
        given.add(serialOf(node));
        for (String name : way) {
          node = node.child(name);
          given.add(serialOf(node));
        }
      }
    }
    return own;
  }

  private static long serialOf(Inode node) {
    Naming naming = node.naming();
    return naming == null ? 0 : naming.getSerial();
  }
}

package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.format.ByteSizes;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Match;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.Sharing;

/** Moves, removes and restores names, and empties the trash. Each is refused whole, or done. */
final class TreeChanges {
  private final Namespace names;

  TreeChanges(Namespace names) {
    this.names = names;
  }

  void move(Move move, Identity user) {
    String from = Paths.tidy(move.getFrom());
    String typed = Paths.tidy(move.getTo());
    Inode node = removable(from, user);
    String to = move.getToFolder() ? inFolder(typed, from, node) : typed;
    if (node.isFolder() && to.startsWith(Paths.prefix(from))) {
      throw new Refused(INVALID, from + " can't be moved into itself");
    }
    String parentOwner = parentOwner(to, node, user);
    checkFits(to, node, user, parentOwner);
    Clearance clearance = names.clearance(user);
    var arrival = new Arrival(names, clearance, to, node);
    arrival.checkNoWider(from);
    Sharing.Builder closures = Arrival.closuresAbove(from, names).toBuilder();
    if (clearance.governs(node.owner)) {
      closures.clearWithheld();
    }
    RecoveredFolders.handBack(from, renamed(names.detach(from)));
    arrival.attach(closures.build(), parentOwner);
    names.trash.follow(from, to);
  }

  /** Removes all that was matched, or nothing. Returns a notice, which may be empty. */
  String remove(Remove remove, Identity user) {
    Clearance clearance = names.clearance(user);
    List<Spot> spots = removable(remove, user);
    for (Spot spot : spots) {
      if (!remove.getRecursive() && !spot.node().children().isEmpty()) {
        throw new Refused(
            INVALID, spot.path() + " is a folder that isn't empty; use -r to remove it");
      }
      if (remove.getPurge()) {
        checkPurgeable(spot, clearance);
      }
    }
    if (!remove.getPurge()) {
      TreeCursor.change(names, tree -> spots.forEach(tree::moveToTrash));
      return "";
    }
    List<Inode> purged = spots.stream().map(Spot::node).toList();
    TreeCursor.change(names, tree -> spots.forEach(tree::detach));
    names.trash.inOneSweep(purged, names.trash::destroy);
    return names.snapshots.keepersOf(purged, user);
  }

  /** The trash guards an owner against her writers, who may destroy only what they stored. */
  private static void checkPurgeable(Spot spot, Clearance clearance) {
    String user = clearance.user.name();
    spot.node()
        .walk(
            spot.path(),
            (at, node) -> {
              // Whoever compacts a table has stored all its files, but not its rows.
              if ((node.isFolder() ? TableFolder.is(node) : !node.payer.equals(user))
                  && !clearance.governs(node.owner)
                  && !clearance.hosts(spot.audience())) {
                throw new Refused(
                    FORBIDDEN,
                    "%s belongs to %s, and %s did not store it; without --purge it goes to the owner's trash"
                        .formatted(at, node.owner, user));
              }
            });
  }

  void restore(Restore restore, Identity user) {
    String path = Paths.tidy(restore.getPath());
    String typed = restore.getTo().isEmpty() ? path : Paths.tidy(restore.getTo());
    var versions = trashedBy(user, path).stream().filter(item -> item.path().equals(path)).toList();
    if (versions.isEmpty()) {
      throw new Refused(NOT_FOUND, "the trash holds nothing of yours from " + path);
    }
    Trash.Item item = versions.getLast();
    String to = restore.getToFolder() ? inFolder(typed, path, item.node()) : typed;
    String parentOwner = parentOwner(to, item.node(), user);
    checkFits(to, item.node(), user, parentOwner);
    TableVersions.requireErasuresKept(names, item);
    List<Trash.Item> later = to.equals(path) ? List.of() : names.trash.after(item);
    names.trash.followRestore(item, to);
    names.trash.take(item);
    Inode node = to.equals(path) ? item.node() : renamed(item.node());
    TableBranches.separate(names, to, node, later);
    var arrival = new Arrival(names, names.clearance(user), to, node);
    if (to.equals(path)
        && names.find(Paths.parent(path)) == null
        && parentOwner.equals(node.owner)) {
      // Its folder is made again, and must be as closed to what comes there next.
      arrival.attach(item.closures().toBuilder().clearWithheld().build(), parentOwner);
      names.edit(
          Paths.parent(path),
          folder ->
              folder.setSharing(
                  Sharings.withholding(folder.sharing(), item.closures().getWithheldList())));
    } else {
      arrival.attach(item.closures(), parentOwner);
    }
  }

  /** Returns a notice, which may be empty. */
  String emptyTrash(EmptyTrash empty, Identity user) {
    String path = Paths.tidy(empty.getPath());
    List<Trash.Item> items =
        Stream.concat(Stream.of(path), empty.getOtherSpellingsList().stream())
            .flatMap(spelling -> trashedBy(user, spelling).stream())
            .toList();
    if (items.isEmpty() && !path.equals(Paths.ROOT)) {
      throw new Refused(
          NOT_FOUND, "the trash holds nothing of yours from " + path + hintFor(path, user));
    }
    names.trash.inOneSweep(items, names.trash::purge);
    String kept = names.snapshots.keepersOf(items.stream().map(Trash.Item::node).toList(), user);
    return path.equals(Paths.ROOT) ? (kept + " " + stillCharged(user.name())).strip() : kept;
  }

  private String stillCharged(String user) {
    long bytes = names.trash.usage.of(user).size();
    return bytes == 0
        ? ""
        : "%s that you stored stays in the trash, and counts against your quota, until it expires or is emptied by %s."
            .formatted(
                ByteSizes.spell(bytes),
                names.trash.items().stream()
                    .map(Trash.Item::node)
                    .filter(node -> node.files().anyMatch(file -> file.payer.equals(user)))
                    .map(node -> node.owner.equals(Inode.SHARED) ? "an administrator" : node.owner)
                    .distinct()
                    .collect(Collectors.joining(" and ")));
  }

  private String hintFor(String path, Identity user) {
    for (Trash.Item item : trashedBy(user, Paths.ROOT)) {
      if (Paths.within(path, item.path())
          && item.node().find(Paths.names(path.substring(item.path().length()))) != null) {
        return " by itself: it went with " + item.path() + ", which can only be discarded whole";
      }
    }
    return NamePattern.isPattern(path) ? "; give a name or a folder, not a pattern" : "";
  }

  /** As `mv` reads a target that ends in a slash: a folder may become it, a file never does. */
  private String inFolder(String folder, String from, Inode node) {
    return node.isFolder() && names.find(folder) == null
        ? folder
        : Paths.join(folder, Paths.name(from));
  }

  /** The folders of one put share a date, so one could pass for another. */
  private Inode renamed(Inode node) {
    if (node.isFolder()) {
      node.createdMillis = names.clock.date;
    }
    return node;
  }

  private String parentOwner(String path, Inode node, Identity user) {
    String owner = node.owner.equals(Inode.SHARED) ? user.name() : node.owner;
    return names.ownerAt(path, owner);
  }

  private void checkFits(String path, Inode node, Identity user, String parentOwner) {
    names.checkVacant(path, user, parentOwner);
    Paths.checkRoomFor(path, node);
    names.checkHidesNoSnapshot(path, node);
  }

  private List<Spot> removable(Remove remove, Identity user) {
    if (remove.getMatchesCount() == 0) {
      String path = Paths.tidy(remove.getPath());
      var _ = removable(path, user);
      return List.of(names.spot(path));
    }
    var tree = new TreeCursor(names);
    List<Spot> spots = new ArrayList<>();
    List<Audience> passed = List.of();
    for (Match match : remove.getMatchesList()) {
      String path = match.getPath();
      Spot spot = tree.find(path);
      if (spot == null || spot.node().createdMillis != match.getCreatedMillis()) {
        names.snapshots.requireOutside(path);
        throw new Refused(CHANGED, path + " changed while it was being removed");
      }
      // Nothing else decides for a thing that has the same rights throughout.
      List<Audience> rights = List.of(tree.folderOf(path).audience(), spot.audience());
      if (!spot.node().isUniform() || !rights.equals(passed)) {
        var _ = removable(path, user);
        passed = rights;
      }
      spots.add(spot);
    }
    return spots;
  }

  /** The right to write in a folder is no right to take that folder away. */
  private Inode removable(String path, Identity user) {
    Inode node = names.changeable(path, user);
    Clearance clearance = names.clearance(user);
    Audience own = clearance.audienceAt(path);
    Audience above = clearance.audienceAt(Paths.parent(path));
    if (!own.isCommon()
        && !clearance.governs(own.owner())
        && (above.isCommon() || !clearance.writes(above))) {
      throw new Refused(
          FORBIDDEN,
          "%s belongs to %s; %s may write to it, but not move or remove it"
              .formatted(path, own.owner(), user.name()));
    }
    return node;
  }

  private List<Trash.Item> trashedBy(Identity user, String path) {
    Clearance clearance = names.clearance(user);
    return names.trash.within(path).stream()
        .filter(
            item -> item.node().owner.equals(Inode.SHARED) || clearance.governs(item.node().owner))
        .filter(
            item ->
                Namespace.firstForeign(
                        new Clearance.Spot(
                            item.path(), item.node(), Audience.TOP.below(item.node())),
                        clearance)
                    == null)
        .toList();
  }
}

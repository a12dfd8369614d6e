package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.format.wire.MissingPart;
import org.deskfarm.format.wire.Sharing;

/**
 * Keeps the rights to a part of a folder through the nights on which its source lacks it. If it was
 * only closed, the nearest folder above notes its name. One that gives anyone a right stays as an
 * empty folder, where that right can be seen and taken away.
 */
final class MissingParts {
  /** They are in the tag of each file below. */
  private static final int MOST_IN_A_FOLDER = 100;

  record Closure(String path, List<String> withheld) {}

  private final Namespace names;

  MissingParts(Namespace names) {
    this.names = names;
  }

  /** Those at or below a path, whether their parts are there or missing. */
  static List<Closure> closuresIn(Spot spot, Audience above) {
    Inode tree = spot.node();
    if (!tree.hasSharing() && tree.isUniform()) {
      return List.of();
    }
    Sharing sharing = tree.sharing();
    List<Closure> closures = new ArrayList<>(noted(spot.path(), sharing));
    List<String> withheld = withheldAt(spot, above);
    if (!withheld.isEmpty()) {
      closures.add(new Closure(spot.path(), withheld));
    }
    tree.childrenWithOtherRights()
        .forEach(name -> closures.addAll(closuresIn(spot.child(name), spot.audience())));
    return closures;
  }

  static List<String> withheldAt(Spot spot, Audience above) {
    return spot.node().sharing().getWithheldList().stream()
        .filter(each -> !isReopened(each, spot, above))
        .toList();
  }

  /** Whether a grant gives back all that was withheld. One that made a writer a reader doesn't. */
  private static boolean isReopened(String principal, Spot part, Audience above) {
    return Sharings.grants(part.node().sharing(), principal)
        && (part.audience().writers().contains(principal) || !above.writers().contains(principal));
  }

  /** The folders below a spot that were shared or given away. Each precedes those in it. */
  static List<Spot> openedIn(Spot spot) {
    List<Spot> opened = new ArrayList<>();
    for (String name : spot.node().childrenWithOtherRights()) {
      Spot part = spot.child(name);
      if (part.node().isFolder() && !part.audience().isGuest() && part.node().origin == null) {
        if (isOpened(part.node())) {
          opened.add(part);
        }
        opened.addAll(openedIn(part));
      }
    }
    return opened;
  }

  private static boolean isOpened(Inode node) {
    return node.sharing().getGrantsCount() > 0 || !node.sharing().getGivenIn().isEmpty();
  }

  /** Whether it is an empty folder such as stays for its rights alone. */
  static boolean isPlaceholder(Inode node) {
    return node.isFolder() && node.children().isEmpty() && !node.isOutput() && isOpened(node);
  }

  /** Whether it is a placeholder, or has nothing but those and the folders on the way to them. */
  static boolean isOnlyPlaceholders(Inode node) {
    return node.children().isEmpty()
        ? isPlaceholder(node)
        : !node.isOutput()
            && node.children().values().stream().allMatch(MissingParts::isOnlyPlaceholders);
  }

  /** Makes again those that are missing, unless a file or another owner has taken their place. */
  void leaveEmpty(List<Spot> opened) {
    for (Spot part : opened) {
      String path = Spellings.inUse(part.path(), names);
      Spot nearest = names.spot(path);
      String host = nearest.audience().owner();
      Sharing sharing = part.node().sharing();
      if (!nearest.path().equals(path)
          && nearest.node().isFolder()
          && (host.equals(part.node().owner) || !sharing.getGivenIn().isEmpty())) {
        Inode empty = Inode.folder(part.node().owner, names.clock.date);
        empty.setSharing(sharing.toBuilder().clearMissing());
        names.attach(path, empty, host, false);
      }
    }
  }

  /** Closes each part that exists, and notes the others. */
  void uphold(List<Closure> closures) {
    for (Closure closure : closures) {
      String path = Spellings.inUse(closure.path, names);
      String nearest = names.spot(path).path();
      if (nearest.equals(path)) {
        names.edit(
            path, part -> part.setSharing(Sharings.withholding(part.sharing(), closure.withheld)));
      } else {
        var part =
            MissingPart.newBuilder()
                .setName(path.substring(Paths.prefix(nearest).length()))
                .addAllWithheld(closure.withheld);
        names.edit(nearest, folder -> note(folder, part));
      }
    }
  }

  /** To be called when a name below this folder has been given to something. */
  void arrivedIn(String path) {
    Sharing sharing = names.get(path).sharing();
    names.edit(path, folder -> folder.setSharing(sharing.toBuilder().clearMissing()));
    uphold(noted(path, sharing));
  }

  private static void note(Inode folder, MissingPart.Builder part) {
    Sharing.Builder sharing = folder.sharing().toBuilder().addMissing(part);
    folder.setSharing(
        sharing.getMissingCount() > MOST_IN_A_FOLDER ? sharing.removeMissing(0) : sharing);
  }

  private static List<Closure> noted(String folder, Sharing sharing) {
    return sharing.getMissingList().stream()
        .map(part -> new Closure(Paths.join(folder, part.getName()), part.getWithheldList()))
        .toList();
  }
}

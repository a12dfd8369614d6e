package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.MissingPart;
import org.deskfarm.format.wire.Sharing;

/**
 * Keeps a part of a folder closed through the nights on which its source lacks it. The nearest
 * folder above notes the name meanwhile.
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
  static List<Closure> closuresIn(String path, Inode tree) {
    if (!tree.hasSharing() && tree.isUniform()) {
      return List.of();
    }
    Sharing sharing = tree.sharing();
    List<Closure> closures = new ArrayList<>(noted(path, sharing));
    List<String> withheld =
        sharing.getWithheldList().stream().filter(each -> !Sharings.grants(sharing, each)).toList();
    if (!withheld.isEmpty()) {
      closures.add(new Closure(path, withheld));
    }
    tree.childrenWithOtherRights()
        .forEach(name -> closures.addAll(closuresIn(Paths.join(path, name), tree.child(name))));
    return closures;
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

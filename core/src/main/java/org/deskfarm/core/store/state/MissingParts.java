package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.format.wire.Grant;
import org.deskfarm.format.wire.MissingPart;
import org.deskfarm.format.wire.Sharing;

/**
 * Keeps the rights to a part of a folder through the nights on which its source lacks it. The
 * nearest folder above notes the name meanwhile.
 */
final class MissingParts {
  /** They are in the tag of each file below. */
  private static final int MOST_IN_A_FOLDER = 100;

  /**
   * @param noted it was missing already, so no draft has taken its rights over
   */
  record Part(String path, MissingPart rights, boolean noted) {}

  private final Namespace names;

  MissingParts(Namespace names) {
    this.names = names;
  }

  /** Those at or below a spot, whether they are there or missing. Each precedes those in it. */
  static List<Part> partsIn(Spot spot) {
    if (!spot.node().hasSharing() && spot.node().isUniform()) {
      return List.of();
    }
    Sharing sharing = spot.node().sharing();
    var rights = MissingPart.newBuilder().setOwner(spot.node().owner);
    rights.addAllWithheld(sharing.getWithheldList());
    // An output's readers were chosen for what it was made from.
    if (!spot.node().isOutput() && spot.audience().limits().isEmpty()) {
      rights.addAllGrants(Sharings.withoutUpgrades(sharing).getGrantsList());
      rights.setGivenIn(sharing.getGivenIn());
    }
    List<Part> parts = new ArrayList<>();
    if (rights.getWithheldCount() > 0 || opens(rights.build())) {
      parts.add(new Part(spot.path(), rights.build(), false));
    }
    parts.addAll(noted(spot));
    spot.node().childrenWithOtherRights().forEach(name -> parts.addAll(partsIn(spot.child(name))));
    return parts;
  }

  /** Gives each part that exists its rights, and notes the others. */
  void uphold(List<Part> parts) {
    for (Part part : parts) {
      String path = Spellings.inUse(part.path, names);
      Spot nearest = names.spot(path);
      if (nearest.path().equals(path)) {
        String host = names.spot(Paths.parent(path)).audience().owner();
        boolean reopens =
            part.noted && !nearest.node().isOutput() && nearest.audience().limits().isEmpty();
        names.edit(
            path,
            node -> {
              node.setSharing(Sharings.withholding(node.sharing(), part.rights.getWithheldList()));
              if (reopens) {
                reopen(node, part.rights, host);
              }
            });
      } else {
        String name = path.substring(Paths.prefix(nearest.path()).length());
        names.edit(nearest.path(), folder -> note(folder, part.rights.toBuilder().setName(name)));
      }
    }
  }

  private static void reopen(Inode node, MissingPart rights, String host) {
    if (!rights.getGivenIn().isEmpty() && node.owner.equals(host)) {
      node.changeOwner(host, rights.getOwner(), Inode::isOutput);
      node.setSharing(node.sharing().toBuilder().setGivenIn(rights.getGivenIn()));
    }
    for (Grant grant : rights.getGrantsList()) {
      if (node.owner.equals(rights.getOwner()) && Rights.hasRoom(node.sharing().getGrantsCount())) {
        node.setSharing(Sharings.withGrant(node.sharing(), grant));
      }
    }
  }

  /** To be called when a name below this folder has been given to something. */
  void arrivedIn(String path) {
    List<Part> noted = noted(names.spot(path));
    names.edit(path, folder -> folder.setSharing(folder.sharing().toBuilder().clearMissing()));
    uphold(noted);
  }

  /** Whether what comes to this vacant path may get more readers than its folder has. */
  boolean opensAt(String path) {
    return Clearance.wayTo(path, names.spot(Paths.ROOT)).stream()
        .flatMap(folder -> noted(folder).stream())
        .filter(part -> opens(part.rights))
        .anyMatch(part -> Spellings.within(path, part.path) || Spellings.within(part.path, path));
  }

  /** Returns false unless this vacant path is that of a missing part which the user governs. */
  boolean unshare(String path, String principal, Clearance clearance) {
    Spot folder = names.spot(path);
    List<Part> parts = noted(folder);
    for (int i = 0; i < parts.size(); i++) {
      MissingPart rights = parts.get(i).rights;
      if (Spellings.composed(parts.get(i).path).equals(Spellings.composed(path))
          && clearance.governs(rights.getOwner())
          && !principal.equals(rights.getOwner())) {
        Sharing.Builder sharing = folder.node().sharing().toBuilder();
        if (!rights.getWithheldList().contains(principal)) {
          Rights.requireRoom(path, rights.getWithheldCount());
          sharing.getMissingBuilder(i).addWithheld(principal);
        }
        for (int part = 0; part < parts.size(); part++) {
          if (Spellings.within(parts.get(part).path, path)) {
            revoke(sharing.getMissingBuilder(part), principal);
          }
        }
        names.edit(folder.path(), node -> node.setSharing(sharing));
        return true;
      }
    }
    return false;
  }

  /** Changes a folder's notes, and drops those that then say nothing. */
  static void rewrite(Inode folder, Consumer<MissingPart.Builder> change) {
    if (folder.sharing().getMissingCount() == 0) {
      return;
    }
    Sharing.Builder sharing = folder.sharing().toBuilder().clearMissing();
    for (MissingPart old : folder.sharing().getMissingList()) {
      MissingPart.Builder part = old.toBuilder();
      change.accept(part);
      if (part.getWithheldCount() > 0 || opens(part.build())) {
        sharing.addMissing(part);
      }
    }
    folder.setSharing(sharing);
  }

  static void revoke(MissingPart.Builder part, String principal) {
    List<Grant> others = Sharings.grantsBut(part.getGrantsList(), principal);
    part.clearGrants().addAllGrants(others);
  }

  private static boolean opens(MissingPart rights) {
    return rights.getGrantsCount() > 0 || !rights.getGivenIn().isEmpty();
  }

  /** A full folder first forgets a part that would only be open to fewer without its note. */
  private static void note(Inode folder, MissingPart.Builder part) {
    Sharing.Builder sharing = folder.sharing().toBuilder().addMissing(part);
    if (sharing.getMissingCount() > MOST_IN_A_FOLDER) {
      sharing.removeMissing(
          IntStream.range(0, sharing.getMissingCount())
              .filter(i -> sharing.getMissing(i).getWithheldCount() == 0)
              .findFirst()
              .orElse(0));
    }
    folder.setSharing(sharing);
  }

  private static List<Part> noted(Spot folder) {
    return folder.node().sharing().getMissingList().stream()
        .map(part -> new Part(Paths.join(folder.path(), part.getName()), part, true))
        .toList();
  }
}

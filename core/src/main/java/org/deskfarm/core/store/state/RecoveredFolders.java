package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.SalvagedFiles;
import org.deskfarm.format.wire.Sharing;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.format.wire.TaggedFolder;

/**
 * Names salvaged files. A lost history may have gone on to remove or replace them, so they go below
 * folders of their own, and never take the place of anything. A commit's files appear there in one
 * step: the pieces of a large one wait in a staging folder, named for the object that comes next.
 */
public final class RecoveredFolders {
  public static final String WHOLE = "/recovered";
  public static final String TRASH = "/recovered-trash";
  public static final String INCOMPLETE = "/recovered-incomplete";

  private static final String INCOMPLETE_TRASH = INCOMPLETE + "-trash";
  private static final String STAGE = "/recovering-";

  /** No user can have this name. */
  private static final String STAGE_OWNER = "(recovery)";

  private final Catalogue catalogue;
  private final Namespace names;
  private final Identity admin;
  private final Map<Inode, Set<String>> membersByHead = new HashMap<>();

  RecoveredFolders(Catalogue catalogue, Identity admin) {
    this.catalogue = catalogue;
    this.admin = admin;
    names = catalogue.names;
  }

  /** The object that is to come next, if this is a staging folder. */
  public static OptionalLong awaitedBy(Entry entry) {
    String path = entry.getPath();
    return entry.getOwner().equals(STAGE_OWNER) && path.matches(STAGE + "[0-9a-f]{16}")
        ? OptionalLong.of(Long.parseUnsignedLong(path.substring(STAGE.length()), 16))
        : OptionalLong.empty();
  }

  public static boolean isStage(Inode folder) {
    return folder.owner.equals(STAGE_OWNER);
  }

  /**
   * For a tree that is being moved. The folders that a recovery made above one user's files become
   * that user's, or anyone could add to them in their new place.
   */
  static void handBack(String from, Inode tree) {
    if (from.startsWith(WHOLE) && tree.owner.equals(Inode.SHARED)) {
      List<String> owners = firstOwners(tree).distinct().toList();
      if (owners.size() == 1) {
        tree.changeOwner(Inode.SHARED, owners.getFirst(), _ -> false);
      }
    }
  }

  private static Stream<String> firstOwners(Inode node) {
    return node.owner.equals(Inode.SHARED)
        ? node.children().values().stream().flatMap(RecoveredFolders::firstOwners)
        : Stream.of(node.owner);
  }

  void check(SalvagedFiles found) {
    Inode stage = names.find(stage(found.getResumes()));
    if (found.getResumes() != 0 && (stage == null || !isStage(stage))) {
      throw new Refused(CHANGED, stage(found.getResumes()) + " has gone meanwhile; run this again");
    }
    if (found.getNext() != 0) {
      names.checkVacant(stage(found.getNext()), admin);
    }
  }

  void name(SalvagedFiles found) {
    Inode tops =
        found.getResumes() == 0
            ? Inode.folder(STAGE_OWNER, catalogue.clock.date)
            : names.detach(stage(found.getResumes()));
    var tree = new TaggedTree();
    tree.add(found.getFoldersList());
    List<Inode> files = new ArrayList<>();
    for (TaggedFile file : SameReadings.unfold(found.getFilesList())) {
      boolean shares = found.getFiles(files.size()).getSameColumns();
      files.add(
          Inode.file(file.getOwner(), file.getCreatedMillis(), file.getManifest())
              .paidBy(file.getPayer().isEmpty() ? file.getOwner() : file.getPayer())
              .countColumns(!shares));
      files.getLast().setSharing(file.getSharing().toBuilder());
      boolean removed = tree.isRemoved(file);
      String top =
          found.getIncomplete()
              ? (removed ? INCOMPLETE_TRASH : INCOMPLETE)
              : (removed ? TRASH : WHOLE);
      if (!(found.getIncomplete() && isMarker(file))) {
        add(tops, top, tree, file, files.getLast());
      }
    }
    // The pieces of one commit must keep one number, or they would be taken for several.
    Inode earlier = tops.files().filter(file -> file.birth != 0).findFirst().orElse(null);
    if (earlier == null) {
      catalogue.holdings.eras.countCommit(files.stream());
    } else {
      files.forEach(file -> file.birth = earlier.birth);
    }
    if (found.getNext() != 0) {
      names.attach(stage(found.getNext()), tops, STAGE_OWNER, false);
    } else {
      tops.children().forEach((top, node) -> place(Paths.ROOT + top, node));
    }
  }

  private static String stage(long next) {
    return STAGE + ObjectIds.name(next);
  }

  private static boolean isMarker(TaggedFile file) {
    return file.getName().equals(Outputs.MARKER) && file.getManifest().getChunksCount() == 0;
  }

  /** A file whose path is taken, or has grown too long, is named for its first object. */
  private void add(Inode tops, String top, TaggedTree tree, TaggedFile file, Inode node) {
    String path = top + tree.pathOf(file);
    if (fits(tree.pathOf(file)) && tops.vacant(Paths.names(path))) {
      String above = top;
      for (TaggedFolder folder : tree.above(file)) {
        above = Paths.join(above, folder.getName());
        if (tops.vacant(Paths.names(above))) {
          Inode made = Inode.folder(folder.getOwner(), folder.getCreatedMillis());
          // What left a folder before it was shared and removed would come back inside it.
          Sharing.Builder sharing = folder.getSharing().toBuilder();
          made.setSharing(tree.isRemoved(file) ? sharing.clearGrants() : sharing);
          attach(tops, above, made);
        }
      }
      if (tops.vacant(Paths.names(path))) {
        attach(tops, path, node);
        return;
      }
    }
    for (long name = node.packed().start(); !isEmptyFile(node); name++) {
      if (tops.vacant(Paths.names(Paths.join(top, ObjectIds.name(name))))) {
        attach(tops, Paths.join(top, ObjectIds.name(name)), node);
        return;
      }
    }
  }

  private void attach(Inode tops, String path, Inode node) {
    tops.attach(Paths.names(path), node, Inode.SHARED, catalogue.clock.date);
  }

  /** Whether a file can come back with this path below any of these folders. */
  public static boolean fits(String path) {
    try {
      Paths.tidy(stage(0) + INCOMPLETE_TRASH + path);
      return true;
    } catch (Refused _) {
      return false;
    }
  }

  /** Another version may have come back already, and then this one goes to "/recovered-2". */
  private void place(String top, Inode found) {
    for (int version = 1; ; version++) {
      Map<String, Inode> additions = new LinkedHashMap<>();
      if (merges(version == 1 ? top : top + "-" + version, found, additions)) {
        additions.forEach((path, node) -> names.attach(path, node, Inode.SHARED, false));
        return;
      }
    }
  }

  private boolean merges(String path, Inode found, Map<String, Inode> additions) {
    Inode there = names.find(path);
    if (there == null) {
      additions.put(path, found);
      return isFree(path, found);
    } else if (isEmptyFile(found)) {
      // Two tags may both have carried it.
      return isEmptyFile(there);
    } else if (!isSameFolder(there, found)) {
      return false;
    }
    TableFolder table = TableFolder.of(there);
    if (table != null) {
      return joins(path, table, found, additions);
    }
    // A head would hide whatever else is in its folder.
    return (!TableFolder.is(found) || there.files().allMatch(TableFolder::isOfATable))
        && found.children().entrySet().stream()
            .allMatch(
                child -> merges(Paths.join(path, child.getKey()), child.getValue(), additions));
  }

  /**
   * A commit joins a table only if that version was built on it, as its head shows by listing one
   * of the commit's files. Any other is a later version, or another history's.
   */
  private boolean joins(String path, TableFolder table, Inode found, Map<String, Inode> additions) {
    Set<String> members =
        membersByHead.computeIfAbsent(
            table.node().child(table.headName()), _ -> new HashSet<>(table.members()));
    for (var child : found.children().entrySet()) {
      Inode there = table.node().find(child.getKey());
      if (there == null) {
        additions.put(Paths.join(path, child.getKey()), child.getValue());
      } else if (!isEmptyFile(there) || !isEmptyFile(child.getValue())) {
        return false;
      }
    }
    TableFolder own = TableFolder.of(found);
    return found.files().allMatch(TableFolder::isOfATable)
        && found.children().keySet().stream().anyMatch(members::contains)
        && (own == null || own.headName().compareTo(table.headName()) <= 0);
  }

  private static boolean isEmptyFile(Inode node) {
    return !node.isFolder() && node.packed().chunkCount() == 0;
  }

  /** A folder that replaced another must not be mixed with it. */
  private static boolean isSameFolder(Inode one, Inode other) {
    return one.isFolder()
        && other.isFolder()
        && one.owner.equals(other.owner)
        && (one.owner.equals(Inode.SHARED) || one.createdMillis == other.createdMillis);
  }

  private boolean isFree(String path, Inode found) {
    try {
      names.checkVacant(path, admin);
      names.checkHidesNoSnapshot(path, found);
      return true;
    } catch (Refused _) {
      return false;
    }
  }
}

package org.deskfarm.core.store;

import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CopiesChanged;
import org.deskfarm.format.wire.HeldObjects;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Salvage;
import org.deskfarm.format.wire.SalvagedFiles;
import org.deskfarm.format.wire.TaggedFile;

/**
 * Names files that were put together from their tags. A lost history may have gone on to remove or
 * replace them, so they go below a folder of their own, and never take the place of anything.
 */
public final class Salvages {
  public static final String FOLDER = "/recovered";
  public static final String TRASH_FOLDER = "/recovered-trash";

  private final Catalogue catalogue;
  private final Namespace names;

  Salvages(Catalogue catalogue) {
    this.catalogue = catalogue;
    names = catalogue.names;
  }

  public static Stream<ObjectRef> objectsOf(TaggedFile file) {
    Manifest manifest = file.getManifest();
    return Stream.concat(
            manifest.getChunksList().stream(), manifest.getUnpacked().getChunksList().stream())
        .map(Chunk::getObject);
  }

  static Stream<TaggedFile> filesOf(Salvage salvage) {
    return salvage.getFoundList().stream().flatMap(found -> found.getFilesList().stream());
  }

  void apply(Salvage salvage, Identity admin) {
    for (SalvagedFiles found : salvage.getFoundList()) {
      if (found.getFilesCount() != 1
          && !(found.getFilesCount() > 1 && found.getFiles(0).getOutputBytes() > 0)) {
        throw new Refused(INVALID, "only an output's parts come back together");
      }
      found.getFilesList().forEach(this::check);
    }
    var puts = new LongArrayList();
    var outputs = new LongArrayList();
    filesOf(salvage).forEach(file -> hold(file, file.getOutputBytes() > 0 ? outputs : puts));
    for (HeldObjects held : salvage.getCopiesList()) {
      var found = CopiesChanged.newBuilder().setHolder(held.getHolder());
      catalogue.holdings.apply(found.addAllGained(held.getObjectsList()).build());
    }
    catalogue.puts.forgetThoseWith(new LongOpenHashSet(puts));
    catalogue.holdings.protect(puts, Kind.PUT, false);
    catalogue.holdings.protect(outputs, Kind.OUTPUT, false);
    salvage.getFoundList().forEach(found -> name(found, admin));
  }

  private void check(TaggedFile file) {
    Stream.concat(Stream.of(Paths.name(file.getPath())), file.getEmptyNeighboursList().stream())
        .forEach(Salvages::checkName);
    if (file.getManifest().getChunksCount() == 0
        || !objectsOf(file).mapToLong(ObjectRef::getId).allMatch(this::isUnnamed)) {
      throw new Refused(
          CHANGED, file.getPath() + " has been brought back or given up meanwhile; run this again");
    }
  }

  private static void checkName(String name) {
    if (Paths.names(Paths.tidy(name)).size() != 1) {
      throw new Refused(INVALID, name + " is no name");
    }
  }

  private boolean isUnnamed(long id) {
    return catalogue.leases.isUndecided(id) && !catalogue.holdings.isCommitted(id);
  }

  private void hold(TaggedFile file, LongList held) {
    for (ObjectRef object : objectsOf(file).toList()) {
      if (catalogue.objects.contains(object.getId())) {
        catalogue.holdings.hold(object.getId());
      } else {
        catalogue.holdings.add(object, Kind.UNCOMMITTED, List.of());
      }
      held.add(object.getId());
    }
  }

  private void name(SalvagedFiles found, Identity admin) {
    TaggedFile first = found.getFiles(0);
    Map<String, Inode> beside = new TreeMap<>();
    for (TaggedFile file : found.getFilesList()) {
      var head = Manifest.newBuilder().setKey(file.getManifest().getKey());
      if (file.getManifest().hasReading()) {
        head.setReading(file.getManifest().getReading());
      }
      file.getEmptyNeighboursList().forEach(name -> beside.put(name, node(file, head.build())));
    }
    if (first.getOutputBytes() == 0) {
      String path = place(first, first.getPath(), node(first, first.getManifest()), admin);
      beside.forEach((name, node) -> placeBeside(path, name, node, admin));
      return;
    }
    Inode folder = Inode.folder(first.getOwner(), first.getCreatedMillis());
    for (TaggedFile part : found.getFilesList()) {
      beside.put(Paths.name(part.getPath()), node(part, part.getManifest()));
    }
    beside.forEach(
        (name, node) -> folder.attach(List.of(name), node, folder.owner, folder.createdMillis));
    place(first, Paths.parent(first.getPath()), folder, admin);
  }

  private static Inode node(TaggedFile file, Manifest manifest) {
    return Inode.file(file.getOwner(), file.getCreatedMillis(), manifest);
  }

  /** Another version may have come back already, and then this one goes to "/recovered-2". */
  private String place(TaggedFile file, String oldPath, Inode node, Identity admin) {
    String below = oldPath;
    if (!fits(TRASH_FOLDER + "-" + Integer.MAX_VALUE + oldPath, node)) {
      below = "/" + ObjectIds.name(PackedManifest.startOf(file.getManifest()));
    }
    for (int version = 1; ; version++) {
      String top = (file.getRemoved() ? TRASH_FOLDER : FOLDER) + (version > 1 ? "-" + version : "");
      String path = Paths.tidy(top + below);
      if (isFree(path, admin)) {
        if (names.find(top) == null && !path.equals(top)) {
          names.attach(top, Inode.folder(Inode.SHARED, catalogue.clock.date), Inode.SHARED, false);
        }
        names.attach(path, node, node.owner, false);
        return path;
      }
    }
  }

  private void placeBeside(String neighbour, String name, Inode node, Identity admin) {
    String path = Paths.join(Paths.parent(neighbour), name);
    if (fits(path, node) && isFree(path, admin)) {
      names.attach(path, node, node.owner, false);
    }
  }

  private static boolean fits(String path, Inode node) {
    try {
      node.walk(path, (at, _) -> Paths.tidy(at));
      return true;
    } catch (Refused _) {
      return false;
    }
  }

  /** Nothing is added to a job's output. */
  private boolean isFree(String path, Identity admin) {
    try {
      names.checkVacant(path, admin);
    } catch (Refused _) {
      return false;
    }
    Inode parent = names.find(Paths.parent(path));
    return parent == null || !Outputs.isKnownByObjects(parent, catalogue.objects);
  }
}

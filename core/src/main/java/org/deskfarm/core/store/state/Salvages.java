package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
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
import org.deskfarm.format.wire.TaggedFolder;

/** Takes into the catalogue files that were put together from their tags. */
public final class Salvages {
  private final Catalogue catalogue;

  Salvages(Catalogue catalogue) {
    this.catalogue = catalogue;
  }

  public static Stream<ObjectRef> objectsOf(TaggedFile file) {
    Manifest manifest = file.getManifest();
    return Stream.concat(
            manifest.getChunksList().stream(), manifest.getUnpacked().getChunksList().stream())
        .map(Chunk::getObject);
  }

  /** About how much of a seat's memory it will take. */
  public static long weigh(Salvage salvage) {
    long bytes = 0;
    for (SalvagedFiles found : salvage.getFoundList()) {
      for (TaggedFolder folder : found.getFoldersList()) {
        bytes += Footprint.ofPut(1, folder.getName().length(), 0);
      }
      for (TaggedFile folded : found.getFilesList()) {
        bytes += Footprint.ofName(folded.getManifest().getColumns().size());
      }
      for (TaggedFile file : SameReadings.unfold(found.getFilesList())) {
        int names =
            file.getName().length()
                + file.getManifest().getReading().getSerializedSize()
                + file.getManifest().getSummary().getSerializedSize();
        bytes += Footprint.ofPut(1, names, objectsOf(file).count());
      }
    }
    return bytes;
  }

  /** Returns a notice, which may be empty. */
  String apply(Salvage salvage, Identity admin) {
    var folders = new RecoveredFolders(catalogue, admin);
    for (SalvagedFiles found : salvage.getFoundList()) {
      if ((found.getResumes() != 0 || found.getNext() != 0) && salvage.getFoundCount() > 1) {
        throw new Refused(INVALID, "a piece of a large put or output must come by itself");
      }
      folders.check(found);
    }
    List<Long> objectless =
        salvage.getFoundList().stream()
            .flatMap(found -> found.getObjectlessList().stream())
            .toList();
    if (!filesOf(salvage).flatMap(Salvages::objectsOf).allMatch(this::isUnnamed)
        || objectless.stream()
            .anyMatch(id -> !ObjectIds.isObjectless(id) || catalogue.leases.isSettled(id))) {
      throw new Refused(
          CHANGED, "some files have been brought back or given up meanwhile; run this again");
    }
    objectless.forEach(catalogue.leases::settle);
    var puts = new LongArrayList();
    var outputs = new LongArrayList();
    filesOf(salvage).forEach(file -> hold(file, file.getOutput() ? outputs : puts));
    for (HeldObjects held : salvage.getCopiesList()) {
      var found = CopiesChanged.newBuilder().setHolder(held.getHolder());
      catalogue.holdings.apply(found.addAllGained(held.getObjectsList()).build());
    }
    catalogue.puts.forgetThoseWith(new LongOpenHashSet(puts));
    catalogue.holdings.protect(puts, ObjectPurpose.PUT);
    catalogue.holdings.protect(outputs, ObjectPurpose.OUTPUT);
    salvage.getFoundList().forEach(folders::name);
    filesOf(salvage)
        .map(file -> file.getManifest().getTable().getHead().getLineage())
        .forEach(catalogue.names.snapshots::spareAgain);
    salvage.getGroupsList().forEach(catalogue.names.groups::bringBack);
    return salvage.getMendTables() ? new TableMending(catalogue).apply() : "";
  }

  private static Stream<TaggedFile> filesOf(Salvage salvage) {
    return salvage.getFoundList().stream().flatMap(found -> found.getFilesList().stream());
  }

  private boolean isUnnamed(ObjectRef object) {
    long id = object.getId();
    return catalogue.leases.isUndecided(id) && !catalogue.holdings.isCommitted(id);
  }

  private void hold(TaggedFile file, LongList held) {
    for (ObjectRef object : objectsOf(file).toList()) {
      if (catalogue.objects.contains(object.getId())) {
        catalogue.holdings.hold(object.getId());
      } else {
        catalogue.holdings.add(object, ObjectPurpose.UNCOMMITTED, List.of());
      }
      held.add(object.getId());
    }
  }
}

package org.deskfarm.client.salvage;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.SameReadings;
import org.deskfarm.core.store.state.TaggedTree;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.SalvagedFiles;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.format.wire.TaggedFolder;

/**
 * Whole files of one put or one output.
 *
 * @param resumed the others are in a staging folder already
 */
record Commit(List<Link> links, boolean incomplete, boolean resumed) {
  /** The files that begin in one object, and the object that follows it in their commit's ring. */
  record Link(long object, List<TaggedFile> files, long next, boolean prepared) {}

  Stream<TaggedFile> files() {
    return links.stream().flatMap(link -> link.files.stream());
  }

  /** If not, it was about to be made when its tags were sealed, and may have failed. */
  boolean isKnownToBeMade() {
    return !links.stream().allMatch(Link::prepared);
  }

  /** A table's last commit is likely to have been made, and its head names the earlier ones. */
  boolean comesEarly() {
    return isKnownToBeMade() || files().anyMatch(file -> file.getManifest().hasTable());
  }

  long createdMillis() {
    return links.getFirst().files.getFirst().getCreatedMillis();
  }

  /** Each has about so many bytes, unless one object's files have more. */
  List<SalvagedFiles> pieces(TaggedTree tree, int bytes) {
    List<SalvagedFiles> pieces = new ArrayList<>();
    for (int link = 0; link < links.size(); ) {
      var piece = SalvagedFiles.newBuilder().setIncomplete(incomplete);
      if (!incomplete && (resumed || link > 0)) {
        piece.setResumes(links.get(link).object);
      }
      var readings = new SameReadings();
      Set<TaggedFolder> folders = new LinkedHashSet<>();
      for (long size = 0; link < links.size() && size < bytes; link++) {
        if (ObjectIds.isObjectless(links.get(link).object)) {
          piece.addObjectless(links.get(link).object);
        }
        for (TaggedFile file : links.get(link).files) {
          TaggedFile folded = readings.fold(file);
          piece.addFiles(folded);
          size += folded.getSerializedSize();
          folders.addAll(tree.above(file));
        }
      }
      if (!incomplete && link < links.size()) {
        piece.setNext(links.get(link).object);
      }
      pieces.add(piece.addAllFolders(folders).build());
    }
    return pieces;
  }
}

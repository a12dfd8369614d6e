package org.deskfarm.client.sync;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import org.deskfarm.client.put.FolderWalk;
import org.deskfarm.client.put.Links;
import org.deskfarm.client.put.SourceFile;

/** A folder of this PC, or a share that it has mounted. */
public record LocalFolder(Path root, Links links) implements SyncSource {
  @Override
  public SourceListing list() throws IOException {
    if (!Files.readAttributes(root, BasicFileAttributes.class).isDirectory()) {
      throw new NotDirectoryException(root.toString());
    }
    var listing = new SourceListing();
    listing.root = root;
    var walk =
        new FolderWalk(
            root,
            links,
            (name, fault) -> {
              if (name.isEmpty()) {
                throw fault;
              }
              listing.faults.put(name, fault);
            });
    listing.files.addAll(walk.files);
    listing.folders.addAll(walk.emptyFolders);
    listing.skippedLinks.addAll(walk.skippedLinks);
    var repeats = new HashSet<>(walk.repeats.stream().map(Path::toFile).toList());
    for (String name : listing.faults.keySet()) {
      // Unlike a Path, a File takes a name that isn't valid in this locale.
      var bad = new File(root.toFile(), name);
      if ((bad.isDirectory() || !bad.exists()) && !repeats.contains(bad)) {
        listing.unseen.add(name);
      }
    }
    return listing;
  }

  @Override
  public List<SourceFile.Rereadable> beingWritten(List<SourceFile.Rereadable> files) {
    var open = new OpenFiles(OpenFiles.PROCESSES);
    return files.stream().filter(file -> open.has(Path.of(file.origin()))).toList();
  }

  @Override
  public String toString() {
    return root.toString();
  }
}

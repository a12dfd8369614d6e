package org.deskfarm.client.sync;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.deskfarm.client.put.FolderWalk;
import org.deskfarm.client.put.Links;
import org.deskfarm.client.put.SourceFile;

/** A folder of this PC, or a share that it has mounted. */
public record LocalFolder(Path root, Links links) implements SyncSource {
  /** Linux lists each process's open files here, as links that are writable if the file is. */
  private static final File PROCESSES = new File("/proc");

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

  /** It sees this user's programs on this PC, or everyone's if the user is root. */
  @Override
  public List<SourceFile.Rereadable> beingWritten(List<SourceFile.Rereadable> files) {
    Set<Object> written = new HashSet<>();
    for (File process : entriesOf(PROCESSES)) {
      for (File descriptor : entriesOf(new File(process, "fd"))) {
        try {
          Path link = descriptor.toPath();
          if (isWritable(link)) {
            written.add(inodeOf(link));
          }
        } catch (IOException _) {
          // It has just been closed.
        }
      }
    }
    return files.stream()
        .filter(file -> written.contains(inodeOf(Path.of(file.origin()))))
        .toList();
  }

  @Override
  public String toString() {
    return root.toString();
  }

  /** Equal for all links to one file. What is gone equals nothing. */
  private static Object inodeOf(Path path) {
    try {
      return Objects.requireNonNullElseGet(
          Files.readAttributes(path, BasicFileAttributes.class).fileKey(), Object::new);
    } catch (IOException _) {
      return new Object();
    }
  }

  private static boolean isWritable(Path link) throws IOException {
    return Files.getPosixFilePermissions(link, LinkOption.NOFOLLOW_LINKS)
        .contains(PosixFilePermission.OWNER_WRITE);
  }

  private static File[] entriesOf(File folder) {
    return Objects.requireNonNullElse(folder.listFiles(), new File[0]);
  }
}

package org.deskfarm.client.get;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.deskfarm.client.Crew;
import org.deskfarm.net.FolderSync;

/** A local file or folder that is written under a hidden name, and gets its own only when whole. */
public final class Draft implements AutoCloseable {
  private final Path target;
  private final Scratch folder;

  /** Creates the target's parents, and refuses a target that exists. */
  public Draft(Path target) throws IOException {
    if (Files.exists(target, NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(target.toString());
    }
    this.target = target;
    Path parent = target.toAbsolutePath().resolveSibling(".");
    this.folder = new Scratch(Files.createDirectories(parent).toRealPath(), ".deskfarm-get-");
  }

  /** Where to write. Nothing is there yet. */
  public Path path() {
    return folder.path().resolve("draft");
  }

  /** Makes a folder at or under {@link #path}, with its parents. */
  void makeFolder(Path inside) throws IOException {
    folder.change(() -> Files.isDirectory(inside) ? inside : Files.createDirectories(inside));
  }

  /**
   * Makes an empty file at, under or beside {@link #path}, with its parents. Whoever writes to it
   * must sync before closing it, since a later descriptor may not be told of a write that failed.
   */
  public Path makeFile(Path inside) throws IOException {
    makeFolder(Objects.requireNonNull(inside.getParent()));
    return folder.change(() -> Files.createFile(inside));
  }

  /** Syncs first, or a power cut could leave the name on a file that has holes. */
  public void publish() throws IOException, InterruptedException {
    try (var crew = new Crew(Crew.MOST_TASKS);
        Stream<Path> written = Files.walk(path())) {
      for (Path entry : written.toList()) {
        crew.start(1, () -> sync(entry));
      }
      crew.finish();
    }
    folder.change(() -> Files.move(path(), target));
    try {
      FolderSync.sync(folder.path().resolveSibling("."));
    } catch (AccessDeniedException _) {
      // A drop box can be written to, but not opened.
    }
  }

  private static void sync(Path entry) throws IOException {
    if (Files.isDirectory(entry)) {
      FolderSync.sync(entry);
    } else {
      try (FileChannel file = FileChannel.open(entry, WRITE)) {
        file.force(false);
      }
    }
  }

  @Override
  public void close() throws IOException {
    folder.close();
  }
}

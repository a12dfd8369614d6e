package org.deskfarm.client.get;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.client.Scratch;

/** A local file or folder that is written under a hidden name, and gets its own only when whole. */
final class Draft implements AutoCloseable {
  private final Path target;
  private final Scratch folder;

  /** Creates the target's parents, and refuses a target that exists. */
  Draft(Path target) throws IOException {
    if (Files.exists(target, NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(target.toString());
    }
    this.target = target;
    Path parent = target.toAbsolutePath().resolveSibling(".");
    this.folder = new Scratch(Files.createDirectories(parent).toRealPath(), ".deskfarm-get-");
  }

  /** Where to write. Nothing is there yet. */
  Path path() {
    return folder.path().resolve("draft");
  }

  void publish() throws IOException {
    folder.moveOut(path(), target);
  }

  @Override
  public void close() throws IOException {
    folder.close();
  }
}

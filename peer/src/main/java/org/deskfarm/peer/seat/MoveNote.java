package org.deskfarm.peer.seat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.format.wire.FileIdentity;
import org.deskfarm.net.FolderSync;

/**
 * A person's word that a log was moved and not restored, which nothing on its PC can show. It is an
 * empty file, which any account may have made. Its name is that of one file at one length, so it
 * says nothing of a backup that carries it along.
 */
final class MoveNote {
  private final Path path;

  MoveNote(Path log, LogFile.Found found) throws IOException {
    FileIdentity file = FileIdentities.of(log);
    path =
        log.resolveSibling(
            "moved-1-%x-%x-%x-%x"
                .formatted(
                    file.getInode(), file.getCreatedNanos(), found.generation(), found.end()));
  }

  void write() throws IOException {
    if (!exists()) {
      Files.createFile(path);
    }
    FolderSync.sync(path.resolveSibling("."));
  }

  boolean exists() {
    return Files.exists(path);
  }

  void delete() throws IOException {
    Files.deleteIfExists(path);
  }
}

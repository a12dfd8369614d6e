package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.net.Credentials;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says whose objects a peer's folder holds. Another cluster would take them for garbage, or for its
 * own. The mark is an empty file's name, so it needs no room and has no content to rot.
 */
public final class ClusterMark {
  private static final Logger log = LoggerFactory.getLogger(ClusterMark.class);
  private static final String PREFIX = "cluster-";

  private ClusterMark() {}

  /** Fails if the folder has served another cluster than that of these credentials. */
  public static void require(Path peerFolder, Credentials credentials) throws IOException {
    Path own = fileOf(peerFolder, credentials);
    Path store = peerFolder.resolve(Peer.STORE);
    if (!Files.isDirectory(store)) {
      return;
    }
    try (DirectoryStream<Path> marks = Files.newDirectoryStream(store, PREFIX + "*")) {
      for (Path mark : marks) {
        if (!mark.equals(own)) {
          throw new IOException(
              peerFolder
                  + " holds another cluster's data; give the peer another folder, or delete this"
                  + " one if that cluster can do without it");
        }
      }
    }
  }

  /** A disk that takes no writes can still serve, so a failure only waits for the next start. */
  static void leave(Path peerFolder, Credentials credentials) {
    Path mark = fileOf(peerFolder, credentials);
    try {
      if (Files.notExists(mark)) {
        Files.createFile(mark);
      }
    } catch (IOException e) {
      log.warn("Could not write {}: {}", mark, e.toString());
    }
  }

  private static Path fileOf(Path peerFolder, Credentials credentials) {
    return peerFolder.resolve(Peer.STORE).resolve(PREFIX + credentials.cluster());
  }
}

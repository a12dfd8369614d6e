package org.deskfarm.cli.office;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.deskfarm.cli.windows.FolderRights;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.PrivateFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where this PC's peer keeps its settings, key and data. */
final class PeerFolder {
  @Option(
      names = "--folder",
      paramLabel = "DIR",
      description = "The peer's folder. Default: /var/lib/deskfarm, or deskfarm in ProgramData.")
  private @Nullable Path folder;

  Path path() {
    String programData = System.getenv("ProgramData");
    return folder != null
        ? folder
        : Path.of(programData != null ? programData : "/var/lib", "deskfarm");
  }

  /** Has the key from before the leader is asked until its certificate is kept. */
  Path joiningKey() {
    return path().resolve("joining-key.pem");
  }

  boolean isEnrolled() {
    return Files.exists(path().resolve(Credentials.FILE));
  }

  /** Makes the folder, unless it is a peer's already or has other things in it. */
  void claim() throws IOException {
    if (isEnrolled()) {
      throw new IOException(path() + " already holds a peer; `peer run` starts it");
    }
    // With its settings but no key, it is a former peer's, whose copies may be wanted again.
    if (Files.isDirectory(path()) && !Files.exists(path().resolve(PeerConfig.FILE))) {
      try (Stream<Path> entries = Files.list(path())) {
        if (entries.anyMatch(
            entry -> !entry.endsWith("lost+found") && !entry.equals(joiningKey()))) {
          throw new IOException(path() + " is not empty; give the peer a folder of its own");
        }
      }
    }
    PrivateFiles.makeFolder(path());
    if (Platform.WINDOWS) {
      FolderRights.restrict(path());
    }
  }
}

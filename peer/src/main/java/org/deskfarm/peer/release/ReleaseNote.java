package org.deskfarm.peer.release;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.core.env.Releases;
import org.deskfarm.net.PrivateFiles;

/** The office's release, as a peer last knew it. Whichever release is started hands over to it. */
public final class ReleaseNote {
  private static final String FILE = "release";

  private ReleaseNote() {}

  public static void write(Path folder, String version) throws IOException {
    if (!read(folder).equals(version)) {
      PrivateFiles.write(folder.resolve(FILE), version + "\n");
    }
  }

  /** The release that is to run this peer: the noted one if it is installed, or else this one. */
  public static String choose(Path folder, Installation installation) throws IOException {
    String noted = read(folder);
    return installation.has(noted) ? noted : Releases.own().getVersion();
  }

  private static String read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Files.exists(file) ? Files.readString(file, ISO_8859_1).strip() : "";
  }
}

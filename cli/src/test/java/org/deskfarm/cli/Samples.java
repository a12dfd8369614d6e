package org.deskfarm.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.format.Digests;

/** Local files for tests. */
final class Samples {
  private Samples() {}

  /** Bytes that don't compress, seeded by their number. */
  static Path random(Path file, int size) throws IOException {
    byte[] bytes = new byte[size];
    new SplittableRandom(size).nextBytes(bytes);
    Files.createDirectories(file.getParent());
    return Files.write(file, bytes);
  }

  static Path text(Path file, String text) throws IOException {
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  /** Writes {@code wait.sh}, which copies its input once the gate exists. */
  static void waitingScript(Path folder, Path gate) throws IOException {
    text(folder.resolve("wait.sh"), "until [ -e '" + gate + "' ]; do sleep 0.1; done; cat\n");
  }

  /** Each name at or under a path, with a digest of its content. */
  static Map<String, String> contents(Path root) throws IOException {
    Map<String, String> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        contents.put(
            root.relativize(path).toString(),
            Files.isDirectory(path)
                ? "folder"
                : HexFormat.of().formatHex(Digests.sha256().digest(Files.readAllBytes(path))));
      }
    }
    return contents;
  }
}

package org.deskfarm.cli.lab;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Crew;
import org.deskfarm.client.Progress;
import org.deskfarm.examples.Claims;

/** Writes generated claims to a local folder, on every core. */
final class ClaimFiles {
  private ClaimFiles() {}

  /** Refuses a folder with anything in it: two data sets together would repeat transactions. */
  static void write(Path folder, long size, long seed, Progress progress)
      throws IOException, InterruptedException {
    try (Stream<Path> contents = Files.list(Files.createDirectories(folder))) {
      if (contents.findAny().isPresent()) {
        throw new IOException(folder + " already exists, and is not empty");
      }
    }
    if (size > Files.getFileStore(folder).getUsableSpace()) {
      throw new IOException("the disk of " + folder + " has no room for " + Units.bytes(size));
    }
    int files = Claims.files(size);
    var written = new AtomicInteger();
    try (var crew = new Crew(Runtime.getRuntime().availableProcessors())) {
      for (int i = 0; i < files; i++) {
        int file = i;
        crew.start(
            1,
            () -> {
              Path path = folder.resolve(String.format(Locale.ROOT, "claims-%05d.csv", file));
              try (OutputStream out = Files.newOutputStream(path)) {
                Claims.write(seed, size, file, files, out);
              }
              progress.update(size / files * written.incrementAndGet(), size);
            });
      }
      crew.finish();
    }
  }
}

package org.deskfarm.lab.crowd;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.deskfarm.net.EventLoop;

/** The figures in a stretch of a host's log, which runs from its making to the log's end. */
final class HostLog {
  static final String OPTIONS =
      " -Xlog:gc -Dorg.slf4j.simpleLogger.log." + EventLoop.class.getName() + "=debug";

  private static final Pattern ACTION = Pattern.compile("An action took (\\d+) ms");
  private static final Pattern PAUSE = Pattern.compile("Pause .* (\\d+)[.,]\\d+ms");
  private static final Pattern HEAP = Pattern.compile("Pause .*M->(\\d+)M");

  private final Path file;
  private final long start;

  HostLog(Path file) {
    this.file = file;
    start = file.toFile().length();
  }

  /** By the wall clock, so with any collection that fell in it. 0 if none was slow. */
  long longestActionMillis() throws IOException {
    return most(ACTION);
  }

  long longestCollectionMillis() throws IOException {
    return most(PAUSE);
  }

  /** After any collection, so with the old generation's garbage. */
  long heapMebibytes() throws IOException {
    return most(HEAP);
  }

  private long most(Pattern figure) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(start);
      return figure
          .matcher(new String(in.readAllBytes(), StandardCharsets.UTF_8))
          .results()
          .mapToLong(found -> Long.parseLong(found.group(1)))
          .max()
          .orElse(0);
    }
  }
}

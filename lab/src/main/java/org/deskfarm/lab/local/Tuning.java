package org.deskfarm.lab.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.net.Settings;
import org.jspecify.annotations.Nullable;

/**
 * The optional file in which a benchmark or a test gives peers their own cores, addresses and
 * limits. A line {@code 3.key} is for peer 3; a plain {@code key} is for all the others.
 */
record Tuning(@Nullable Settings settings) {
  static final String LOOPBACK = "127.0.0.1";

  static Tuning read(Path file) throws IOException {
    return new Tuning(Files.exists(file) ? Settings.read(file) : null);
  }

  String host(int peer) throws IOException {
    return string(peer, "host", LOOPBACK);
  }

  /** A list of words, separated by spaces. */
  List<String> words(int peer, String key) throws IOException {
    String line = string(peer, key, "");
    return line.isEmpty() ? List.of() : List.of(line.split("\\s+"));
  }

  long number(int peer, String key, long otherwise) throws IOException {
    String line = lineFor(peer, key);
    return settings != null && settings.has(line)
        ? settings.number(line, 0, Long.MAX_VALUE)
        : otherwise;
  }

  private String string(int peer, String key, String otherwise) throws IOException {
    String line = lineFor(peer, key);
    return settings != null && settings.has(line) ? settings.string(line) : otherwise;
  }

  private String lineFor(int peer, String key) {
    return settings != null && settings.has(peer + "." + key) ? peer + "." + key : key;
  }
}

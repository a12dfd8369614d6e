package org.deskfarm.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps peers' logs beside a test's report, since a rare failure may not come again. */
final class PeerLogs {
  private static final Path REPORTS = Path.of(System.getProperty("deskfarm.reports", "target"));

  private PeerLogs() {}

  static void keep(String peer, Path log) {
    try {
      if (Files.isReadable(log)) {
        Files.write(REPORTS.resolve(peer + ".log"), Files.readAllBytes(log), CREATE, APPEND);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

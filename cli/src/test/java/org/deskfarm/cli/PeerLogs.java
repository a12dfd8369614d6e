package org.deskfarm.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.net.EventLoop;

/** Keeps peers' logs beside a test's report, since a rare failure may not come again. */
final class PeerLogs {
  private static final Path REPORTS = Path.of(System.getProperty("deskfarm.reports", "target"));

  private PeerLogs() {}

  /** Fails the test if the peer outlived a fault, which may show nowhere else. */
  static void keep(String peer, Path log) {
    try {
      if (Files.isReadable(log)) {
        byte[] written = Files.readAllBytes(log);
        Files.write(REPORTS.resolve(peer + ".log"), written, CREATE, APPEND);
        assertThat(new String(written, StandardCharsets.UTF_8))
            .as("the log of peer " + peer)
            .doesNotContain(EventLoop.SURVIVED);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

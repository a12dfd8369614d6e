package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** A PostgreSQL server on loopback, which Debian's pg_virtualenv makes and removes. */
final class RealPostgres implements AutoCloseable {
  private static final Path PROGRAM = Path.of("/usr/bin/pg_virtualenv");

  final String address;
  private final Process process;

  RealPostgres() throws IOException {
    assumeTrue(Files.exists(PROGRAM), "Skipped for want of PostgreSQL: see CONTRIBUTING.md");
    String untilClosed =
        "echo \"postgresql://$PGUSER:$PGPASSWORD@127.0.0.1:$PGPORT/postgres\"; cat";
    var builder =
        new ProcessBuilder(PROGRAM.toString(), "-t", "-o", "timezone=UTC", "sh", "-c", untilClosed);
    // Under root the server runs as another user, who must be able to reach its folder.
    builder.environment().put("TMPDIR", "/tmp");
    builder.environment().put("LC_ALL", "C.UTF-8");
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      builder.environment().put("PGPORT", Integer.toString(free.getLocalPort()));
    }
    process = builder.redirectError(Redirect.INHERIT).start();
    BufferedReader printed = process.inputReader();
    Optional<String> found =
        printed.lines().filter(line -> line.startsWith("postgresql:")).findFirst();
    assertThat(found).as("PostgreSQL's address").isPresent();
    address = found.orElseThrow();
  }

  static Optional<Path> odbcDriver() throws IOException {
    try (Stream<Path> folders = Files.list(Path.of("/usr/lib"))) {
      return folders.map(each -> each.resolve("odbc/psqlodbcw.so")).filter(Files::exists).findAny();
    }
  }

  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
    var _ = process.onExit().join();
  }
}

package org.deskfarm.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;

/** The programs that tools/install-test-servers fetches. */
final class TestServers {
  private TestServers() {}

  /** Skips the test if it is not installed. */
  static Path program(String name) {
    Path program = Deskfarm.LAUNCHER.resolveSibling("target/test-servers/bin/" + name);
    assumeTrue(Files.isExecutable(program), "tools/install-test-servers has not installed " + name);
    return program;
  }
}

package org.deskfarm.engine.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ProcessTreeTest {
  /** Becomes a shell that adopts orphans, as a worker does. */
  private static final String ADOPTER =
      "import ctypes, os, sys; ctypes.CDLL(None).prctl(36, 1, 0, 0, 0); os.execlp('sh', 'sh', '-c',"
          + " sys.argv[1])";

  private Process shell;

  @BeforeEach
  void startAShellWhoseChildEchoes() throws IOException {
    shell = new ProcessBuilder("sh", "-c", "cat; echo the child has ended").start();
    assertThat(echo("begun")).isEqualTo("begun");
  }

  @AfterEach
  void stop() throws IOException {
    shell.getOutputStream().close();
  }

  @Test
  void aProcessIsKilledWithItsChildren() throws Exception {
    ProcessHandle child = shell.children().findAny().orElseThrow();

    ProcessTree.kill(shell.toHandle());

    assertThat(shell.waitFor()).isEqualTo(128 + 9);
    // Unlike isAlive, this doesn't wait for whoever adopts the child to reap it.
    while (child.info().command().isPresent()) {
      Thread.sleep(20);
    }
  }

  @Test
  void theChildrenOfAProcessThatTookAnEndedOnesIdAreLeftAlone() throws Exception {
    ProcessTree.kill(ended(shell.pid()));

    assertThat(echo("still here")).isEqualTo("still here");
  }

  @Test
  void noChildEscapesByBeingStartedMeanwhile() throws Exception {
    for (int round = 0; round < 20; round++) {
      String script =
          "for n in 1 2 3 4; do (for m in $(seq 100); do sleep 30 & [ $m = 5 ] && echo; done; wait)"
              + " & done; wait";
      try (var family = new ProcessFamily(new ProcessBuilder("python3", "-c", ADOPTER, script))) {
        assertThat(family.output().read()).isNotNegative();

        ProcessTree.kill(family.head().toHandle());

        try {
          assertTimeoutPreemptively(Duration.ofSeconds(20), family.output()::readAllBytes);
        } finally {
          family.kill();
        }
      }
    }
  }

  private String echo(String line) throws IOException {
    shell.outputWriter().append(line).append('\n').flush();
    return shell.inputReader().readLine();
  }

  /** The JDK's handles tell a process from a later one of the same id by when each began. */
  private static ProcessHandle ended(long id) {
    return (ProcessHandle)
        Proxy.newProxyInstance(
            ProcessTreeTest.class.getClassLoader(),
            new Class<?>[] {ProcessHandle.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "pid" -> id;
                  case "isAlive", "destroyForcibly" -> false;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}

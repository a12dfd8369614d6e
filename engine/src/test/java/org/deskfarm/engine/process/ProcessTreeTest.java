package org.deskfarm.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ProcessTreeTest {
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

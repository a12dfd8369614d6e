package org.deskfarm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class LauncherIT {
  private static final Path LAUNCHER = Path.of(System.getProperty("deskfarm.launcher"));

  private record Result(int status, String out, String err) {}

  @TempDir private Path folder;

  /** Through a shell, so that arguments don't depend on this JVM's own locale. */
  private Result run(Map<String, String> environment, String script) throws Exception {
    Path err = folder.resolve("err");
    var builder =
        new ProcessBuilder("bash", "-c", script, LAUNCHER.toString())
            .directory(folder.toFile())
            .redirectError(err.toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.waitFor(), out, Files.readString(err));
  }

  @Test
  void itRunsThroughALinkFromAnyFolderWhateverJavaHomeSays() throws Exception {
    Files.createSymbolicLink(folder.resolve("link"), LAUNCHER);
    Result first = run(Map.of("JAVA_HOME", folder.toString()), "./link --help");
    assertThat(first.status()).as(first.err()).isZero();
    assertThat(first.out()).startsWith("Usage: deskfarm");
    assertThat(run(Map.of("JAVA_HOME", folder.toString()), "./link --help"))
        .isEqualTo(new Result(0, first.out(), ""));
  }

  @Test
  void argumentsSurviveAnAsciiLocaleAndTheStatusComesBack() throws Exception {
    Result result = run(Map.of("LC_ALL", "C"), "\"$0\" $'caf\\303\\251 noir'");
    assertThat(result.status()).isEqualTo(2);
    assertThat(result.err()).contains("café noir");
  }

  @Test
  void peersLeadTheirOwnGroupsAndHoldNoPipeOfTheCallers() throws Exception {
    try {
      Result up = run(Map.of(), "\"$0\" local up c --peers 3 2>&1 | cat");
      String pid = Files.readString(folder.resolve("c/pids/2")).strip();
      assertThat(run(Map.of(), "ps -o pgid= -p " + pid).out().strip()).as(up.out()).isEqualTo(pid);
    } finally {
      assertThat(run(Map.of(), "\"$0\" local down c").status()).isZero();
    }
  }
}

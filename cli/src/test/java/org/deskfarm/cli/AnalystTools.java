package org.deskfarm.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** pandas, pyarrow, DuckDB, R and rclone, where {@code tools/install-analyst-tools} put them. */
final class AnalystTools {
  private static final Path ROOT = Deskfarm.LAUNCHER.resolveSibling("");
  private static final Path PROGRAMS = ROOT.resolve("target/analyst-tools/bin");

  private AnalystTools() {}

  static void assumeInstalled() {
    boolean installed = Files.isDirectory(PROGRAMS);
    String why = "Skipped for want of pandas, R and rclone: run tools/install-analyst-tools";
    if (!installed) {
      System.err.println(why);
    }
    assumeTrue(installed, why);
  }

  static boolean has(String program) {
    return Files.exists(PROGRAMS.resolve(program));
  }

  /**
   * Builds the wheel and installs it in the folder. Gives the variables with which Python finds it.
   */
  static Map<String, String> installWheel(Path folder) throws IOException, InterruptedException {
    bash(
        folder,
        Map.of("BUILD", ROOT.resolve("packaging/assemble-wheel").toString()),
        "\"$BUILD\" 0 wheel && pip install -q --no-index --no-deps --target site wheel/*.whl");
    return Map.of(
        "PYTHONPATH",
        folder.resolve("site") + ":" + ROOT.resolve("python/tests"),
        "PYTHONDONTWRITEBYTECODE",
        "1");
  }

  /** Runs a shell script that must succeed, with these tools and deskfarm on its path. */
  static Deskfarm.Result bash(Path folder, Map<String, String> variables, String script)
      throws IOException, InterruptedException {
    Map<String, String> all = new HashMap<>(variables);
    all.put("PATH", PROGRAMS + ":" + ROOT + ":" + System.getenv("PATH"));
    all.put("SCRIPTS", ROOT.resolve("cli/src/test/resources/analysts").toString());
    // No client may look for credentials or settings anywhere else.
    all.put("AWS_EC2_METADATA_DISABLED", "true");
    all.put("AWS_CONFIG_FILE", "/dev/null");
    all.put("AWS_SHARED_CREDENTIALS_FILE", "/dev/null");
    all.put("NO_PROXY", "127.0.0.1");
    all.put("no_proxy", "127.0.0.1");
    return new Deskfarm(Path.of("bash"), folder, all, "-euo", "pipefail", "-c", script)
        .await()
        .expect(0);
  }
}

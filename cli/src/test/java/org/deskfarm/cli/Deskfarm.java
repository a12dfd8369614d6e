package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.deskfarm.testing.LeftoverProcesses;

/** One run of {@code ./deskfarm}, as a user's script would start it. */
final class Deskfarm {
  static final Path LAUNCHER =
      Path.of(System.getProperty("deskfarm.launcher", "../deskfarm")).toAbsolutePath().normalize();

  private static final long LIMIT_SECONDS = 180;

  final Process process;
  final Path err;
  private final List<String> command = new ArrayList<>();
  private final Path out;

  /** How a run ended. */
  record Result(List<String> command, int status, Path outFile, String err) {
    Result expect(int expected) {
      assertThat(status)
          .as("the exit status of %s, which said:%n%s", command, err)
          .isEqualTo(expected);
      assertThat(err)
          .as("a stack trace of the command itself")
          .doesNotContain("at org.deskfarm.cli.Main");
      return this;
    }

    String out() throws IOException {
      return Files.readString(outFile);
    }

    JsonElement json() throws IOException {
      return JsonParser.parseString(out());
    }

    long number(String field) throws IOException {
      return json().getAsJsonObject().get(field).getAsLong();
    }
  }

  /** Starts it in a working folder, where its output is also kept. */
  Deskfarm(Path folder, Map<String, String> environment, Object... arguments) throws IOException {
    this(LAUNCHER, folder, environment, arguments);
  }

  Deskfarm(Path launcher, Path folder, Map<String, String> environment, Object... arguments)
      throws IOException {
    command.add(launcher.toString());
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    Path logs = Files.createDirectories(folder.resolve("commands"));
    out = Files.createTempFile(logs, "", ".out");
    err = Files.createTempFile(logs, "", ".err");
    var builder = LeftoverProcesses.mark(new ProcessBuilder(command).directory(folder.toFile()));
    // Or a test's peer would keep this very machine awake.
    builder.environment().put("DBUS_SYSTEM_BUS_ADDRESS", "unix:path=" + logs.resolve("no-bus"));
    builder.environment().putAll(environment);
    process = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
  }

  /** Standard output so far. */
  String out() throws IOException {
    return Files.readString(out);
  }

  /** Standard error so far. */
  String err() throws IOException {
    return Files.readString(err);
  }

  Result await() throws IOException, InterruptedException {
    process.getOutputStream().close();
    if (!process.waitFor(LIMIT_SECONDS, TimeUnit.SECONDS)) {
      process.destroyForcibly();
      throw new AssertionError(command + " did not end; it said:\n" + err());
    }
    return new Result(command, process.exitValue(), out, err());
  }
}

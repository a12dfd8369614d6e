package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** How a short command ended, and the start of what it printed. */
public record CommandResult(int status, String output) {
  /** What is left of the owner's two seconds after one pause between looks, and the clearing up. */
  public static final long LIMIT_MILLIS = 1_000;

  private static final int OUTPUT_BYTES = 200;

  public static CommandResult run(List<String> words) throws IOException, InterruptedException {
    return run(new ProcessBuilder(words).redirectErrorStream(true), LIMIT_MILLIS);
  }

  public static CommandResult run(ProcessBuilder command, long limitMillis)
      throws IOException, InterruptedException {
    return run(Launcher.PLAIN, command, limitMillis);
  }

  public static CommandResult run(Launcher launcher, ProcessBuilder command, long limitMillis)
      throws IOException, InterruptedException {
    Process process = launcher.start(command);
    try (InputStream output = process.getInputStream()) {
      process.getOutputStream().close();
      if (!process.waitFor(limitMillis, MILLISECONDS)) {
        ProcessTree.kill(process.toHandle());
        throw new IOException(
            command.command().getFirst() + " gave no answer in " + limitMillis + " ms");
      }
      // Reading to the end would wait for any child that it left with the pipe open.
      byte[] start = output.readNBytes(Math.min(output.available(), OUTPUT_BYTES));
      return new CommandResult(process.exitValue(), new String(start, UTF_8).strip());
    }
  }
}

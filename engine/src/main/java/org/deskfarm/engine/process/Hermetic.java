package org.deskfarm.engine.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Runs a job's code with only its own files and the PC's {@link Software}, to see whether it needs
 * more. Code may take a denial for an empty file, so what it emits there must never be output.
 */
public final class Hermetic {
  private Hermetic() {}

  /** Binds this thread, and all that it starts, for good. */
  public static void enter(List<Path> own) throws IOException {
    enter(own, System.getenv(), "");
  }

  /** Binds only the script, by starting it from a thread that then ends. */
  public static ProcessFamily start(ProcessBuilder script, List<Path> own) throws IOException {
    try {
      return CompletableFuture.supplyAsync(
              () -> {
                try {
                  enter(own, script.environment(), script.command().getFirst());
                  return new ProcessFamily(script);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              },
              Thread.ofPlatform().name("hermetic")::start)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof UncheckedIOException failure
          ? failure.getCause()
          : new IOException(e.getCause());
    }
  }

  private static void enter(List<Path> own, Map<String, String> environment, String program)
      throws IOException {
    Platform.CURRENT.makeThreadHermetic(
        Stream.concat(own.stream(), Software.places(environment, program).stream())
            .distinct()
            .toList());
  }
}

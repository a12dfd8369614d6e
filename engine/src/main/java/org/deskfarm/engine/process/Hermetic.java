package org.deskfarm.engine.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs a job's code with only its own files and the PC's {@link Software}, to see whether it needs
 * more. Code may take a denial for an empty file, so what it emits there must never be output.
 *
 * <p>An instance starts one script, from a thread of its own so that no other is bound.
 */
public final class Hermetic implements ScriptStarter {
  private final List<Path> own;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("hermetic").factory());

  private Platform.Denials denials = Optional::empty;

  /** The first of its own folders is for scratch files. */
  public Hermetic(List<Path> own) {
    this.own = own;
  }

  /** Binds this thread, and all that it starts, for good. The first folder is for scratch files. */
  public static Platform.Denials enter(List<Path> own) throws IOException {
    return enter(own, System.getenv(), "");
  }

  @Override
  public Platform.Denials denials() {
    return denials;
  }

  /** The name leads through a thread, and the script may look only into the one that is bound. */
  @Override
  public Alias shortName(Path folder) throws IOException {
    return call(() -> Platform.CURRENT.shortName(folder));
  }

  @Override
  public ProcessFamily start(ProcessBuilder script, Path folder) throws IOException {
    return call(
        () -> {
          try {
            denials = enter(own, script.environment(), script.command().getFirst());
            return new ProcessFamily(script, folder);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Override
  public void close() {
    thread.close();
  }

  private <T> T call(Supplier<T> step) throws IOException {
    try {
      return CompletableFuture.supplyAsync(step, thread).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof UncheckedIOException failure
          ? failure.getCause()
          : new IOException(e.getCause());
    }
  }

  private static Platform.Denials enter(
      List<Path> own, Map<String, String> environment, String program) throws IOException {
    return Platform.CURRENT.makeThreadHermetic(
        Stream.concat(own.stream(), Software.places(environment, program).stream())
            .distinct()
            .toList(),
        own.getFirst());
  }
}

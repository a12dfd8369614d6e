package org.deskfarm.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirDeletionStrategy;

/**
 * Waits for what a test started in a {@code @TempDir} before that is deleted. A process that
 * doesn't end by itself is killed, and fails the test. {@code junit-platform.properties} applies it
 * to every test.
 */
public final class LeftoverProcesses implements TempDirDeletionStrategy {
  private static final String MARK = "STARTED_BY_TEST_IN";
  private static final Duration GRACE = Duration.ofSeconds(20);
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration PAUSE = Duration.ofMillis(20);

  /** Until then there are no orphans to look for, which takes a read of every process. */
  private static volatile boolean anyMarked;

  /** Lets the process, and all that it starts, be found even once their parents have gone. */
  public static ProcessBuilder mark(ProcessBuilder builder) {
    anyMarked = true;
    builder.environment().put(MARK, builder.directory().getAbsolutePath() + "/");
    return builder;
  }

  @Override
  public DeletionResult delete(
      Path folder, AnnotatedElementContext element, ExtensionContext context) throws IOException {
    long graceEnds = System.nanoTime() + GRACE.toNanos();
    while (!startedIn(folder).isEmpty() && System.nanoTime() - graceEnds < 0) {
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    List<String> outliving =
        startedIn(folder).stream()
            .flatMap(process -> process.info().commandLine().stream())
            .toList();
    DeletionResult result = killAndDelete(folder, element, context);
    if (!outliving.isEmpty()) {
      throw new IOException("these outlived the test: " + outliving);
    }
    return result;
  }

  private static DeletionResult killAndDelete(
      Path folder, AnnotatedElementContext element, ExtensionContext context) throws IOException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      List<ProcessHandle> left = startedIn(folder);
      left.forEach(ProcessHandle::destroyForcibly);
      boolean late = System.nanoTime() - deadline > 0;
      if (left.isEmpty()) {
        // A killed process's last thread may yet finish a write.
        DeletionResult result = Standard.INSTANCE.delete(folder, element, context);
        if (result.isSuccessful() || late) {
          return result;
        }
      } else if (late) {
        throw new IOException("the processes " + left + " in " + folder + " won't end");
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  static List<ProcessHandle> startedIn(Path folder) {
    Stream<ProcessHandle> marked =
        anyMarked
            ? ProcessHandle.allProcesses().filter(process -> isMarked(process, folder))
            : Stream.empty();
    return Stream.concat(
            marked,
            ProcessHandle.current()
                .descendants()
                .filter(process -> workingFolder(process).startsWith(folder)))
        .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
        .distinct()
        .toList();
  }

  private static boolean isMarked(ProcessHandle process, Path folder) {
    try {
      return new String(Files.readAllBytes(about(process, "environ")), UTF_8)
          .contains(MARK + "=" + folder + "/");
    } catch (IOException endedOrAnothers) {
      return false;
    }
  }

  private static Path workingFolder(ProcessHandle process) {
    try {
      return Files.readSymbolicLink(about(process, "cwd"));
    } catch (IOException ended) {
      return Path.of("");
    }
  }

  private static Path about(ProcessHandle process, String file) {
    return Path.of("/proc", Long.toString(process.pid()), file);
  }
}

package org.deskfarm.engine.worker;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.deskfarm.engine.process.Platform;

/** How a worker's JVM is started. journal/worker-processes.md has the measurements. */
final class WorkerCommand {
  /** Set by the launcher to an ahead-of-time cache that was made with the same class path. */
  private static final String AOT_CACHE_PROPERTY = "deskfarm.aot";

  /** Tasks hardly allocate, and a small nursery stays in the processor's cache. */
  static final long NURSERY_BYTES = 32 << 20;

  private WorkerCommand() {}

  /** The same for any task, so that a worker can be started before its task is known. */
  static List<String> of(long heapBytes) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xmx" + (heapBytes + NURSERY_BYTES) / 1024 + "k",
            "-Xms" + Math.min(heapBytes + NURSERY_BYTES, 256 << 20) / 1024 + "k",
            "-Xmn" + NURSERY_BYTES,
            "-XX:+UseSerialGC",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-UsePerfData",
            "-XX:-CreateCoredumpOnCrash",
            "-XX:-OmitStackTraceInFastThrow",
            "-Xlog:disable",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            // A job must give the same answer on every PC, however its owner set it up.
            "-Duser.language=en",
            "-Duser.country=US",
            "-Duser.timezone=UTC",
            "-Djava.awt.headless=true"));
    command.addAll(Platform.CURRENT.jvmFlags());
    String cache = System.getProperty(AOT_CACHE_PROPERTY);
    if (cache != null) {
      command.add("-XX:AOTCache=" + cache);
    }
    command.addAll(List.of("-cp", absoluteClassPath(), WorkerMain.class.getName()));
    return Platform.CURRENT.atLowPriority(command);
  }

  private static String absoluteClassPath() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(Collectors.joining(File.pathSeparator));
  }
}

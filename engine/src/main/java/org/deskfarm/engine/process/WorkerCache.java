package org.deskfarm.engine.process;

import java.nio.file.Path;
import java.util.List;

/**
 * The start-up cache of workers and of the small JVMs that serve them. A JVM loads every class in
 * its cache, so this one has none of a peer's or a command's. See journal/start-up.md.
 */
public final class WorkerCache {
  public static final String FILE = "worker.aot";

  /** Set by the launcher to the commands' cache, beside which this one lies. */
  private static final String PROPERTY = "deskfarm.aot";

  private WorkerCache() {}

  /** For a child JVM with this one's class path. */
  public static List<String> options() {
    return files().isEmpty()
        ? List.of()
        : List.of(
            "-XX:AOTCache=" + files().getFirst(),
            // Mapped where it was made, the cache needs no patching, and all JVMs share its pages.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:ArchiveRelocationMode=0",
            // The rehearsal's profiles would have it compile what no real job runs.
            "-XX:-AOTReplayTraining",
            "-D" + PROPERTY + "=" + files().getFirst());
  }

  /** Empty if this JVM was told of no cache. */
  static List<Path> files() {
    String neighbour = System.getProperty(PROPERTY);
    return neighbour == null ? List.of() : List.of(Path.of(neighbour).resolveSibling(FILE));
  }
}

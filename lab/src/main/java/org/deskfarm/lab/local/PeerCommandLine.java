package org.deskfarm.lab.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.process.ClassPath;

/** How a local peer's JVM is started: from this process's own jars, and small when idle. */
final class PeerCommandLine {
  private static final String AOT_CACHE_PROPERTY = "deskfarm.aot";

  private PeerCommandLine() {}

  static List<String> of(ClusterFolders layout, Tuning tuning, int peer, int slots)
      throws IOException {
    List<String> command = new ArrayList<>(tuning.words(peer, "prefix"));
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseCompactObjectHeaders",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseSerialGC",
            "-Xms24m",
            "-Xmx" + System.getenv().getOrDefault("DESKFARM_PEER_MEMORY", "2g"),
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-UsePerfData",
            "-XX:TrimNativeHeapInterval=10000",
            // As for an installed peer: see tools/compiler.sh.
            "-XX:TieredStopAtLevel=1",
            // The JVM sizes its thread pools for the whole machine, which many peers share here.
            "-XX:ActiveProcessorCount=" + Math.max(2, slots)));
    String cache = System.getProperty(AOT_CACHE_PROPERTY);
    if (cache != null) {
      // Mapped where it was made, the cache needs no patching, so processes share its pages.
      command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0"));
      command.addAll(List.of("-XX:AOTCache=" + cache, "-D" + AOT_CACHE_PROPERTY + "=" + cache));
    }
    command.addAll(tuning.words(peer, "java_options"));
    command.addAll(
        List.of(
            "-cp",
            ClassPath.absolute(),
            CuttablePeer.class.getName(),
            layout.disk(peer).toString()));
    return command;
  }
}

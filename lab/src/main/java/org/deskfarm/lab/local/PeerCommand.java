package org.deskfarm.lab.local;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** How a local peer's JVM is started: from this process's own jars, and small when idle. */
final class PeerCommand {
  private static final String AOT_CACHE_PROPERTY = "deskfarm.aot";

  private PeerCommand() {}

  static List<String> of(Layout layout, Tuning tuning, int peer, int slots) throws IOException {
    List<String> command = new ArrayList<>(tuning.words(peer, "prefix"));
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseCompactObjectHeaders",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseSerialGC",
            "-Xms24m",
            "-Xmx2g",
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
        List.of("-cp", classPath(), CuttablePeer.class.getName(), layout.disk(peer).toString()));
    return command;
  }

  private static String classPath() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(Collectors.joining(File.pathSeparator));
  }
}

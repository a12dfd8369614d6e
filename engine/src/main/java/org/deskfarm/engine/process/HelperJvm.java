package org.deskfarm.engine.process;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import org.deskfarm.sql.run.DuckDbFiles;

/** A child JVM that does one small thing, and is tuned to start quickly. */
final class HelperJvm {
  private HelperJvm() {}

  static List<String> command(Class<?> main) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:CompileThresholdScaling=10",
                "-XX:+UseCompactObjectHeaders",
                "-XX:-UsePerfData",
                "-XX:+DisableAttachMechanism",
                "-Xlog:disable",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(WorkerCache.options());
    command.addAll(List.of("-cp", ClassPath.absolute(), main.getName()));
    return command;
  }

  /** The files and folders that this JVM's code comes from. */
  static List<Path> installation() {
    List<Path> paths = new ArrayList<>(List.of(Path.of(System.getProperty("java.home"))));
    var entries = new StringTokenizer(System.getProperty("java.class.path"), File.pathSeparator);
    while (entries.hasMoreTokens()) {
      paths.add(Path.of(entries.nextToken()));
    }
    paths.addAll(WorkerCache.files());
    paths.add(DuckDbFiles.folder());
    return paths;
  }
}

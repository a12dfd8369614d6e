package org.deskfarm.engine.worker;

import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.format.wire.Workload;

/** Runs the workload in a file and prints each status line, in a process that a test can signal. */
final class StandInPeer {
  private StandInPeer() {}

  public static void main(String[] arguments) throws Exception {
    Path file = Path.of(arguments[0]);
    try (Workers workers = new Workers(Launcher.PLAIN, file.resolveSibling("stand-in"), 1)) {
      var result =
          workers.run(
              Workload.parseFrom(Files.readAllBytes(file)),
              (_, status) -> System.out.println(status));
      System.out.println(result.hasOutput() ? "succeeded" : result.getFailure().getMessage());
    }
  }
}

package org.deskfarm.engine.stream;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.shipped.ShippedFiles;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.StreamingProgram;
import org.deskfarm.format.wire.SubmitJob;

/** Finds at submit what {@link Executables} would refuse in every task. */
public final class ShippedScripts {
  private ShippedScripts() {}

  /**
   * Takes a job whose shipped files' {@code path} names a local file.
   *
   * @throws IOException if a command is a script that doesn't say what runs it
   */
  public static void check(SubmitJob job) throws IOException {
    StreamingProgram all = job.getProgram().getStreaming();
    for (List<String> command :
        List.of(all.getMapperList(), all.getCombinerList(), all.getReducerList())) {
      String program = command.isEmpty() ? "" : command.getFirst().replaceFirst("^\\./", "");
      for (ShippedFile file : job.getShippedList()) {
        // An archive may hold a whole runtime, so it is unpacked only for a likely script.
        if (file.getArchive()
            ? program.startsWith(file.getName() + "/") && Executables.isForAShell(program)
            : !program.isEmpty() && program.equals(file.getName())) {
          check(file, program);
        }
      }
    }
  }

  private static void check(ShippedFile file, String program) throws IOException {
    Path folder = Files.createTempDirectory("deskfarm-check-");
    try {
      ShippedFiles.installLocal(List.of(file), folder);
      if (Files.isRegularFile(folder.resolve(program))) {
        var _ = Executables.namedInterpreter(folder.resolve(program));
      }
    } catch (TaskException refusal) {
      throw new IOException(refusal.getMessage());
    } finally {
      Folders.delete(folder);
    }
  }
}

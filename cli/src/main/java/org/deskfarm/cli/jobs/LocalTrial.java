package org.deskfarm.cli.jobs;

import static org.deskfarm.cli.text.Units.count;

import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.client.Glob;
import org.deskfarm.engine.stream.LocalStreaming;
import org.deskfarm.format.text.InputNames;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;

/**
 * {@code stream --local}: runs a job's scripts on a sample of local files, and prints the result.
 */
final class LocalTrial {
  private LocalTrial() {}

  /** Returns the command's exit status. */
  static int run(Terminal terminal, SubmitJob job, long sample)
      throws IOException, InterruptedException {
    SequencedSet<Path> files = new LinkedHashSet<>();
    for (String input : expand(job.getInputsList())) {
      collect(Path.of(input).toRealPath(), files);
    }
    var out = new BufferedOutputStream(terminal.bytes());
    TaskResult result = LocalStreaming.run(job, List.copyOf(files), sample, out);
    out.flush();
    if (result.hasFailure()) {
      terminal.message("deskfarm: " + result.getFailure().getMessage());
      terminal.message(result.getLog());
      return ExitStatus.FAILED;
    }
    TaskOutput output = result.getOutput();
    terminal.message(result.getLog());
    terminal.message(JobText.counters(output.getCountersMap()));
    terminal.message(
        "tried on this PC: "
            + count(output.getInputRecords(), "record")
            + " in, "
            + count(output.getOutputRecords(), "record")
            + " out; nothing was stored");
    if (output.getInputRecords() >= sample) {
      terminal.message("That is a sample of the input. A larger --sample reads more.");
    }
    return ExitStatus.DONE;
  }

  /** Reads folders as a job does, leaving out names that start with a dot or an underscore. */
  private static void collect(Path path, SequencedSet<Path> files) throws IOException {
    if (!Files.isDirectory(path)) {
      files.add(path);
      return;
    }
    for (String name : namesIn(path)) {
      if (InputNames.isInput(name)) {
        collect(path.resolve(name), files);
      }
    }
  }

  private static List<String> expand(List<String> patterns)
      throws IOException, InterruptedException {
    List<String> absolute =
        patterns.stream().map(pattern -> new File(pattern).getAbsolutePath()).toList();
    return Glob.expand(absolute, folder -> namesIn(Path.of(folder + "/")));
  }

  private static List<String> namesIn(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(folder)) {
      return children.map(child -> String.valueOf(child.getFileName())).sorted().toList();
    }
  }
}

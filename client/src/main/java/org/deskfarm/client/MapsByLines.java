package org.deskfarm.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.core.env.Refused;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.engine.stream.HadoopSettings;
import org.deskfarm.engine.stream.SplitRule;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.SubmitJob;

/**
 * Counts the maps of a job that gives each so many lines, since the coordinator never reads a file.
 * The counts only spread the work: if a file changes meanwhile, its last map takes what is left.
 */
final class MapsByLines {
  private static final int MAX_MAPS = 1_000_000;

  private MapsByLines() {}

  /** 0 for any other job. */
  static int linesPerMap(Program program) {
    return program.hasStreaming()
        ? SplitRule.linesPerMap(new HadoopSettings(program.getParametersMap()))
        : 0;
  }

  /** By path; empty for any other job. */
  static Map<String, Integer> count(SubmitJob job, Names names, Store store)
      throws IOException, InterruptedException {
    Program program = job.getProgram();
    int lines = linesPerMap(program);
    Map<String, Integer> maps = new TreeMap<>();
    long total = 0;
    for (String input : lines == 0 ? List.<String>of() : job.getInputsList()) {
      for (NamedFile file : names.open(input).getFilesList()) {
        long count = Math.ceilDiv(records(file.getPath(), program, store), lines);
        total += count;
        if (total > MAX_MAPS) {
          throw new Refused(
              Refusal.Reason.INVALID,
              "that would be over " + MAX_MAPS + " maps; give each of them more lines");
        }
        maps.put(file.getPath(), (int) count);
      }
    }
    return maps;
  }

  private static long records(String remote, Program program, Store store)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("deskfarm-lines-");
    try {
      store.get(remote, folder.resolve("file"), Progress.IGNORED);
      return SplitRule.countRecords(folder.resolve("file"), program);
    } catch (TaskException unreadable) {
      // Its map will say why, under the file's own name.
      return 1;
    } finally {
      Folders.delete(folder);
    }
  }
}

package org.deskfarm.engine.stream;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;

/**
 * Where a Streaming job's files may be cut. A script can tell, since each share starts a process:
 * one that drops its first line as a header loses a row at each cut. So the default is Hadoop's.
 *
 * @param wholeFileBytes a file of up to this size goes to one mapper
 * @param largestSplitBytes what a mapper may get of a larger file; 0 leaves that to the scheduler
 * @param linesPerMap if not 0, each mapper gets so many lines, whatever their size
 */
public record SplitRule(long wholeFileBytes, long largestSplitBytes, int linesPerMap) {
  private static final long HADOOP_BLOCK_BYTES = 128 << 20;

  /** Hadoop lets a file's last split be this much larger than the others. */
  private static final double SLACK = 1.1;

  /**
   * The rule for a job.
   *
   * @param maps how many it asks for, or 0
   */
  public static SplitRule of(HadoopSettings settings, RecordKind records, int maps) {
    int lines = linesPerMap(settings);
    if (lines > 0) {
      return new SplitRule(Long.MAX_VALUE, 0, lines);
    }
    long least = settings.bytes(HadoopNames.LEAST_SPLIT, 0);
    long largest = settings.bytes(HadoopNames.LARGEST_SPLIT, 0);
    if (largest > 0 && largest < HADOOP_BLOCK_BYTES) {
      long split = Math.max(least, largest);
      return new SplitRule((long) (split * SLACK), split, 0);
    }
    boolean asksForCuts = maps > 1 || records == RecordKind.CSV_ROWS;
    long whole = Math.max(least, asksForCuts ? 0 : HADOOP_BLOCK_BYTES);
    return new SplitRule((long) (whole * SLACK), 0, 0);
  }

  /** How many records a mapper would get of a local file. */
  public static long countRecords(Path file, Program program) throws IOException {
    return Portion.count(Source.ofFile(file), program, Long.MAX_VALUE, new TaskContext(0));
  }

  /** 0 unless each mapper gets so many lines. */
  public static int linesPerMap(HadoopSettings settings) {
    if (settings.is(HadoopNames.INPUT_FORMAT, "NLineInputFormat")) {
      return settings.number(HadoopNames.LINES_PER_MAP, 1, 1);
    }
    if (settings.has(HadoopNames.LINES_PER_MAP)) {
      throw new IllegalArgumentException(
          HadoopNames.LINES_PER_MAP + " needs -inputformat NLineInputFormat.");
    }
    return 0;
  }
}

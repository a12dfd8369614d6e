package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.LogTail;
import org.deskfarm.format.wire.TaskFailure.Blame;

/**
 * Takes counters, status lines and progress out of a script's standard error, and logs the rest.
 */
final class StandardError implements LineSplitter.Receiver {
  private static final byte[] REPORTER = "reporter:".getBytes(UTF_8);
  private static final String STATUS = "reporter:status:";
  private static final Pattern COUNTER =
      Pattern.compile("reporter:counter:\\s*([^,]*),([^,]*),([-+]?\\d{1,18})\\s*");
  private static final Pattern PROGRESS =
      Pattern.compile("reporter:progress:\\s*(\\d*\\.?\\d+(?:[eE]-\\d{1,3})?)\\s*(%?)\\s*");

  /**
   * How GNU grep's notice ends. It exits with 0 all the same, and nobody reads a sound task's log.
   */
  private static final byte[] HELD_BACK = ": binary file matches".getBytes(UTF_8);

  private final TaskContext context;
  private final LogTail log;

  StandardError(TaskContext context, LogTail log) {
    this.context = context;
    this.log = log;
  }

  @Override
  public void line(byte[] bytes, int start, int end) {
    int prefixEnd = Math.min(end, start + REPORTER.length);
    if (!Arrays.equals(bytes, start, prefixEnd, REPORTER, 0, REPORTER.length)
        || !obey(new String(bytes, start, end - start, UTF_8))) {
      log.write(bytes, start, end - start);
      log.write('\n');
      failOnNotice(bytes, start, end);
    }
  }

  private static void failOnNotice(byte[] bytes, int start, int end) {
    if (endsWith(bytes, start, end, HELD_BACK)) {
      throw new TaskException(
          Blame.PROGRAM,
          "grep left out matching lines, because they have a NUL or are not UTF-8. Give the"
              + " input's --encoding, such as windows-1252, or use grep -a.");
    }
  }

  private static boolean endsWith(byte[] bytes, int start, int end, byte[] suffix) {
    return Arrays.equals(
        bytes, Math.max(start, end - suffix.length), end, suffix, 0, suffix.length);
  }

  private boolean obey(String line) {
    if (line.startsWith(STATUS)) {
      context.status(line.substring(STATUS.length()).strip());
      return true;
    }
    Matcher progress = PROGRESS.matcher(line);
    if (progress.matches()) {
      double amount = Double.parseDouble(progress.group(1));
      context.reportedProgress(progress.group(2).isEmpty() ? amount : amount / 100);
      return true;
    }
    Matcher counter = COUNTER.matcher(line);
    if (!counter.matches()) {
      return false;
    }
    context.count(counter.group(1) + "." + counter.group(2), Long.parseLong(counter.group(3)));
    return true;
  }
}

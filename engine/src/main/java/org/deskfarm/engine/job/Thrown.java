package org.deskfarm.engine.job;

import java.util.List;
import java.util.function.Supplier;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** Words an exception from a job's code for the job's author. */
final class Thrown {
  private static final List<String> NOT_THE_JOBS =
      List.of(
          "java.",
          "jdk.",
          "sun.",
          "org.deskfarm.api.",
          "org.deskfarm.engine.",
          "org.deskfarm.format.");

  private static final int MAX_QUOTED_LENGTH = 1000;

  interface JobCode {
    void run() throws Exception;
  }

  private Thrown() {}

  /** Runs one of a job's methods that has no record at hand. */
  static void guard(String method, JobCode code) {
    guard(() -> "The job", method, code);
  }

  static void guard(Supplier<String> place, String method, JobCode code) {
    try {
      code.run();
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw failure(place.get(), method, e);
    }
  }

  /** What ends the task when a job's method throws. {@code place} names the record at hand. */
  static TaskException failure(String place, String method, Throwable thrown) {
    return switch (thrown) {
      case TaskException engineFailure -> engineFailure;
      case BadRecordException bad ->
          new TaskException(Blame.INPUT, place + ": " + bad.getMessage(), bad);
      default ->
          new TaskException(
              Blame.PROGRAM, place + ": " + method + " threw " + describe(thrown), thrown);
    };
  }

  /** The exception, the innermost line of the job's own code that it passed, and its cause. */
  static String describe(Throwable thrown) {
    StringBuilder text = new StringBuilder(brief(thrown));
    for (StackTraceElement frame : thrown.getStackTrace()) {
      if (NOT_THE_JOBS.stream().noneMatch(frame.getClassName()::startsWith)) {
        text.append(" (at %s:%d)".formatted(frame.getFileName(), frame.getLineNumber()));
        break;
      }
    }
    if (thrown.getCause() != null) {
      text.append(", caused by ").append(brief(thrown.getCause()));
    }
    return text.toString();
  }

  private static String brief(Throwable thrown) {
    return TaskException.shortened(thrown.toString(), MAX_QUOTED_LENGTH);
  }
}

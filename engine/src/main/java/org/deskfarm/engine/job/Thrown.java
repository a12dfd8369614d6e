package org.deskfarm.engine.job;

import java.util.List;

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

  private Thrown() {}

  /** The exception, the innermost line of the job's own code that it passed, and its cause. */
  static String describe(Throwable thrown) {
    StringBuilder text = new StringBuilder(thrown.toString());
    for (StackTraceElement frame : thrown.getStackTrace()) {
      if (NOT_THE_JOBS.stream().noneMatch(frame.getClassName()::startsWith)) {
        text.append(" (at %s:%d)".formatted(frame.getFileName(), frame.getLineNumber()));
        break;
      }
    }
    if (thrown.getCause() != null) {
      text.append(", caused by ").append(thrown.getCause());
    }
    return text.toString();
  }
}

package org.deskfarm.core.jobs;

import java.util.List;
import java.util.Locale;
import org.deskfarm.format.wire.JobStatusOrBuilder;

/** The words for a job's state, which scripts depend on. */
public final class JobStates {
  public static final List<String> UNFINISHED = List.of("waiting", "running");
  public static final List<String> ALL =
      List.of("waiting", "running", "committed", "failed", "cancelled");

  private JobStates() {}

  public static String word(JobStatusOrBuilder job) {
    return job.getWaiting() ? "waiting" : job.getState().name().toLowerCase(Locale.ROOT);
  }
}

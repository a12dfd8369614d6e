package org.deskfarm.client;

import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.format.wire.JobStatus;

/**
 * A job at one moment, with the main fields of {@code --report}.
 *
 * @param state waiting, running, committed, failed or cancelled
 * @param failure empty unless it failed or was cancelled
 * @param timeLeft the forecast, if there is one
 * @param outputDigest empty until it has committed
 */
public record JobReport(
    long id,
    String state,
    String failure,
    boolean retryable,
    double progress,
    Duration elapsed,
    Optional<Duration> timeLeft,
    boolean late,
    long inputRecords,
    long outputRecords,
    String outputDigest,
    Map<String, Long> counters) {
  public boolean committed() {
    return state.equals("committed");
  }

  static JobReport of(JobStatus job) {
    return new JobReport(
        job.getJob(),
        JobStates.word(job),
        job.getFailure(),
        job.getRetryUntilMillis() != 0,
        job.getProgress(),
        Duration.ofMillis(job.getElapsedMillis()),
        Optional.of(Duration.ofMillis(job.getMillisLeft())).filter(_ -> job.hasMillisLeft()),
        job.getLate(),
        job.getFigures().getInputRecords(),
        job.getFigures().getOutputRecords(),
        job.hasOutputDigest() ? HexFormat.of().toHexDigits(job.getOutputDigest()) : "",
        job.getFigures().getCountersMap());
  }
}

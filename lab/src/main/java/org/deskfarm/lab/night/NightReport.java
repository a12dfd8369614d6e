package org.deskfarm.lab.night;

import java.util.List;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.lab.office.Bottleneck;

/**
 * What one night at full size came to.
 *
 * @param job the leader's last word on the nightly job
 * @param calmMillis with an exodus, what the job took without it; otherwise 0
 * @param firstRunMillis of an incremental job, what the run that made its state took; otherwise 0
 * @param localReadShare of the input that had a holder present, what was read on one
 * @param unevenness the largest range, over an even share
 * @param falseDepartures how often the leader dismissed a peer that was there
 */
public record NightReport(
    JobStatus job,
    int chunks,
    long calmMillis,
    long firstRunMillis,
    double rooflineSeconds,
    Bottleneck bottleneck,
    double localReadShare,
    double unevenness,
    int falseDepartures,
    Leader leader,
    List<Phase> phases) {

  /**
   * While the job ran. The last two are measured, so they differ between runs of a seed.
   *
   * @param busy the share of the job's time for which its thread was
   * @param steps the instructions that it was charged for
   * @param measuredCores what it took of this machine, over the job's time
   * @param heapBytes what the seat held as the maps ended, or somewhat more
   */
  public record Leader(
      double longestActionMillis,
      double busy,
      long steps,
      int changes,
      long sentBytes,
      double measuredCores,
      long heapBytes) {}

  public boolean committed() {
    return job.getState() == JobState.COMMITTED;
  }

  public double seconds() {
    return job.getElapsedMillis() / 1_000.0;
  }

  NightReport after(NightReport calm) {
    return with(calm.job.getElapsedMillis(), firstRunMillis);
  }

  NightReport afterFirstRun(NightReport first) {
    return with(calmMillis, first.job.getElapsedMillis());
  }

  private NightReport with(long calm, long firstRun) {
    return new NightReport(
        job,
        chunks,
        calm,
        firstRun,
        rooflineSeconds,
        bottleneck,
        localReadShare,
        unevenness,
        falseDepartures,
        leader,
        phases);
  }
}

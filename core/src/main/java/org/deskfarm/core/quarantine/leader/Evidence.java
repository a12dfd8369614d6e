package org.deskfarm.core.quarantine.leader;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskName;

/**
 * Decides from attempts' results whether a PC computes wrongly. A job's failures, crashes and
 * differing outputs are never evidence, since its own code can cause them.
 *
 * <p>A stuck bit that a worker's memory test confirmed is enough by itself. A failed checksum is
 * not: it may be a flip that never recurs, or a job's native library that writes where it
 * shouldn't. That would happen on any PC alike, so such failures count only once they fall on one
 * PC far more often than its share of the job's attempts explains.
 */
final class Evidence {
  static final String STUCK_BIT = "a test found a bit of its memory stuck";

  /** The most that the chance may be, for a job that corrupts memory, of blaming some sound PC. */
  private static final double FALSE_ALARM = 1e-4;

  private static final int JOBS_KEPT = 32;

  /** Of one PC in one job. */
  private static final class Share {
    int attempts;
    final Set<TaskName> corrupted = new HashSet<>();
  }

  private static final class Tally {
    final Map<String, Share> shares = new HashMap<>();
    int attempts;
    int corrupted;
  }

  private final SequencedMap<Long, Tally> jobs = new LinkedHashMap<>();

  /** Returns the reason, for people, if this result completes the case against its PC. */
  Optional<String> weigh(String peer, AttemptDone done) {
    TaskFailure failure = done.getResult().getFailure();
    if (failure.getStuckBit()) {
      return Optional.of(STUCK_BIT);
    }
    // With a damaged object named, the fault may be that of the PC which wrote it.
    boolean corrupted =
        failure.getBlame() == TaskFailure.Blame.CORRUPTION && failure.getDamagedObject() == 0;
    if (!corrupted && !done.getResult().hasOutput()) {
      return Optional.empty();
    }
    Tally job = tally(done.getJob());
    Share share = job.shares.computeIfAbsent(peer, _ -> new Share());
    job.attempts++;
    share.attempts++;
    if (!corrupted || !share.corrupted.add(done.getTask())) {
      return Optional.empty();
    }
    job.corrupted++;
    return chance(job, share) > FALSE_ALARM
        ? Optional.empty()
        : Optional.of(
            "data changed in its memory during "
                + share.corrupted.size()
                + " tasks of job "
                + done.getJob());
  }

  void forget(String peer) {
    jobs.values().forEach(job -> job.shares.remove(peer));
  }

  /** A bound on the chance that so many of the job's failures fall on any one PC by luck. */
  private static double chance(Tally job, Share share) {
    double each = (double) share.attempts / job.attempts;
    double chance = job.shares.size();
    for (int i = 0; i < share.corrupted.size(); i++) {
      chance *= each * (job.corrupted - i) / (i + 1);
    }
    return chance;
  }

  private Tally tally(long job) {
    Tally tally = jobs.computeIfAbsent(job, _ -> new Tally());
    jobs.putLast(job, tally);
    if (jobs.size() > JOBS_KEPT) {
      jobs.pollFirstEntry();
    }
    return tally;
  }
}

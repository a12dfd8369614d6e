package org.deskfarm.lab.sim.trial;

import java.util.List;
import java.util.random.RandomGenerator;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.SubmitJob;

/** The options that take some freedom from the scheduler, and what they promise. */
final class Restrictions {
  private static final long LOOK_MILLIS = 250;

  /** A PC that wakes may run its task for so long. */
  private static final long MOMENT_MILLIS = 10_000;

  private Restrictions() {}

  static void draw(SubmitJob.Builder job, RandomGenerator random) {
    job.setAtOnce(List.of(0, 1, 1, 2, 4).get(random.nextInt(5)))
        .setNoMapBackups(random.nextInt(4) == 0)
        .setNoReduceBackups(random.nextInt(4) == 0)
        .setPriority(-random.nextInt(2));
    if (random.nextInt(3) == 0) {
      keepFiles(job);
    }
  }

  static SubmitJob.Builder keepFiles(SubmitJob.Builder job) {
    job.setPureMap(false).getProgramBuilder().getStreamingBuilder().addKeepFiles("*.out");
    return job;
  }

  /** Until the job ends, no more of its tasks may compute than {@code --at-once} allows. */
  static void watchLicences(Office office, long job, int atOnce) {
    if (atOnce > 0) {
      look(office, new User(office), job, atOnce);
    }
  }

  private static void look(Office office, User watcher, long job, int atOnce) {
    List<Pc> hosts =
        office.attempts.stream()
            .filter(each -> each.task.getJob() == job && each.stage == Stage.COMPUTING)
            .filter(each -> each.running() && each.pc.steadyMillis() > MOMENT_MILLIS)
            .map(each -> each.pc)
            .toList();
    office.trace.require(hosts.size() <= atOnce, "job", job, "exceeds --at-once on", hosts);
    if (office.ledger.outcome(job) == null) {
      watcher.station.loop.after(LOOK_MILLIS, () -> look(office, watcher, job, atOnce));
    }
  }
}

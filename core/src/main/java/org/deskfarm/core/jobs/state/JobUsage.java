package org.deskfarm.core.jobs.state;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Usage;
import org.deskfarm.format.wire.LeftFile;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Winner;

/** The room that jobs take before their outputs have names. */
public final class JobUsage {
  private JobUsage() {}

  /** By user: what running and failed jobs have won, and queries' stages and answers. */
  public static Map<String, Usage> of(JobTable jobs, Predicate<String> users) {
    Map<String, Usage> byUser = new TreeMap<>();
    Stream.concat(jobs.running().stream(), jobs.suspended().stream())
        .filter(job -> users.test(job.history.user()) && !erases(job.id(), jobs))
        .forEach(job -> byUser.merge(job.history.user(), job.winners.usage(), Usage::plus));
    Stream<Long> stages =
        jobs.queries()
            .all()
            .flatMap(query -> query.committedJobs().stream())
            .map(StageIds::outputOf);
    for (long frozen : Stream.concat(stages, jobs.queries().answers.frozen()).toList()) {
      JobHistory query = jobs.histories().get(StageIds.shown(frozen));
      if (query != null && users.test(query.user()) && !erases(frozen, jobs)) {
        byUser.merge(query.user(), jobs.storage().input(frozen).manifest(0).usage(), Usage::plus);
      }
    }
    return byUser;
  }

  /** An erasure's commit purges what it replaces, so its work counts against nobody. */
  private static boolean erases(long job, JobTable jobs) {
    return jobs.storage().tables().erasedBy(StageIds.shown(job)).isPresent();
  }

  /** Runs that were kept count with their state. */
  static Usage of(Winner winner) {
    TaskOutput output =
        winner.getKeptFrom() == 0 ? winner.getOutput() : TaskOutput.getDefaultInstance();
    long runs =
        output.getRunsList().stream().mapToLong(run -> run.getObject().getSize()).sum()
            + output.getFold().getRunsList().stream()
                .mapToLong(run -> run.getObject().getSize())
                .sum();
    Usage usage = new Usage(runs, runs).plus(Usage.of(output.getChunksList()));
    for (LeftFile file : output.getFilesList()) {
      usage = usage.plus(Usage.of(file.getChunksList()));
    }
    return usage;
  }
}

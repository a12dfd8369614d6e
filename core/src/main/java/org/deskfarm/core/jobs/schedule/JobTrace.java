package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a job is at, once a second, for a leader that logs at the debug level. */
final class JobTrace {
  private static final Logger log = LoggerFactory.getLogger(JobTrace.class);
  private static final long GAP_MILLIS = 1_000;

  /** With no more attempts than this, each is named. */
  private static final int FEW = 40;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Planner planner;
  private long dueAt = Long.MIN_VALUE;

  JobTrace(LoggedJob job, SchedulerContext context, Planner planner) {
    this.job = job;
    this.context = context;
    this.planner = planner;
  }

  void tick(Collection<Attempt> attempts) {
    long now = context.now();
    if (!log.isDebugEnabled() || now < dueAt) {
      return;
    }
    dueAt = now + GAP_MILLIS;
    Map<String, Integer> counts = new TreeMap<>();
    attempts.forEach(each -> counts.merge(kind(each), 1, Integer::sum));
    log.debug(
        "Job {}: won {} maps and {} reduces; {} tasks wait, {} are leased, {} reruns are due;"
            + " {} slots on {} peers; {}; {}",
        job.id(),
        job.winners.maps().size(),
        job.winners.reduces().size(),
        planner.waitingTasks(),
        planner.leases.all().size(),
        planner.claims.reruns.size(),
        context.slots(),
        context.workers().size(),
        counts,
        planner.exchange.summary());
    var maps = attempts.stream().filter(each -> !each.task.hasRange()).toList();
    for (Attempt each :
        attempts.size() <= FEW ? attempts : maps.size() <= FEW ? maps : List.<Attempt>of()) {
      log.debug(
          "{} {} is {} ms old on {}, and has stood still for {}",
          kind(each),
          each.task.hasRange()
              ? each.task.getRange()
              : each.task.getSplitsList().stream().limit(1).toList(),
          now - each.startedAt,
          each.worker.name(),
          each.stillMillis(now));
    }
  }

  private String kind(Attempt attempt) {
    String task =
        attempt.task.hasRange()
            ? "reduce"
            : planner.rebuildLimit.rebuilds(attempt.task) ? "rebuild" : "map";
    return (attempt.replaces == 0 ? "" : "rerun ")
        + task
        + " "
        + (attempt.reported ? "REPORTED" : attempt.stage);
  }
}

package org.deskfarm.core.jobs.leader;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.schedule.JobExecution;
import org.deskfarm.core.jobs.schedule.JobStatusView;
import org.deskfarm.core.jobs.schedule.Scheduler;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.format.Replication;
import org.deskfarm.format.wire.StageImage;

/**
 * Watches over committed stages' outputs. Repair replaces a holder as soon as it stops answering.
 * If all of a chunk's go at once, the query waits as long as redoing the work would take, and then
 * redoes it.
 */
final class Intermediates {
  private static final long LEAST_GRACE_MILLIS = 1_000;

  private final JobTable jobs;
  private final Scheduler scheduler;
  private final SchedulerContext context;

  /** What repair has been told to keep, by the numbers under which it is frozen. */
  private final Map<Long, PackedManifest> live = new TreeMap<>();

  /** By the job of each stage whose output is missed: when it is to run again. */
  private Map<Long, Long> dueAt = Map.of();

  Intermediates(JobTable jobs, Scheduler scheduler, SchedulerContext context) {
    this.jobs = jobs;
    this.scheduler = scheduler;
    this.context = context;
  }

  void keepLive() {
    Set<Long> wanted = new TreeSet<>(jobs.queries().answers.frozen().toList());
    for (LoggedQuery query : jobs.queries().running()) {
      query.committedJobs().forEach(job -> wanted.add(StageIds.outputOf(job)));
    }
    for (long frozen : List.copyOf(live.keySet())) {
      if (!wanted.remove(frozen)) {
        requireNonNull(live.remove(frozen)).forEachObject(id -> context.store.keepLive(id, 0));
      }
    }
    for (long frozen : wanted) {
      live.put(frozen, file(frozen));
      file(frozen).forEachObject(id -> context.store.keepLive(id, Replication.COPIES));
    }
  }

  /** The jobs of the stages that are to run again now. */
  List<Long> lost() {
    Map<Long, Long> missed = new TreeMap<>();
    // Holders may still be on their way to a leader that is new.
    if (context.sessionManager.settled()) {
      jobs.queries().running().forEach(query -> addMissed(query, missed));
    }
    dueAt = missed;
    return missed.entrySet().stream()
        .filter(each -> context.now() >= each.getValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private void addMissed(LoggedQuery query, Map<Long, Long> missed) {
    List<Long> committed = query.committedJobs();
    Set<Long> lacking = new HashSet<>();
    for (long job : committed.isEmpty() ? Set.<Long>of() : query.stages().keySet()) {
      JobExecution run = scheduler.run(job);
      if (run != null) {
        lacking.addAll(JobStatusView.missingObjects(run, context.store));
      }
    }
    for (long job : lacking.isEmpty() ? List.<Long>of() : committed) {
      List<Long> objects =
          Tasks.objects(file(StageIds.outputOf(job)).chunks()).stream()
              .filter(lacking::contains)
              .toList();
      if (!objects.isEmpty()) {
        missed.put(job, dueAt.getOrDefault(job, context.now() + grace(query.stage(job), objects)));
      }
    }
  }

  /** The wait under earlier leaders counts, and is no part of the work that would be lost. */
  private long grace(StageImage stage, List<Long> objects) {
    long waited =
        objects.stream()
            .flatMap(id -> context.store.awayHolders(id).stream())
            .mapToLong(context.store::absenceUnderEarlierLeaders)
            .min()
            .orElse(0);
    boolean mayReturn = objects.stream().noneMatch(id -> context.store.awayHolders(id).isEmpty());
    long work = mayReturn ? context.loop.wallClock() - stage.getStartedMillis() - waited : 0;
    return Math.clamp(work, LEAST_GRACE_MILLIS, Timing.NAP_MILLIS) - waited;
  }

  private PackedManifest file(long frozen) {
    return jobs.storage().input(frozen).manifest(0);
  }
}

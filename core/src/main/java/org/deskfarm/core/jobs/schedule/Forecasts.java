package org.deskfarm.core.jobs.schedule;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.core.jobs.state.WaitingJob;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Tally;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each running job's {@link JobForecast} fresh, and counts the time that it loses to others.
 */
public final class Forecasts {
  private static final long LEAST_GAP_MILLIS = 250;

  /** An update looks at every attempt and range, so a large office or job has fewer. */
  private static final int SLOTS_PER_GAP_MILLI = 4;

  private static final long TALLY_MILLIS = 5_000;

  private static final class Entry {
    final JobForecast forecast;
    boolean shutOut;

    /** Not yet in the log. */
    double queuedMillis;

    long mostWanted;

    Entry(JobForecast forecast) {
      this.forecast = forecast;
    }
  }

  private final JobTable jobs;
  private final SchedulerContext context;
  private final LongFunction<@Nullable JobExecution> runs;
  private final Map<JobExecution, Entry> entries = new LinkedHashMap<>();

  /** For waiting jobs: how long until each has ended. */
  private final Map<Long, Long> chained = new LinkedHashMap<>();

  private final Map<Long, JobStatus> lastRuns = new LinkedHashMap<>();
  private final Map<Long, Double> furthest = new LinkedHashMap<>();
  private long updatedAt;

  public Forecasts(
      JobTable jobs, SchedulerContext context, LongFunction<@Nullable JobExecution> runs) {
    this.jobs = jobs;
    this.context = context;
    this.runs = runs;
    updatedAt = context.now();
  }

  public void tick() {
    long now = context.now();
    long passed = now - updatedAt;
    int ranges = entries.keySet().stream().mapToInt(run -> run.job.winners.reduceTasks()).sum();
    if (passed
        < Math.max(LEAST_GAP_MILLIS, Math.max(context.slots(), ranges / 2) / SLOTS_PER_GAP_MILLI)) {
      return;
    }
    updatedAt = now;
    entries.keySet().removeIf(run -> !run.equals(runs.apply(run.job.id())));
    lastRuns.keySet().removeIf(job -> !jobs.unfinished(job));
    furthest.keySet().removeIf(job -> !jobs.unfinished(job));
    List<JobExecution> running = new ArrayList<>();
    for (LoggedJob job : jobs.running()) {
      JobExecution run = runs.apply(job.id());
      if (run != null) {
        running.add(run);
        entries.computeIfAbsent(
            run,
            _ -> new Entry(new JobForecast(job, run.planner.sizes, findLastRun(job.history), now)));
      }
    }
    // A query's stages take no slots from each other that the query could miss.
    Map<Long, Integer> held = new LinkedHashMap<>();
    running.forEach(
        run -> held.merge(StageIds.shown(run.job.id()), slotsOf(run, now), Integer::sum));
    int used = held.values().stream().mapToInt(Integer::intValue).sum();
    for (JobExecution run : running) {
      int others = used - requireNonNull(held.get(StageIds.shown(run.job.id())));
      update(run, requireNonNull(entries.get(run)), others, passed);
    }
    forecastWaiting();
  }

  /** Adds the progress, the forecast and whether the job is late. */
  public JobStatus.Builder describe(JobStatus.Builder status) {
    Entry entry = entries.get(runs.apply(status.getJob()));
    long atLeast = 0;
    if (entry != null) {
      atLeast = entry.forecast.millisLeft(context.now());
      status.setProgress(entry.forecast.progress());
      long queued = status.getFigures().getQueuedMillis() + (long) entry.queuedMillis;
      status.getFiguresBuilder().setQueuedMillis(queued);
      if (entry.forecast.known() && !entry.shutOut && !status.hasStall()) {
        status.setMillisLeft(atLeast);
      }
    } else if (status.getWaiting()) {
      atLeast = chained.getOrDefault(status.getJob(), 0L);
      if (atLeast > 0 && lastRun(jobs.history(status.getJob())).getJob() != 0) {
        status.setMillisLeft(atLeast);
      }
    }
    // Work that is lost or done again makes the progress stand still.
    status.setProgress(furthest.merge(status.getJob(), status.getProgress(), Math::max));
    long end = status.getSubmittedMillis() + status.getElapsedMillis() + atLeast;
    return status.setLate(status.getDeadlineMillis() != 0 && end > status.getDeadlineMillis());
  }

  private void update(JobExecution run, Entry entry, int heldByOthers, long passed) {
    int all = Math.max(1, context.slots());
    int own = Math.min(all, slotsOf(run, context.now()));
    int slots = Math.max(own, all - heldByOthers);
    entry.shutOut = slots == 0;
    // With no slot there is no forecast, but the job is late if even all of them wouldn't do.
    entry.forecast.update(run.attempts(), entry.shutOut ? all : slots, context.now());
    long wanted = own + (long) entry.forecast.pendingTasks();
    entry.mostWanted = Math.max(entry.mostWanted, wanted);
    // A job of several waves would have had a last one on more PCs too.
    noteAbsence(run, wanted > context.slots() ? entry.mostWanted : wanted, passed);
    double lost = lostShare(wanted, slots, all);
    boolean queued = lost > 0;
    entry.queuedMillis += passed * lost;
    if (entry.queuedMillis >= (queued ? TALLY_MILLIS : 1)) {
      var tally = Tally.newBuilder().setQueuedMillis((long) entry.queuedMillis);
      entry.queuedMillis = 0;
      context.records.append(
          JobRecord.newBuilder().setJob(run.job.id()).setTally(tally), false, _ -> {});
    }
  }

  /** Supposes that the PCs which can't work have as many slots as those which can. */
  private void noteAbsence(JobExecution run, long wantedSlots, long passed) {
    int working = context.everyWorker().size();
    int members = context.store.members();
    if (working > 0 && working < members && context.sessionManager.settled()) {
      double share =
          lostShare(wantedSlots, context.slots(), (double) context.slots() * members / working);
      run.noteAbsence(members - working, Math.round(passed * share));
    }
  }

  /**
   * How much of each moment a job loses for want of slots. If all its tasks could have been
   * running, the last one's start is put off by the whole moment.
   */
  private static double lostShare(long tasks, int slots, double possibleSlots) {
    if (tasks <= slots) {
      return 0;
    }
    return tasks <= possibleSlots ? 1 : Math.max(0, 1 - slots / possibleSlots);
  }

  private static int slotsOf(JobExecution run, long now) {
    return (int) run.attempts().stream().filter(attempt -> attempt.needsSlot(now)).count();
  }

  /** A job waits only for lower numbers, so one pass in order does. */
  private void forecastWaiting() {
    chained.clear();
    for (WaitingJob job : jobs.waiting()) {
      long start = job.spec().getAfterList().stream().mapToLong(this::millisLeft).max().orElse(0);
      JobStatus last = lastRun(job.history());
      long idle = last.getFigures().getAfterMillis() + last.getFigures().getSuspendedMillis();
      chained.put(job.history().id(), start + last.getElapsedMillis() - idle);
    }
  }

  private long millisLeft(long job) {
    Entry entry = entries.get(runs.apply(job));
    return entry == null ? chained.getOrDefault(job, 0L) : entry.forecast.millisLeft(context.now());
  }

  private JobStatus lastRun(JobHistory job) {
    return lastRuns.computeIfAbsent(job.id(), _ -> findLastRun(job));
  }

  /**
   * The user's latest committed job with the same code and name, or the default instance. Once a
   * job has begun, a full run is no guide to one that reuses kept state, nor the other way round.
   */
  private JobStatus findLastRun(JobHistory job) {
    return jobs.histories()
        .all()
        .filter(other -> other.state() == JobState.COMMITTED && other.user().equals(job.user()))
        .filter(other -> other.view().getCodeDigest().equals(job.view().getCodeDigest()))
        .filter(other -> other.view().getName().equals(job.view().getName()))
        .filter(other -> job.view().getWaiting() || reuses(other) == reuses(job))
        .max(Comparator.comparingLong(JobHistory::id))
        .map(JobHistory::status)
        .orElse(JobStatus.getDefaultInstance());
  }

  private static boolean reuses(JobHistory job) {
    return job.view().getFigures().getReusedInputBytes() > 0;
  }
}

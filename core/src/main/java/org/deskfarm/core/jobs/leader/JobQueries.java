package org.deskfarm.core.jobs.leader;

import java.util.Comparator;
import java.util.Iterator;
import java.util.function.Function;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.StageFigures;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.core.jobs.time.Timekeeper;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobList;
import org.deskfarm.format.wire.JobRecipe;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.ListJobs;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.WatchJob;

/** Finds jobs by number, by output or by a filter, and shows each caller what it may see. */
final class JobQueries {
  private static final int PAGE_BYTES = 1 << 20;

  private final JobTable jobs;
  private final JobStorage storage;
  private final Timekeeper times;
  private final Function<JobHistory, JobStatus> current;

  /** {@code current} adds what the leader sees of a job to what the log says. */
  JobQueries(JobTable jobs, Timekeeper times, Function<JobHistory, JobStatus> current) {
    this.times = times;
    this.jobs = jobs;
    this.current = current;
    storage = jobs.storage();
  }

  JobStatus status(WatchJob watch, Identity caller) {
    if (watch.getOutput().isEmpty()) {
      JobHistory job = jobs.history(watch.getJob());
      JobStatus.Builder status = withRecipe(job, caller).toBuilder();
      if (job.user().equals(caller.name())) {
        jobs.queries()
            .answers
            .of(job.id())
            .ifPresent(rows -> status.getQueryBuilder().setAnswer(rows));
      }
      if (watch.getExplain() && jobs.unfinished(job.id())) {
        bringUpToDate(job, status.getFiguresBuilder());
      }
      return status.build();
    }
    String path = Paths.tidy(watch.getOutput());
    storage.selection(caller).requireReadable(path);
    long job = storage.writerOf(path);
    if (job == 0) {
      throw new Refused(Reason.NOT_FOUND, "no job's output is known to be at " + path);
    }
    return withRecipe(jobs.history(job), caller).toBuilder()
        .setOutputAltered(!storage.holdsOutput(path, job))
        .build();
  }

  private void bringUpToDate(JobHistory job, JobFigures.Builder figures) {
    figures.setLeaderCpuMicros(figures.getLeaderCpuMicros() + times.unloggedCpuMicros(job.id()));
    for (LoggedJob each : jobs.running()) {
      if (each.id() == job.id()) {
        figures.clearPhases().addAllPhases(times.phases(each));
      } else if (StageIds.shown(each.id()) == job.id()) {
        long began = each.history.view().getSubmittedMillis() - job.view().getSubmittedMillis();
        StageFigures.addPhases(figures, each.id(), times.phases(each), began);
      }
    }
  }

  JobList.Builder list(ListJobs filter, Identity caller) {
    String output = filter.getOutput().isEmpty() ? "/" : Paths.tidy(filter.getOutput());
    long writer = storage.shows(output, caller) ? storage.writerOf(output) : 0;
    Iterator<JobHistory> found =
        (filter.getArchived() ? jobs.histories().all() : jobs.histories().recent().stream())
            .filter(
                job ->
                    filter.getOutput().isEmpty()
                        || job.id() == writer
                        || Paths.within(outputShown(job, caller), output))
            .filter(job -> passes(job, filter, caller))
            .sorted(Comparator.comparingLong(JobHistory::id).reversed())
            .iterator();
    var page = JobList.newBuilder();
    for (int bytes = 0; found.hasNext() && bytes < PAGE_BYTES; ) {
      JobHistory job = found.next();
      JobStatus status = filter.getWithRecipes() ? withRecipe(job, caller) : shown(job, caller);
      status = status.toBuilder().setFigures(status.getFigures().toBuilder().clearPhases()).build();
      bytes += status.getSerializedSize();
      page.addJobs(status).setNext(found.hasNext() ? job.id() : 0);
    }
    return page;
  }

  void addFigures(ClusterStatus.Builder figures, Identity caller) {
    for (JobHistory job : jobs.histories().recent()) {
      JobStatus whole = current.apply(job);
      JobStatus.Builder few =
          figures
              .addJobsBuilder()
              .setJob(job.id())
              .setName(
                  job.belongsTo(caller) && caller.role() != Identity.Role.MONITOR
                      ? whole.getName()
                      : "")
              .setState(whole.getState())
              .setWaiting(whole.getWaiting())
              .setProgress(whole.getProgress())
              .setElapsedMillis(whole.getElapsedMillis())
              .setLate(whole.getLate());
      few.getFiguresBuilder().setQueuedMillis(whole.getFigures().getQueuedMillis());
      if (whole.hasMillisLeft()) {
        few.setMillisLeft(whole.getMillisLeft());
      }
      if (whole.hasStall()) {
        few.getStallBuilder().setChunks(whole.getStall().getChunks());
      }
    }
    figures
        .setDeadlineCommitMillis(jobs.histories().lastEndWithDeadline(JobState.COMMITTED))
        .setDeadlineFailureMillis(jobs.histories().lastEndWithDeadline(JobState.FAILED));
  }

  private boolean passes(JobHistory job, ListJobs filter, Identity caller) {
    return (filter.getBefore() == 0 || job.id() < filter.getBefore())
        && (filter.getUser().isEmpty() || filter.getUser().equals(job.user()))
        && (filter.getName().isEmpty()
            || (job.belongsTo(caller) && filter.getName().equals(job.view().getName())))
        && (filter.getToken().isEmpty()
            || (job.belongsTo(caller) && filter.getToken().equals(job.token())))
        && (filter.getStatesCount() == 0
            || filter.getStatesList().contains(JobStates.word(job.status())))
        && job.view().getSubmittedMillis() >= filter.getSubmittedSinceMillis();
  }

  /**
   * Empty if the caller may not know where it is. Until the commit no listing has the name, but one
   * at the top is no secret.
   */
  private String outputShown(JobHistory job, Identity caller) {
    String output = job.view().getOutput();
    return job.belongsTo(caller)
            || output.isEmpty()
            || Paths.parent(output).equals(Paths.ROOT)
            || (job.state() == JobState.COMMITTED && storage.shows(output, caller))
        ? output
        : "";
  }

  private JobStatus shown(JobHistory job, Identity caller) {
    JobStatus status = current.apply(job);
    return job.belongsTo(caller)
        ? status
        : JobStates.forOthers(status).setOutput(outputShown(job, caller)).build();
  }

  /** Parameters may hold what others shouldn't see. */
  private JobStatus withRecipe(JobHistory job, Identity caller) {
    JobStatus status = shown(job, caller);
    if (!job.belongsTo(caller)) {
      return status;
    }
    JobRecipe.Builder recipe = job.recipe().toBuilder();
    recipe
        .getVersionsBuilderList()
        .forEach(read -> read.addAllSnapshots(storage.snapshotsWith(read.build(), caller)));
    return status.toBuilder().setRecipe(recipe).build();
  }
}

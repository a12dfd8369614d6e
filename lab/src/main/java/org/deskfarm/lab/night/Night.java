package org.deskfarm.lab.night;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.leader.Waker;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.WatchJob;
import org.deskfarm.lab.office.Evening;
import org.deskfarm.lab.office.Scenario;
import org.deskfarm.lab.sim.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * Plays one night's job with every chunk, through the product's own coordinator and peers. Only
 * bytes, disks, links and the job's code are modelled. docs/office-model.md has the assumptions.
 */
public final class Night {
  /** How far into the job's calm time people start to go home. */
  public enum Exodus {
    EARLY(0.1),
    MID(0.45),
    LATE(0.8);

    private final double part;

    Exodus(double part) {
      this.part = part;
    }
  }

  /** The peers have this long at least to find the leader before the job is submitted. */
  private static final long LEAD_IN_MILLIS = 15_000;

  private static final int WATCH_MILLIS = 1_000;
  private static final long PROGRESS_MILLIS = 30_000;

  private final Site site;
  private final Evening evening;
  private final long startMillis;
  private final Consumer<String> progress;

  /** What the job starts with, and afterwards what it has left. */
  private @Nullable KeptState state;

  private Night(
      Scenario scenario,
      Evening evening,
      long startMillis,
      @Nullable KeptState state,
      Consumer<String> progress) {
    this.state = state;
    site = new Site(scenario, scenario.seed() + evening.day());
    this.evening = evening;
    this.startMillis = startMillis;
    this.progress = progress;
  }

  /**
   * With an exodus, the job is played twice: first with nobody leaving, to find its calm time. An
   * incremental job is played once before that, without the last day, to make its state.
   */
  public static NightReport play(
      Scenario scenario,
      Evening evening,
      @Nullable Exodus exodus,
      int otherJobs,
      Consumer<String> progress) {
    if (!scenario.job().incremental()) {
      return play(scenario, evening, exodus, otherJobs, null, progress);
    }
    progress.accept("the run that makes the state");
    var first = new Night(scenario, evening, Evening.JOB_START, null, progress);
    NightReport made = first.play(0);
    KeptState state = first.state;
    if (state == null) {
      return made;
    }
    progress.accept("the next night");
    return play(scenario, evening, exodus, otherJobs, state, progress).afterFirstRun(made);
  }

  private static NightReport play(
      Scenario scenario,
      Evening evening,
      @Nullable Exodus exodus,
      int otherJobs,
      @Nullable KeptState state,
      Consumer<String> progress) {
    if (exodus == null) {
      return new Night(scenario, evening, Evening.JOB_START, state, progress).play(otherJobs);
    }
    NightReport calm =
        new Night(scenario, evening.calm(), Evening.EXODUS_START, state, progress).play(otherJobs);
    long start = Evening.EXODUS_START - (long) (exodus.part * calm.job().getElapsedMillis());
    return new Night(scenario, evening, start, state, progress).play(otherJobs).after(calm);
  }

  private NightReport play(int otherJobs) {
    var history = new StoredHistory(site, evening, startMillis);
    NightSeat seat = site.seat;
    long aheadMillis = evening.day() > 1 ? Waker.AHEAD_MILLIS : 0;
    history.load(state, evening.presentAt(startMillis - aheadMillis));
    learnEarlierStarts(leadInMillis() + aheadMillis);
    seat.lead();
    open(startMillis - aheadMillis);
    site.timeline.runFor(aheadMillis);
    Roofline roofline =
        state == null ? Roofline.of(site, history) : Roofline.ofNextNight(site, state);
    var gauges = new Gauges(site);
    seat.resetMeters();
    site.seatLeader();
    site.timesheet.begin();
    long chargedBefore = seat.loop.chargedNanos;
    site.scenario
        .job()
        .leaderKills()
        .forEach(at -> site.timeline.after(at.toMillis(), () -> site.loseLeader(true)));
    long submittedAt = site.timeline.millis();
    JobStatus job = submit(seat, "/risk", 0);
    if (state != null) {
      site.reuses(job.getJob(), state);
    }
    IntStream.range(0, otherJobs).forEach(other -> submit(seat, "/other-" + other, -1));
    long heapBytes = 0;
    for (long toldAt = 0;
        job.getState() == JobState.RUNNING
            && startMillis + job.getElapsedMillis() < Evening.DEADLINE; ) {
      var watch = WatchJob.newBuilder().setJob(job.getJob()).setWaitMillis(WATCH_MILLIS);
      job = seat.ask(JobRequest.newBuilder().setWatch(watch));
      // The clock is the client's.
      job = job.toBuilder().setElapsedMillis(site.timeline.millis() - submittedAt).build();
      if (heapBytes == 0 && job.getMappedBytes() > 0.99 * job.getInputBytes()) {
        heapBytes = liveHeapBytes();
      }
      if (job.getElapsedMillis() >= toldAt + PROGRESS_MILLIS) {
        toldAt += PROGRESS_MILLIS;
        progress.accept(gauges.describe(job));
      }
    }
    state = site.scenario.job().incremental() ? StateFile.read(seat.snapshot()) : null;
    seat.stop();
    double nanos = 1e6 * Math.max(1, job.getElapsedMillis());
    var leader =
        new NightReport.Leader(
            seat.loop.longestActionNanos / 1e6,
            (seat.loop.chargedNanos - chargedBefore) / nanos,
            seat.loop.steps,
            seat.changes,
            seat.sentBytes,
            seat.loop.cpuNanos / nanos,
            Math.max(0, heapBytes - liveHeapBytes()));
    return new NightReport(
        job,
        history.chunks,
        0,
        0,
        roofline.seconds(),
        roofline.bottleneck(),
        (double) site.localInputBytes / Math.max(1, site.heldInputBytes),
        job.getMapsDone() == 0 ? 0 : site.shares(job.getJob()).unevenness(),
        site.falseDepartures,
        leader,
        site.timesheet.phases());
  }

  /** The job has begun at 18:00 on each of the days before. It is submitted in so long. */
  private void learnEarlierStarts(long untilSubmitMillis) {
    long due = site.seat.loop.wallClock() + untilSubmitMillis + Evening.JOB_START - startMillis;
    long read = (long) (site.scenario.job().readBytes() * RiskCosts.STORED);
    for (int ago = evening.day(); ago > 0; ago--) {
      site.seat.catalogue().habits.starts.began(due - Duration.ofDays(ago).toMillis(), read);
    }
  }

  private long leadInMillis() {
    return Math.max(LEAD_IN_MILLIS, 2 * Timing.arrivalMillis(site.pcs.size()));
  }

  /**
   * Starts the PCs that are there at that time of the day, and plans who comes and goes after it.
   */
  private void open(long fromMillis) {
    Timeline timeline = site.timeline;
    evening.presentAt(fromMillis).stream()
        .forEach(
            number ->
                timeline.after(
                    timeline.random().nextLong(WATCH_MILLIS), site.pcs.get(number)::start));
    timeline.runFor(leadInMillis());
    for (Evening.Change change : evening.dozes()) {
      NightPc pc = site.pcs.get(change.pc());
      Runnable follow = () -> pc.dozes = change.event().bringsBack();
      if (change.millis() > fromMillis) {
        timeline.after(change.millis() - fromMillis, follow);
      } else {
        follow.run();
      }
    }
    for (Evening.Change change : evening.changes()) {
      NightPc pc = site.pcs.get(change.pc());
      if (change.millis() > fromMillis) {
        timeline.after(change.millis() - fromMillis, () -> pc.undergo(change.event()));
      }
    }
  }

  private JobStatus submit(NightSeat seat, String output, int priority) {
    Scenario.Job options = site.scenario.job();
    var job =
        SubmitJob.newBuilder()
            .addInputs(StoredHistory.FOLDER)
            .setOutput(output)
            .setKey(StoredHistory.KEY)
            .setPriority(priority)
            .setMaps(options.maps())
            .setIndependentKeys(true)
            .setEvenPartitions(true)
            .setPureMap(options.pure());
    job.getProgramBuilder()
        .setRecords(RecordKind.CSV_ROWS)
        .setDivisibleGroups(true)
        .setMemoryBytes(RiskCosts.TASK_MEMORY_BYTES);
    if (options.incremental() && priority == 0) {
      job.getIncrementalBuilder().setState(StateFile.PATH).setKey(StoredHistory.KEY).setFolds(true);
    }
    if (state != null) {
      job.addInputs(StoredHistory.TODAY);
    }
    if (options.reducers() > 0) {
      job.setReducers(options.reducers());
    }
    return seat.ask(JobRequest.newBuilder().setSubmit(job));
  }

  private static long liveHeapBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}

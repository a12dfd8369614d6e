package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.jobs.PhaseForecast.Estimate;
import org.deskfarm.core.jobs.PhaseForecast.Running;
import org.deskfarm.core.jobs.PhaseForecast.State;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskTimes;

/**
 * How far one running job has got, and how long it will take, by its own tasks and its last run.
 */
final class Forecast {
  /** Splits that are smaller than this on average all count alike. */
  private static final long SMALL_SPLIT_BYTES = 64_000;

  // Until a reduce has run, unless the job has run before.
  private static final double JAVA_MILLIS_PER_RECORD = 0.0001;
  private static final double SCRIPT_MILLIS_PER_RECORD = 0.0004;
  private static final double MILLIS_PER_REDUCE = 50;
  private static final double TRANSFER_MILLIS = 150;

  private static final double FIRST_SIGN = 0.05;
  private static final int SAMPLED_MAPS = 20;

  private final Job job;
  private final JobStatus lastRun;
  private final PhaseForecast maps = new PhaseForecast();
  private final PhaseForecast reduces = new PhaseForecast();
  private double millis;
  private long madeAt;
  private boolean known;
  private double progress;
  private long pendingTasks;

  /** {@code lastRun} is the default instance if the job has never committed. */
  Forecast(Job job, JobStatus lastRun, long now) {
    this.job = job;
    this.lastRun = lastRun;
    madeAt = now;
  }

  /** Only a lower bound, unless {@link #known}. */
  long millisLeft(long now) {
    return (long) Math.max(0, millis - (now - madeAt));
  }

  boolean known() {
    return known;
  }

  double progress() {
    return progress;
  }

  /** About how many more slots the job could use now. */
  long pendingTasks() {
    return pendingTasks;
  }

  void update(Iterable<Attempt> attempts, int slots, long now) {
    JobStatus status = job.history.status();
    List<Running> runningMaps = new ArrayList<>();
    List<Running> runningReduces = new ArrayList<>();
    Set<Long> seen = new HashSet<>();
    for (Attempt attempt : attempts) {
      TaskName task = attempt.task;
      boolean first = seen.add((long) Tasks.key(task) << Integer.SIZE | task.getBands());
      if (first && attempt.replaces == 0 && !task.getSample()) {
        (task.hasRange() ? runningReduces : runningMaps).add(running(attempt, now));
      }
    }
    State mapping = mapState(status, runningMaps);
    Estimate map = maps.update(mapping, slots, now);
    JobFigures figures = status.getFigures();
    millis =
        job.winners.mapsComplete() ? 0 : map.millis() + transfer(figures.getMapTimes(), mapping);
    known = map.known();
    pendingTasks = mapping.pendingTasks();
    double done = map.done();
    if (job.spec.getReducers() > 0) {
      State reducing = reduceState(status, runningReduces);
      Estimate reduce = reduces.update(reducing, slots, now);
      double mapTime = map.cost() / Math.min(slots, 1 / mapping.grain());
      double reduceTime = reduce.cost() / Math.min(slots, 1 / reducing.grain());
      done = (mapTime * done + reduceTime * reduce.done()) / Math.max(1, mapTime + reduceTime);
      boolean begun = reducing.doneTasks() > 0 || !runningReduces.isEmpty();
      // The last run knows of skew, which an even share for each range leaves out.
      double longest = lastRun.getFigures().getReduceTimes().getLongestRunMillis() * growth();
      millis += Math.max(reduce.millis(), begun ? 0 : longest);
      millis += transfer(figures.getReduceTimes(), reducing);
      pendingTasks += job.winners.mapsComplete() ? reducing.pendingTasks() : 0;
    }
    progress = Math.min(0.999, Math.max(progress, done));
    madeAt = now;
  }

  private State mapState(JobStatus status, List<Running> running) {
    int splits = Math.max(1, job.splits.count());
    int asked = job.spec.getMaps();
    return new State(
        bySize() ? (double) status.getMappedBytes() / status.getInputBytes() : job.winners.mapped(),
        (double) status.getFigures().getMapTimes().getRunMillis(),
        status.getMapsDone(),
        running,
        1.0 / (asked > 0 ? Math.min(asked, splits) : splits),
        lastRun.getFigures().getMapTimes().getRunMillis() * growth());
  }

  private State reduceState(JobStatus status, List<Running> running) {
    int ranges = ranges();
    double prior = lastRun.getFigures().getReduceTimes().getRunMillis() * growth();
    if (prior == 0) {
      double price =
          job.spec.getProgram().hasStreaming() ? SCRIPT_MILLIS_PER_RECORD : JAVA_MILLIS_PER_RECORD;
      // A usual price is a poor guide, so it gives way to the first sign of the real one.
      boolean seen =
          status.getRangesDone() > 0 || running.stream().anyMatch(r -> r.fraction() > FIRST_SIGN);
      prior = seen ? 0 : price * shuffledRecords(status) + MILLIS_PER_REDUCE * ranges;
    }
    return new State(
        (double) status.getRangesDone() / ranges,
        (double) status.getFigures().getReduceTimes().getRunMillis(),
        status.getRangesDone(),
        running,
        1.0 / ranges,
        prior);
  }

  /** How many there will be once all maps are done. */
  private double shuffledRecords(JobStatus status) {
    List<MapOutput> runs =
        job.winners.maps().stream()
            .limit(SAMPLED_MAPS)
            .flatMap(map -> map.getOutput().getRunsList().stream())
            .toList();
    double records = (double) runs.stream().mapToLong(MapOutput::getRecords).sum();
    double bytes = (double) runs.stream().mapToLong(run -> run.getObject().getSize()).sum();
    return bytes == 0
        ? 0
        : records / bytes * status.getFigures().getShuffleBytes() / job.winners.mapped();
  }

  private Running running(Attempt attempt, long now) {
    double share = share(attempt);
    if (attempt.stage == Stage.STORING || attempt.reported) {
      return new Running(share, 0, 0, true);
    } else if (attempt.stage != Stage.COMPUTING) {
      return new Running(share, 0, 0, false);
    }
    // A script's pipe takes some input at once, so progress counts only while it keeps rising.
    double rising = (double) (attempt.advancedAt - attempt.stageSince);
    boolean telling =
        attempt.fraction > 0 && attempt.fraction < 1 && now - attempt.advancedAt < rising;
    return new Running(
        share, (double) (now - attempt.stageSince), telling ? rising / attempt.fraction : 0, false);
  }

  private double share(Attempt attempt) {
    TaskName task = attempt.task;
    if (task.hasRange()) {
      return 1.0 / ranges();
    }
    double input =
        bySize()
            ? (double) attempt.weight / job.history.inputBytes()
            : (double) task.getSplitsCount() / job.splits.count();
    return input * Integer.bitCount(job.shuffle.bandsOf(task)) / job.shuffle.bands().size();
  }

  private int ranges() {
    return Math.max(1, job.shuffle.ranges().count());
  }

  private boolean bySize() {
    return job.history.inputBytes() > SMALL_SPLIT_BYTES * job.splits.count();
  }

  /** This run's size, over the last one's. */
  private double growth() {
    return job.splits.generators() > 0 || !bySize()
        ? (double) job.splits.count() / Math.max(1, lastRun.getSplits())
        : (double) job.history.inputBytes() / Math.max(1, lastRun.getInputBytes());
  }

  /** What a phase's last task takes besides computing. */
  private static double transfer(TaskTimes times, State phase) {
    return phase.doneTasks() == 0
        ? TRANSFER_MILLIS
        : (double) times.getStoreMillis() / phase.doneTasks();
  }
}

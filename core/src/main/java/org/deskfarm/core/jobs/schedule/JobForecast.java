package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.PhaseForecast;
import org.deskfarm.core.jobs.cluster.PhaseForecast.Estimate;
import org.deskfarm.core.jobs.cluster.PhaseForecast.Running;
import org.deskfarm.core.jobs.cluster.PhaseForecast.State;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskTimes;

/**
 * How far one running job has got, and how long it will take, by its own tasks and its last run.
 */
final class JobForecast {
  /** Splits that are smaller than this on average all count alike. */
  private static final long SMALL_SPLIT_BYTES = 64_000;

  // Until a reduce has run, unless the job has run before.
  private static final double JAVA_MILLIS_PER_RECORD = 0.0001;
  private static final double SCRIPT_MILLIS_PER_RECORD = 0.0004;
  private static final double MILLIS_PER_BYTE = 0.000_01;
  private static final double MILLIS_PER_REDUCE = 50;
  private static final double STORE_MILLIS = 150;

  /** What the risk job's reduces take over its maps, on any PC. */
  private static final double USUAL_REDUCES_OVER_MAPS = 0.7;

  /** A far smaller run left most slots idle, so its time on the clock doesn't scale. */
  private static final double MOST_GROWTH = 2;

  private static final double FIRST_SIGN = 0.05;
  private static final int SAMPLED_MAPS = 20;

  private final LoggedJob job;
  private final RangeSizes sizes;
  private final JobStatus lastRun;
  private final PhaseForecast maps = new PhaseForecast();
  private final PhaseForecast reduces = new PhaseForecast();

  // As of the last update: the share of the input that is to be mapped, and all ranges' weights.
  private double fresh;
  private double reduceWeight;

  private double millis;
  private long madeAt;
  private boolean known;
  private double progress;
  private long pendingTasks;

  /** {@code lastRun} is the default instance if the job has never committed. */
  JobForecast(LoggedJob job, RangeSizes sizes, JobStatus lastRun, long now) {
    this.job = job;
    this.sizes = sizes;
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
    fresh = freshShare(status);
    long[] weights =
        IntStream.range(0, job.winners.reduceTasks()).mapToLong(this::weight).toArray();
    reduceWeight = (double) Math.max(1, Arrays.stream(weights).sum());
    Map<TaskName, Running> byMap = new LinkedHashMap<>();
    Map<TaskName, Running> byReduce = new LinkedHashMap<>();
    List<Attempt> storing = new ArrayList<>();
    for (Attempt attempt : attempts) {
      TaskName task = attempt.task;
      if (attempt.replaces == 0 && !task.getSample()) {
        if (attempt.stage == Stage.STORING || attempt.reported) {
          storing.add(attempt);
        }
        (task.hasRange() ? byReduce : byMap).merge(task, running(attempt, now), Running::sooner);
      }
    }
    List<Running> runningMaps = List.copyOf(byMap.values());
    List<Running> runningReduces = List.copyOf(byReduce.values());
    State mapping = mapState(status, runningMaps, storing);
    Estimate map = maps.update(mapping, slots, now);
    millis = job.winners.mapsComplete() ? 0 : map.millis();
    known = map.known();
    pendingTasks = mapping.pendingTasks();
    double done = map.done();
    if (job.spec.getReducers() > 0) {
      State reducing = reduceState(status, runningReduces, storing, weights, map.cost());
      Estimate reduce = reduces.update(reducing, slots, now);
      double mapTime = map.cost() / Math.min(slots, 1 / mapping.grain());
      double reduceTime = reduce.cost() / Math.min(slots, 1 / reducing.grain());
      done = (mapTime * done + reduceTime * reduce.done()) / Math.max(1, mapTime + reduceTime);
      boolean begun =
          reducing.doneTasks() > 0 || runningReduces.stream().anyMatch(r -> r.millis() > 0);
      double largest = (double) Arrays.stream(weights).max().orElse(0) / reduceWeight;
      boolean alike = lastRun.getJob() != 0 && growth() <= MOST_GROWTH;
      double least = alike ? lastReducingMillis() * growth() : largest * reduce.cost();
      millis += Math.max(reduce.millis(), begun ? 0 : least);
      pendingTasks += job.winners.mapsComplete() ? reducing.pendingTasks() : 0;
    }
    progress = Math.min(0.999, Math.max(progress, done));
    madeAt = now;
  }

  private State mapState(JobStatus status, List<Running> running, List<Attempt> storing) {
    int splits = Math.max(1, job.splits.count());
    int asked = job.spec.getMaps();
    double mapped =
        bySize() ? (double) status.getMappedBytes() / status.getInputBytes() : job.winners.mapped();
    double done = Math.max(0, 1 - (1 - mapped) / fresh);
    JobFigures figures = status.getFigures();
    double output =
        job.spec.getReducers() > 0
            ? fresh * figures.getShuffleBytes() / mapped
            : figures.getOutputBytes() / done;
    return new State(
        done,
        sentShare(storing, false, output),
        (double) status.getFigures().getMapTimes().getRunMillis(),
        status.getMapsDone(),
        running,
        1 / Math.max(1, fresh * (asked > 0 ? Math.min(asked, splits) : splits)),
        lastRun.getFigures().getMapTimes().getRunMillis() * growth() * fresh / freshShare(lastRun),
        storeMillis(status.getFigures().getMapTimes(), status.getMapsDone()));
  }

  private State reduceState(
      JobStatus status,
      List<Running> running,
      List<Attempt> storing,
      long[] weights,
      double mapCost) {
    int ranges = ranges();
    double prior = lastRun.getFigures().getReduceTimes().getRunMillis() * growth();
    if (prior == 0) {
      double price =
          job.spec.getProgram().hasStreaming() ? SCRIPT_MILLIS_PER_RECORD : JAVA_MILLIS_PER_RECORD;
      // A usual price is a poor guide, so it gives way to the first sign of the real one.
      boolean seen =
          status.getRangesDone() > 0 || running.stream().anyMatch(r -> r.fraction() > FIRST_SIGN);
      double bytes = status.getFigures().getShuffleBytes() / Math.max(1e-9, job.winners.mapped());
      double usual = bytes * (MILLIS_PER_BYTE + price * recordsPerByte());
      // Slow maps may mean slow PCs, or only a slow mapper, so they count for half.
      double byMaps = Math.max(usual, USUAL_REDUCES_OVER_MAPS * mapCost);
      prior = seen ? 0 : Math.sqrt(usual * byMaps) + MILLIS_PER_REDUCE * ranges;
    }
    long won = job.winners.reduces().stream().mapToLong(r -> weights[r.getTask().getRange()]).sum();
    return new State(
        won / reduceWeight,
        sentShare(storing, true, status.getFigures().getOutputBytes() * reduceWeight / won),
        (double) status.getFigures().getReduceTimes().getRunMillis(),
        status.getRangesDone(),
        running,
        1.0 / ranges,
        prior,
        storeMillis(status.getFigures().getReduceTimes(), status.getRangesDone()));
  }

  /** {@code outputBytes} is all that the phase will store, and no number until a task has won. */
  private double sentShare(List<Attempt> storing, boolean reduces, double outputBytes) {
    Map<TaskName, Double> byTask = new LinkedHashMap<>();
    for (Attempt attempt : storing) {
      if (attempt.task.hasRange() == reduces && outputBytes > 0) {
        double sent = attempt.reported ? 1 : attempt.sentBytes() / outputBytes;
        byTask.merge(attempt.task, Math.min(share(attempt), sent), Math::max);
      }
    }
    return byTask.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private double recordsPerByte() {
    List<MapOutput> runs =
        job.winners.maps().stream()
            .limit(SAMPLED_MAPS)
            .flatMap(map -> map.getOutput().getRunsList().stream())
            .toList();
    double records = (double) runs.stream().mapToLong(MapOutput::getRecords).sum();
    double bytes = (double) runs.stream().mapToLong(run -> run.getObject().getSize()).sum();
    return bytes == 0 ? 0 : records / bytes;
  }

  private Running running(Attempt attempt, long now) {
    double share = share(attempt);
    if (attempt.stage == Stage.STORING || attempt.reported) {
      return new Running(share, 0, 0, true);
    } else if (attempt.stage != Stage.COMPUTING) {
      return new Running(share, 0, 0, false);
    }
    return attempt.rate.running(share, now);
  }

  private double share(Attempt attempt) {
    TaskName task = attempt.task;
    if (task.hasRange()) {
      return weight(task.getRange()) / reduceWeight;
    }
    double input =
        bySize()
            ? (double) attempt.weight / job.history.inputBytes()
            : (double) task.getSplitsCount() / job.splits.count();
    double bands =
        (double) Integer.bitCount(job.shuffle.bandsOf(task)) / job.shuffle.bands().size();
    return input * bands / fresh;
  }

  private long weight(int range) {
    return SMALL_SPLIT_BYTES + (job.shuffle.laidOut() ? sizes.bytes(range) : 0);
  }

  /** The part of a job's input that it has to map, since no kept run stands for it. Never 0. */
  private static double freshShare(JobStatus status) {
    double input = (double) Math.max(1, status.getInputBytes());
    return Math.max(1, input - status.getFigures().getReusedInputBytes()) / input;
  }

  /** This takes in skew, disks and links, which the reduces' own times leave out. */
  private long lastReducingMillis() {
    JobFigures last = lastRun.getFigures();
    return lastRun.getElapsedMillis()
        - last.getMapsDoneMillis()
        - last.getStalledMillis()
        - last.getSuspendedMillis()
        - last.getOutageMillis()
        - last.getQueuedMillis();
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

  private static double storeMillis(TaskTimes times, int tasks) {
    return tasks == 0 ? STORE_MILLIS : (double) times.getStoreMillis() / tasks;
  }
}

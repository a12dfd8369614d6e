package org.deskfarm.core.jobs.layout;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.TreeSet;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.KeySample;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * Samples a job's keys before its maps start, and takes their quantiles as its ranges. Each sample
 * task maps a little of several splits that are drawn from the whole input. A poor sample costs
 * only balance, so nothing is retried, and stragglers are not waited for.
 */
public final class Sampler {
  /** Reduces of more input than this repay a whole sample. */
  public static final long LONG_REDUCE_INPUT = 1_000_000_000;

  private static final int MOST_TASKS = 256;
  private static final int MOST_SPLITS_PER_TASK = 16;

  /** A range's size is then known to about a tenth, even without pooling. */
  private static final int KEYS_PER_RANGE = 100;

  private static final int MOST_KEYS = 300_000;

  /** With so many in, the last quarter isn't worth every slot's wait. */
  private static final int AMPLE_TASKS = 100;

  private static final int FEWEST_TELLING_TASKS = 32;
  private static final int MOST_DRAWS = 64;
  private static final long LONGEST_MILLIS = 30_000;

  /** A smaller range would cost more to start than to reduce. */
  private static final double LEAST_RANGE_BYTES = 1_000_000;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final SplitIndex index;
  private final IntSet drawn = new IntOpenHashSet();

  private SampledKeys keys;

  private double inputBytes;
  private double emittedBytes;
  private int running;
  private int finished;
  private long startedAt = Long.MAX_VALUE;
  private long deadline = Long.MAX_VALUE;

  public Sampler(LoggedJob job, SchedulerContext context, SplitIndex index) {
    this.job = job;
    this.context = context;
    this.index = index;
    keys = noKeys();
  }

  public boolean hasWork() {
    return running + finished < tasks();
  }

  public boolean finished() {
    return finished >= tasks()
        || (running == 0 && drawn.size() == job.splits.count())
        || context.now() >= deadline
        || (finished >= FEWEST_TELLING_TASKS && needsNoCuts());
  }

  /** Every slot waits for the sample, and that there is nothing to cut is plain early. */
  private boolean needsNoCuts() {
    int wanted = job.shuffle.wantedRanges();
    return job.spec.getReducers() >= wanted
        && job.history.inputBytes() <= job.spec.getReducers() * LONG_REDUCE_INPUT
        && keys.showsNoBusyGroup(emittedBytes / wanted);
  }

  public int keysPerTask() {
    return Math.ceilDiv(Math.min(KEYS_PER_RANGE * job.shuffle.wantedRanges(), MOST_KEYS), tasks());
  }

  /** A task of splits that the peer holds if {@code local}, and otherwise of any. */
  public @Nullable TaskName next(WorkerState worker, Backlog backlog, boolean local) {
    int[] held = local && hasWork() ? index.near(worker, backlog) : new int[0];
    int choices = local ? held.length : job.splits.count();
    if (!hasWork() || choices == 0) {
      return null;
    }
    int wanted = local ? Math.clamp(job.splits.count() / tasks(), 1, MOST_SPLITS_PER_TASK) : 1;
    var splits = new TreeSet<Integer>();
    for (int draws = 0; draws < MOST_DRAWS && splits.size() < wanted; draws++) {
      int choice = context.loop.random().nextInt(choices);
      int split = local ? held[choice] : choice;
      if (!drawn.contains(split) && index.readable(split)) {
        splits.add(split);
      }
    }
    return splits.isEmpty()
        ? null
        : TaskName.newBuilder().setSample(true).addAllSplits(splits).build();
  }

  public void started(TaskName task) {
    drawn.addAll(task.getSplitsList());
    running++;
    startedAt = Math.min(startedAt, context.now());
    deadline = Math.min(deadline, startedAt + LONGEST_MILLIS);
  }

  public void ended() {
    running--;
  }

  /** A task that failed gives an empty sample. The job's maps will show what is wrong. */
  public void reported(KeySample sample, long taskBytes) {
    finished++;
    if (2 * finished >= tasks()) {
      deadline = Math.min(deadline, 2 * context.now() - startedAt);
    }
    if (finished >= AMPLE_TASKS && 4 * finished >= 3 * tasks()) {
      deadline = context.now();
    }
    if (sample.getKeysCount() > 0) {
      // A generator has no input to say how much of its task the sample was.
      double scale = sample.getInputBytes() == 0 ? 1 : (double) taskBytes / sample.getInputBytes();
      double emitted = scale * sample.getEmittedBytes();
      inputBytes += sample.getInputBytes() == 0 ? 0 : taskBytes;
      emittedBytes += emitted;
      sample.getKeysList().stream()
          .filter(key -> key.getPartition() >= 0 && key.getPartition() < job.spec.getReducers())
          .filter(key -> key.getGroupBytes() >= 0 && key.getGroupBytes() <= key.getKey().size())
          .forEach(key -> keys.add(key, emitted / sample.getKeysCount()));
    }
  }

  /** Bytes of shuffle for each byte of input. */
  public OptionalDouble expansion() {
    return inputBytes == 0 ? OptionalDouble.empty() : OptionalDouble.of(emittedBytes / inputBytes);
  }

  /** To be asked once, since the sample is then dropped. */
  public List<Boundary> boundaries() {
    double least = LEAST_RANGE_BYTES * inputBytes / Math.max(1, job.history.inputBytes());
    double share = Math.max(emittedBytes / Math.max(1, job.shuffle.wantedRanges()), least);
    List<Boundary> boundaries = share > 0 && !needsNoCuts() ? keys.boundaries(share) : List.of();
    keys = noKeys();
    // A PC with bad memory may have sent places that contradict the others.
    return KeyRanges.valid(job.spec.getReducers(), boundaries) ? boundaries : List.of();
  }

  private SampledKeys noKeys() {
    return new SampledKeys(job.spec.getReducers(), job.spec.getEvenPartitions());
  }

  private int tasks() {
    return job.shuffle.wantedRanges() == 0
        ? 0
        : Math.min(Math.clamp(context.slots(), 1, MOST_TASKS), job.splits.count());
  }
}

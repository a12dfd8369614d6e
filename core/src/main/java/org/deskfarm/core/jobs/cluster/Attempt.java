package org.deskfarm.core.jobs.cluster;

import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.Span;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;

/** One try at a task, in the leader's memory. */
public final class Attempt {
  /** A transfer that has not moved for so long is stuck. */
  public static final long STUCK_MILLIS = 60_000;

  /** An attempt that has been fetching for longer than this is not about to need a slot. */
  private static final long PROMPT_FETCH_MILLIS = 500;

  /** Even a large office has had a heartbeat by then. */
  private static final long FIRST_REPORT_MILLIS = 5_000;

  private static final long LASTING_MILLIS = 2_000;

  /** A task that seemed about to end should have done so by then. */
  private static final long OVERTAKING_MILLIS = 1_500;

  private static final long LARGE_MAP_BYTES = 1_500_000_000;

  public final long id;
  public final long job;
  final long memory;
  public final TaskName task;

  /** When it was ordered. A leased map begins some seconds later. */
  public final long givenAt;

  public long startedAt;

  /** Its peer tells of it with heartbeats, and not as things happen. */
  public boolean leased;

  /** Its peer has been told to begin it ahead of the rest of its lease. */
  public boolean hurried;

  /** The winning attempt that this one is to replace, or 0. */
  public final long replaces;

  /** It was given before its slot was free, and others may overtake it. */
  public boolean ahead;

  /** A passing job was given it behind another job's task, which seemed about to end. */
  public boolean overtaking;

  public WorkerState worker;
  public Stage stage = Stage.FETCHING;
  public float fraction;
  public long stageSince;
  public long advancedAt;

  /** When it last had a known reason to stand still. */
  public long excusedAt = Long.MIN_VALUE;

  /** Of use while it computes. */
  public ProgressRate rate;

  /** Its result is on the way into the log, and no longer depends on its host. */
  public boolean reported;

  /** What it has yet to send to other floors: an estimate, until it has computed. */
  public long crossingBytes;

  /** The weight of a map's splits. */
  public long weight;

  /** Of its input, what its peer's machine held. */
  public long localBytes;

  /** Its floor lacked its input. */
  public boolean foreign;

  /** If it is late, it is divided among many peers and not backed up. */
  public boolean divisible;

  /** Why it ended, if it did so without a result. */
  public Span.Outcome setback = Span.Outcome.DROPPED;

  private long movedBytes;

  /** Of those, its input. */
  private long fetchedBytes;

  private boolean heardOf;

  public Attempt(
      long id, long job, long memory, TaskName task, WorkerState worker, long replaces, long now) {
    this.id = id;
    this.job = job;
    this.memory = memory;
    this.task = task;
    this.worker = worker;
    this.replaces = replaces;
    givenAt = now;
    startedAt = now;
    stageSince = now;
    advancedAt = now;
    rate = new ProgressRate(now);
  }

  /** A leased map has been heard of for the first time. */
  public void began(long at) {
    startedAt = Math.max(givenAt, at);
    stageSince = startedAt;
    advancedAt = startedAt;
  }

  /** The time at which to judge it. A leased map may have ended since the last heartbeat. */
  public long asOf(long now) {
    return leased && !worker.session.late(now) ? worker.session.heardAt() : now;
  }

  public void update(AttemptProgress progress, long now) {
    if (progress.getStage() != stage) {
      stageSince = now;
      rate = new ProgressRate(now - progress.getStageMillis());
    }
    if (progress.getStage() != stage
        || progress.getFraction() != fraction
        || progress.getMovedBytes() != movedBytes) {
      advancedAt = now;
    }
    rate.update(progress.getFraction(), now - progress.getFractionMillis());
    heardOf = true;
    stage = progress.getStage();
    fraction = progress.getFraction();
    movedBytes = progress.getMovedBytes();
    fetchedBytes = stage == Stage.STORING ? fetchedBytes : movedBytes;
    crossingBytes = stage == Stage.STORING ? progress.getCrossingBytes() : crossingBytes;
  }

  /** Whether it holds a slot or soon will. Waiting reducers don't, so they can't starve maps. */
  public boolean needsSlot(long now) {
    return switch (stage) {
      // A task whose input was there is running by now, though the next heartbeat has yet to say
      // so.
      case FETCHING ->
          now - startedAt
                  < (task.hasRange() && !heardOf ? FIRST_REPORT_MILLIS : PROMPT_FETCH_MILLIS)
              || 2 * localBytes > weight;
      case QUEUED, COMPUTING -> true;
      case STORING, UNRECOGNIZED -> false;
    };
  }

  /** Whether it was queued as a short task, and has not proved to be a long one. */
  public boolean soonMakesWay(long now) {
    return ahead && !lasts(now);
  }

  boolean lasts(long now) {
    return stage == Stage.COMPUTING && now - stageSince > LASTING_MILLIS;
  }

  /** Whether it is queued behind other jobs' tasks that may last any time. */
  public boolean overtaken(long now) {
    boolean impatient = ahead || (overtaking && now - stageSince > OVERTAKING_MILLIS);
    return impatient && stage == Stage.QUEUED && worker.heldByOtherJobs(job, now);
  }

  public boolean stuck(long now) {
    return (stage == Stage.FETCHING || stage == Stage.STORING) && stillMillis(now) > STUCK_MILLIS;
  }

  /** For how long it has stood still with no known reason. */
  public long stillMillis(long now) {
    return now - Math.max(advancedAt, excusedAt);
  }

  /** Whether it has so many splits that it takes many seconds to fetch, to map and to store. */
  public boolean isLargeMap() {
    return weight >= LARGE_MAP_BYTES && task.getSplitsCount() > 1;
  }

  /** How much of its output is on its way; too much if its fetching fell between two reports. */
  public long sentBytes() {
    return Math.max(0, movedBytes - fetchedBytes);
  }

  /**
   * Until it has computed, if that was to take {@code wholeMillis}. One that is overdue is late.
   */
  public double millisLeft(double wholeMillis, long now) {
    if (stage != Stage.COMPUTING) {
      return (1 - computed()) * wholeMillis;
    }
    double spent = (double) rate.spentMillis(now);
    return spent <= wholeMillis
        ? wholeMillis - spent
        : fraction > 0 ? spent * (1 - fraction) / fraction : spent;
  }

  /** How much of its computing is done, from 0 to 1. */
  public double computed() {
    return switch (stage) {
      case COMPUTING -> fraction;
      case STORING -> 1;
      case FETCHING, QUEUED, UNRECOGNIZED -> 0;
    };
  }
}

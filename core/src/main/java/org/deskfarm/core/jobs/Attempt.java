package org.deskfarm.core.jobs;

import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.Span;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;

/** One try at a task, in the leader's memory. */
final class Attempt {
  /** An attempt that has been fetching for longer than this is not about to need a slot. */
  private static final long PROMPT_FETCH_MILLIS = 500;

  final long id;
  final long job;
  final long memory;
  final TaskName task;
  final long startedAt;

  /** The winning attempt that this one is to replace, or 0. */
  final long replaces;

  WorkerState worker;
  Stage stage = Stage.FETCHING;
  float fraction;
  long stageSince;
  long advancedAt;

  /** When it last had a known reason to stand still. */
  long excusedAt = Long.MIN_VALUE;

  /** Of use while it computes. */
  ProgressRate rate;

  /** Its result is on the way into the log, and no longer depends on its host. */
  boolean reported;

  /** What it has yet to send to other floors: an estimate, until it has computed. */
  long crossingBytes;

  /** The weight of a map's splits. */
  long weight;

  /** Of its input, what its peer held. */
  long localBytes;

  /** Its floor lacked its input. */
  boolean foreign;

  /** Why it ended, if it did so without a result. */
  Span.Outcome setback = Span.Outcome.DROPPED;

  private long movedBytes;

  Attempt(
      long id, long job, long memory, TaskName task, WorkerState worker, long replaces, long now) {
    this.id = id;
    this.job = job;
    this.memory = memory;
    this.task = task;
    this.worker = worker;
    this.replaces = replaces;
    startedAt = now;
    stageSince = now;
    advancedAt = now;
    rate = new ProgressRate(now);
  }

  void update(AttemptProgress progress, long now) {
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
    stage = progress.getStage();
    fraction = progress.getFraction();
    movedBytes = progress.getMovedBytes();
    crossingBytes = stage == Stage.STORING ? progress.getCrossingBytes() : crossingBytes;
  }

  /** Whether it holds a slot or soon will. Waiting reducers don't, so they can't starve maps. */
  boolean needsSlot(long now) {
    return switch (stage) {
      // A map of local input is running by now, though the next heartbeat has yet to say so.
      case FETCHING -> now - startedAt < PROMPT_FETCH_MILLIS || 2 * localBytes > weight;
      case QUEUED, COMPUTING -> true;
      case STORING, UNRECOGNIZED -> false;
    };
  }

  /** How much of its computing is done, from 0 to 1. */
  double computed() {
    return switch (stage) {
      case COMPUTING -> fraction;
      case STORING -> 1;
      case FETCHING, QUEUED, UNRECOGNIZED -> 0;
    };
  }
}

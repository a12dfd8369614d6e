package org.deskfarm.core.jobs.cluster;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.jobs.time.Timekeeper;
import org.deskfarm.format.wire.JobTimeline;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.Span;
import org.deskfarm.format.wire.Stage;

/** The latest attempts that ended under this leader, for the dashboard's timelines. */
public final class AttemptTimeline {
  /** Twice the tasks of a large job. It also bounds the running attempts in one answer. */
  private static final int KEPT = 20_000;

  private record Entry(
      long job,
      long attempt,
      String task,
      String peer,
      long start,
      long end,
      Span.Outcome outcome) {}

  private final Loop loop;
  private final Timekeeper times;
  private final Deque<Entry> ended = new ArrayDeque<>();

  AttemptTimeline(Loop loop, Timekeeper times) {
    this.times = times;
    this.loop = loop;
  }

  public void ended(Attempt attempt) {
    if (ended.size() == KEPT) {
      ended.removeFirst();
    }
    ended.addLast(entry(attempt, attempt.reported ? Span.Outcome.FINISHED : attempt.setback));
    boolean dropped = attempt.setback == Span.Outcome.DROPPED;
    if (!attempt.reported && (!dropped || attempt.stage == Stage.COMPUTING)) {
      times
          .repeats(attempt.job)
          .note(
              attempt.task,
              dropped ? Repeat.AFTER_DELAY : Repeat.AFTER_FAULT,
              attempt.worker.name(),
              attempt.setback == Span.Outcome.DEPARTED,
              attempt.startedAt);
    }
  }

  public JobTimeline timeline(JobHistory history, Collection<Attempt> running) {
    long submitted = loop.now() - (loop.wallClock() - history.status().getSubmittedMillis());
    var timeline = JobTimeline.newBuilder();
    Stream.concat(
            ended.stream().filter(entry -> StageIds.shown(entry.job) == history.id()),
            running.stream().limit(KEPT).map(attempt -> entry(attempt, Span.Outcome.RUNNING)))
        .forEach(
            entry ->
                timeline
                    .addSpansBuilder()
                    .setAttempt(entry.attempt)
                    .setTask(entry.task)
                    .setStage(StageIds.isStage(entry.job) ? entry.job : 0)
                    .setPeer(entry.peer)
                    .setStartMillis(entry.start - submitted)
                    .setEndMillis(entry.end - submitted)
                    .setOutcome(entry.outcome));
    return timeline.build();
  }

  private Entry entry(Attempt attempt, Span.Outcome outcome) {
    return new Entry(
        attempt.job,
        attempt.id,
        Tasks.label(attempt.task),
        attempt.worker.name(),
        attempt.startedAt,
        loop.now(),
        outcome);
  }
}

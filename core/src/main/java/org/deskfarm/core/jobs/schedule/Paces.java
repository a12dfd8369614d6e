package org.deskfarm.core.jobs.schedule;

import java.util.HashMap;
import java.util.Map;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.WorkerState;

/**
 * How slowly each peer has computed one job's tasks, beside the peers that ran such tasks at the
 * same time. Means are geometric, so that one heavy task doesn't make a slow peer.
 */
final class Paces {
  /** A peer's pace is of about so many of its latest tasks. */
  private static final int TASKS_REMEMBERED = 20;

  /** Every peer is taken to have begun with this much of a task at the usual pace. */
  private static final double TASKS_ASSUMED = 0.5;

  /** A shorter time says more about the task's start than about the peer. */
  private static final long LEAST_MILLIS = 20;

  private static final class Mean {
    private double sum;
    private double count;

    void add(double value, int remembered) {
      double kept = 1 - 1.0 / remembered;
      sum = kept * sum + value;
      count = kept * count + 1;
    }
  }

  private final Map<WorkerState, Mean> ofPeer = new HashMap<>();
  private final Mean maps = new Mean();
  private final Mean reduces = new Mean();

  /** A peer's first task ran in a cold worker, and doesn't count. */
  void finished(Attempt attempt, long bytes, long runMillis, int slots) {
    Mean own = ofPeer.putIfAbsent(attempt.worker, new Mean());
    if (own != null) {
      double pace = StrictMath.log((double) Math.max(LEAST_MILLIS, runMillis) / Math.max(1, bytes));
      Mean usual = attempt.task.hasRange() ? reduces : maps;
      usual.add(pace, Math.max(TASKS_REMEMBERED, slots));
      own.add(pace - usual.sum / usual.count, TASKS_REMEMBERED);
    }
  }

  /** 1 for most peers, and 2 for one that takes twice as long. */
  double slowness(WorkerState worker) {
    Mean own = ofPeer.get(worker);
    return own == null ? 1 : StrictMath.exp(own.sum / (own.count + TASKS_ASSUMED));
  }

  boolean knows(WorkerState worker) {
    Mean own = ofPeer.get(worker);
    return own != null && own.count > 0;
  }

  void left(WorkerState worker) {
    ofPeer.remove(worker);
  }
}

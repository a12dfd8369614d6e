package org.deskfarm.core.jobs.schedule;

import java.util.HashMap;
import java.util.Map;

/**
 * How slowly each peer will reduce, by how it has computed one job's tasks beside the peers that
 * ran such tasks at the same time. Means are geometric, so that one heavy task doesn't make a slow
 * peer.
 */
final class Paces<P> {
  /** A peer's pace is of about so many of its latest tasks. */
  private static final int TASKS_REMEMBERED = 20;

  /** Every peer is taken to have begun with this much of a task at the usual pace. */
  private static final double TASKS_ASSUMED = 0.5;

  /** A shorter time says more about the task's start than about the peer. */
  private static final long LEAST_MILLIS = 20;

  /**
   * A map shares its cores with the shuffle, which some PCs carry more of, and which is over by the
   * reduces. So this part of a peer's difference from the others in the maps doesn't last.
   */
  private static final double PASSING_PART = 0.6;

  /** What goes beyond that is the PC's own. */
  private static final double MOST_PASSING = StrictMath.log(1.6);

  /** One reduce varies more than PCs do, so a peer's maps count for as much as this many. */
  private static final double REDUCES_LIKE_THE_MAPS = 2;

  private record Own(Mean maps, Mean reduces) {}

  private static final class Mean {
    private double sum;
    private double count;

    void add(double value, int remembered) {
      double kept = 1 - 1.0 / remembered;
      sum = kept * sum + value;
      count = kept * count + 1;
    }
  }

  private final Map<P, Own> ofPeer = new HashMap<>();
  private final Mean maps = new Mean();
  private final Mean reduces = new Mean();

  /** A peer's first task ran in a cold worker, and doesn't count. */
  void finished(P peer, boolean reduce, long bytes, long runMillis, int slots) {
    Own own = ofPeer.putIfAbsent(peer, new Own(new Mean(), new Mean()));
    if (own != null) {
      double pace = StrictMath.log((double) Math.max(LEAST_MILLIS, runMillis) / Math.max(1, bytes));
      Mean usual = reduce ? reduces : maps;
      usual.add(pace, Math.max(TASKS_REMEMBERED, slots));
      (reduce ? own.reduces : own.maps).add(pace - usual.sum / usual.count, TASKS_REMEMBERED);
    }
  }

  /** 1 for most peers, and 2 for one that takes twice as long. */
  double slowness(P peer) {
    Own own = ofPeer.get(peer);
    if (own == null) {
      return 1;
    }
    double inMaps = own.maps.sum / (own.maps.count + TASKS_ASSUMED);
    double lasting = inMaps - Math.clamp(PASSING_PART * inMaps, -MOST_PASSING, MOST_PASSING);
    double weight = Math.min(REDUCES_LIKE_THE_MAPS, own.maps.count + TASKS_ASSUMED);
    return StrictMath.exp((weight * lasting + own.reduces.sum) / (weight + own.reduces.count));
  }

  boolean knows(P peer) {
    Own own = ofPeer.get(peer);
    return own != null && own.maps.count + own.reduces.count > 0;
  }

  void left(P peer) {
    ofPeer.remove(peer);
  }
}

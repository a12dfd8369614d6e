package org.deskfarm.core.store;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.time.Duration;
import java.util.Arrays;
import org.deskfarm.format.wire.HabitsFact;
import org.deskfarm.format.wire.StoreFact;

/**
 * Learns when jobs run, and which peers are away then. A moment counts by the bytes that jobs are
 * reading, so the big nightly job outweighs any number of small ones. The reasons for these numbers
 * are in journal/habits.md.
 */
final class AvailabilityHistory {
  /** The share of job time that a peer is taken to miss until it has a record. */
  static final double UNKNOWN = 0.5;

  /** Far enough above an office's usual absence that chance alone seldom takes a peer there. */
  private static final double USUALLY_AWAY = 0.75;

  /** How much each day's record counts, against all the earlier ones. */
  private static final double DAY_WEIGHT = 1.0 / 8;

  /** Jobs are due if this hour and the next two have had this share of the work. */
  private static final double DUE_SHARE = 0.25;

  private static final int DUE_HOURS = 3;
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final StoreClock clock;
  private final Peers peers;
  private final double[] workByHour = new double[24];
  private double workToday;

  AvailabilityHistory(StoreClock clock, Peers peers) {
    this.clock = clock;
    this.peers = peers;
  }

  static boolean usuallyAway(Peer peer) {
    return peer.missedUsually > USUALLY_AWAY;
  }

  /** True too while no job has ever run. */
  boolean jobsDue() {
    double soon = 0;
    for (int ahead = 0; ahead < DUE_HOURS; ahead++) {
      soon += workByHour[hour(ahead)];
    }
    return soon >= DUE_SHARE * Arrays.stream(workByHour).sum();
  }

  /** Called once the clock has advanced by {@code millis}. */
  void timePassed(long millis, long bytesBeingRead) {
    double work = (double) millis * bytesBeingRead;
    if (work > 0) {
      workByHour[hour(0)] += work;
      workToday += work;
      peers.all().forEach(peer -> peer.missedToday += peer.away ? work : 0);
    }
    if (workToday > 0 && clock.elapsed % DAY_MILLIS < millis) {
      for (Peer peer : peers.all()) {
        peer.missedUsually += DAY_WEIGHT * (peer.missedToday / workToday - peer.missedUsually);
        peer.missedToday = 0;
      }
      Arrays.setAll(workByHour, hour -> workByHour[hour] * (1 - DAY_WEIGHT));
      workToday = 0;
    }
  }

  void save(Snapshot.Writer out) {
    var fact = HabitsFact.newBuilder().addAllWorkByHour(DoubleArrayList.wrap(workByHour));
    out.add(StoreFact.newBuilder().setHabits(fact.setWorkToday(workToday)));
  }

  void load(Snapshot.Reader in) {
    HabitsFact fact = in.next().getHabits();
    Arrays.setAll(workByHour, fact::getWorkByHour);
    workToday = fact.getWorkToday();
  }

  private int hour(int ahead) {
    return Math.floorMod(clock.date / HOUR_MILLIS + ahead, workByHour.length);
  }
}

package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.wire.HabitsFact;
import org.deskfarm.format.wire.StoreFact;

/**
 * Learns when jobs run, which peers are away then, which stay when most go, and what clients read.
 * A moment counts by the bytes that jobs are reading, so the big nightly job outweighs any number
 * of small ones. The reasons for these numbers are in journal/habits.md.
 */
public final class AvailabilityHistory {
  /** The share of job time that a peer is taken to miss until it has a record. */
  static final double UNKNOWN = 0.5;

  /** Far enough above an office's usual absence that chance alone seldom takes a peer there. */
  private static final double USUALLY_AWAY = 0.75;

  /** How much each day's record counts, against all the earlier ones. */
  private static final double DAY_WEIGHT = 1.0 / 8;

  /** An hour is one of the jobs' usual ones if it has had this share of the work. */
  private static final double DUE_SHARE = 0.25;

  /** With more than this share of the peers away, it is taken to be a working day. */
  private static final double AWAY_BY_DAY = 0.6;

  /** Short of this share it counts for less, since it may be a night with many PCs off. */
  private static final double SURELY_BY_DAY = 0.75;

  /** About two working days. */
  private static final double DAY_MEMORY_MILLIS = 16 * 3_600_000.0;

  private static final int MOST_READS = 16_384;
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  public final JobStarts starts = new JobStarts();
  public final WakingRecord waking = new WakingRecord();

  private final StoreClock clock;
  private final Peers peers;
  private final double[] workByHour = new double[24];
  private double workToday;
  private final LongLinkedOpenHashSet reads = new LongLinkedOpenHashSet();

  AvailabilityHistory(StoreClock clock, Peers peers) {
    this.clock = clock;
    this.peers = peers;
  }

  public static boolean usuallyAway(PeerRecord peer) {
    return peer.missedUsually > USUALLY_AWAY;
  }

  /** Whether it has been there for at least half of the jobs' work so far, today's included. */
  public boolean attends(PeerRecord peer) {
    double today = workToday == 0 ? peer.missedUsually : peer.missedToday / workToday;
    return peer.missedUsually + DAY_WEIGHT * (today - peer.missedUsually) <= UNKNOWN;
  }

  public static boolean staysByDay(PeerRecord peer) {
    return peer.presentByDay > 0.5;
  }

  /** The same, as far as one working day can show it. */
  public static boolean mayStayByDay(PeerRecord peer) {
    return peer.presentByDay > 0.25;
  }

  public static boolean isMoreOftenThereByDay(PeerRecord peer, PeerRecord than) {
    return peer.presentByDay > than.presentByDay;
  }

  /** Whether much of the work is done in this hour. True while no job has ever run. */
  public boolean busyHour(int hour) {
    return workByHour[hour % workByHour.length] >= DUE_SHARE * Arrays.stream(workByHour).sum();
  }

  /** The work of this hour of the day so far, with older days counting for less. */
  public double work(int hour) {
    return workByHour[hour];
  }

  /** What one day adds to an hour's work, if the days before it left this much. */
  public static double oneDayOf(double work) {
    return DAY_WEIGHT * work;
  }

  void read(List<Long> units) {
    units.forEach(reads::addAndMoveToFirst);
    while (reads.size() > MOST_READS) {
      reads.removeLastLong();
    }
  }

  /** Parity groups' keys and lone objects, which may since have gone. */
  public LongIterator latestReads() {
    return reads.iterator();
  }

  /** Called once the clock has advanced by {@code millis}. */
  void timePassed(long millis, long bytesBeingRead) {
    double away =
        (double) peers.all().stream().filter(peer -> peer.away && !peer.lost).count()
            / Math.max(1, peers.members());
    if (away > AWAY_BY_DAY) {
      double sureness = Math.min(1, (away - AWAY_BY_DAY) / (SURELY_BY_DAY - AWAY_BY_DAY));
      double weight = Math.min(1, sureness * sureness * millis / DAY_MEMORY_MILLIS);
      peers
          .all()
          .forEach(peer -> peer.presentByDay += weight * ((peer.away ? 0 : 1) - peer.presentByDay));
    }
    int hour = hourAt(clock.date);
    starts.note(clock.date, bytesBeingRead, peers.members(), busyHour(hour) || busyHour(hour + 1));
    double work = (double) millis * bytesBeingRead;
    if (work > 0) {
      workByHour[hour] += work;
      workToday += work;
      peers.all().forEach(peer -> peer.missedToday += peer.away ? work : 0);
    }
    if (workToday > 0 && clock.elapsed % DAY_MILLIS < millis) {
      for (PeerRecord peer : peers.all()) {
        peer.missedUsually += DAY_WEIGHT * (peer.missedToday / workToday - peer.missedUsually);
        peer.missedToday = 0;
      }
      Arrays.setAll(workByHour, each -> workByHour[each] * (1 - DAY_WEIGHT));
      workToday = 0;
    }
  }

  void save(Snapshot.Writer out) {
    var fact = HabitsFact.newBuilder().addAllWorkByHour(DoubleArrayList.wrap(workByHour));
    starts.save(fact);
    waking.save(fact);
    out.add(StoreFact.newBuilder().setHabits(fact.setWorkToday(workToday).addAllRead(reads)));
  }

  void load(Snapshot.Reader in) {
    HabitsFact fact = in.next().getHabits();
    Arrays.setAll(workByHour, fact::getWorkByHour);
    workToday = fact.getWorkToday();
    starts.load(fact);
    waking.load(fact);
    reads.addAll(fact.getReadList());
  }

  public int hourAt(long date) {
    return Math.floorMod(date / HOUR_MILLIS, workByHour.length);
  }
}

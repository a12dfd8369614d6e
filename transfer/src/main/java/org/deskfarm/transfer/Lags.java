package org.deskfarm.transfer;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.deskfarm.net.BulkStream;

/**
 * Closes a stream whose peer is alive but keeps it waiting far longer, for each byte, than this
 * process's other peers do. When all are slow, the fault is here or in the network, and none is
 * given up. Only streams with somewhere else to go are watched (journal/gray-failures.md).
 */
final class Lags {
  /** A peer that moves 5 MB/s is never too slow. */
  static final double TOLERABLE_MILLIS_PER_MB = 200;

  /** Reads across floors are paced at the other end, so with none to compare they get longer. */
  private static final double PACED_MILLIS_PER_MB = 2_000;

  private static final int TIMES_THE_MEDIAN = 4;
  private static final int WITNESSES = 9;

  /** Half of what a peer has done is forgotten in a second of further transfers. */
  private static final double KEPT_PER_TICK = 0.93;

  /** What it is to be compared with. */
  enum Kind {
    WRITE,
    /** To another site, behind whatever else is crossing. */
    FAR_WRITE,
    READ,
    FAR_READ
  }

  /** Time waited and bytes moved. Each stream counts as a megabyte more, for its fixed costs. */
  private static final class Tally {
    double millis;
    double megabytes;
    long decayedAt;

    double millisPerMegabyte() {
      return millis / Math.max(megabytes, 1e-3);
    }
  }

  private final Ticks ticks;
  private final Map<Kind, LinkedHashMap<String, Tally>> recent = new LinkedHashMap<>();

  Lags(Ticks ticks) {
    this.ticks = ticks;
  }

  void watch(BulkStream stream, Kind kind, long graceMillis) {
    ticks.repeat(new Watch(stream, kind, graceMillis));
  }

  /** Runs on the thread of {@link Ticks} alone. */
  private final class Watch implements BooleanSupplier {
    private final BulkStream stream;
    private final Kind kind;
    private final long graceMillis;
    private long waitedTicks;
    private long millis;
    private double megabytes;

    Watch(BulkStream stream, Kind kind, long graceMillis) {
      this.graceMillis = graceMillis;
      this.stream = stream;
      this.kind = kind;
    }

    @Override
    public boolean getAsBoolean() {
      BulkStream.Progress progress = stream.progress();
      waitedTicks += progress.awaitsPeer() ? 1 : 0;
      boolean writing = kind == Kind.WRITE || kind == Kind.FAR_WRITE;
      long excused = writing ? Relay.excusedTicks(progress.receivedBytes()) : 0;
      long newMillis = Math.max(0, waitedTicks - excused) * Ticks.MILLIS;
      double newMegabytes = 1 + (writing ? progress.sentBytes() : progress.receivedBytes()) / 1e6;
      Tally tally = tally();
      tally.millis = Math.max(0, tally.millis + newMillis - millis);
      tally.megabytes += newMegabytes - megabytes;
      millis = newMillis;
      megabytes = newMegabytes;
      if (progress.awaitsPeer() && millis >= graceMillis && millis / megabytes > limit()) {
        stream.abandon("it is far slower than other peers");
        return false;
      }
      return !progress.ended();
    }

    private Tally tally() {
      var peers = recent.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
      Tally tally = peers.getOrDefault(stream.remote().name(), new Tally());
      peers.putLast(stream.remote().name(), tally);
      if (tally.decayedAt != ticks.count()) {
        tally.decayedAt = ticks.count();
        tally.millis *= KEPT_PER_TICK;
        tally.megabytes *= KEPT_PER_TICK;
      }
      for (Iterator<Tally> oldest = peers.values().iterator(); peers.size() > 1 + WITNESSES; ) {
        if (oldest.next().decayedAt >= ticks.count() - 1) {
          break;
        }
        oldest.remove();
      }
      return tally;
    }

    private double limit() {
      double[] others =
          recent.getOrDefault(kind, new LinkedHashMap<>()).entrySet().stream()
              .filter(peer -> !peer.getKey().equals(stream.remote().name()))
              .mapToDouble(peer -> peer.getValue().millisPerMegabyte())
              .sorted()
              .toArray();
      double least = kind == Kind.FAR_WRITE ? PACED_MILLIS_PER_MB : TOLERABLE_MILLIS_PER_MB;
      if (others.length == 0) {
        return kind == Kind.FAR_READ ? PACED_MILLIS_PER_MB : least;
      }
      return Math.max(least, TIMES_THE_MEDIAN * others[others.length / 2]);
    }
  }
}

package org.deskfarm.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.deskfarm.format.wire.TrunkUse;

/**
 * Keeps what this process sends across one link within the rate that the leader allows it, and
 * measures what the leader needs to set that rate. Any thread may call it.
 */
final class TrunkPacer {
  /** Requests and replies are counted, but don't queue behind bulk data. */
  private static final int SMALL_BYTES = 4096;

  private static final int LEAST_FRAME_BYTES = 16 << 10;

  /** The longest burst, and the longest sleep before the rate is read again. */
  private static final long STEP_NANOS = MILLISECONDS.toNanos(20);

  private static final double NANOS_PER_SECOND = 1e9;

  /** Fair, so that streams take turns. */
  private final ReentrantLock turn = new ReentrantLock(true);

  private volatile long bytesPerSecond;

  // Guarded by this.
  private double tokens;
  private long filledAt = System.nanoTime();
  private long takenAt = filledAt;
  private long heldNanos;
  private long controlBytes;
  private final TrunkUse.Builder use = TrunkUse.newBuilder();

  /** 0 lifts the limit. */
  void limit(long rate) {
    bytesPerSecond = rate;
  }

  /** What has happened since the last call. */
  synchronized TrunkUse takeUse() {
    long now = System.nanoTime();
    if (use.getSentBytes() + use.getReceivedBytes() > 0 || heldNanos > 0) {
      use.setMillis((int) Math.max(1, NANOSECONDS.toMillis(now - takenAt)));
      use.setHeldMillis((int) NANOSECONDS.toMillis(heldNanos));
    } else {
      use.clear();
    }
    if (use.getMillis() > 0 || controlBytes > SMALL_BYTES) {
      use.setControlBytes(controlBytes);
      controlBytes = 0;
    }
    TrunkUse taken = use.build();
    use.clear();
    heldNanos = 0;
    takenAt = now;
    return taken;
  }

  /**
   * Waits for leave to send some of {@code wanted} bytes across these links, and returns how many.
   */
  static int admit(List<TrunkPacer> links, int wanted) throws InterruptedException {
    int bytes = wanted;
    for (TrunkPacer link : links) {
      long rate = link.bytesPerSecond;
      bytes = rate == 0 ? bytes : (int) Math.min(bytes, burst(rate));
    }
    for (TrunkPacer link : links) {
      link.await(bytes);
    }
    return bytes;
  }

  private void await(int bytes) throws InterruptedException {
    if (bytesPerSecond == 0 || bytes <= SMALL_BYTES) {
      spend(bytes);
      return;
    }
    turn.lockInterruptibly();
    try {
      for (long nanos = debtNanos(); nanos > 0; nanos = debtNanos()) {
        long start = System.nanoTime();
        NANOSECONDS.sleep(Math.min(nanos, STEP_NANOS));
        held(System.nanoTime() - start);
      }
      spend(bytes);
    } finally {
      turn.unlock();
    }
  }

  /** Messages never wait, so the leader takes them off what all senders share. */
  synchronized void sentControl(long bytes) {
    controlBytes += bytes;
  }

  synchronized void received(int bytes) {
    use.setReceivedBytes(use.getReceivedBytes() + bytes);
  }

  /** Only the least counts, so that one frozen PC doesn't look like a full link. */
  synchronized void roundTrip(boolean acrossFloors, int millis) {
    if (acrossFloors && (!use.hasFarDelayMillis() || millis < use.getFarDelayMillis())) {
      use.setFarDelayMillis(millis);
    } else if (!acrossFloors && (!use.hasNearDelayMillis() || millis < use.getNearDelayMillis())) {
      use.setNearDelayMillis(millis);
    }
  }

  private synchronized void spend(int bytes) {
    tokens = bytesPerSecond == 0 ? 0 : tokens - bytes;
    use.setSentBytes(use.getSentBytes() + bytes);
  }

  private synchronized void held(long nanos) {
    heldNanos += nanos;
  }

  /** How long it will take until what has been sent is paid for. */
  private synchronized long debtNanos() {
    long rate = bytesPerSecond;
    long now = System.nanoTime();
    tokens = Math.min(burst(rate), tokens + (now - filledAt) / NANOS_PER_SECOND * rate);
    filledAt = now;
    return rate == 0 || tokens >= 0 ? 0 : (long) (-tokens / rate * NANOS_PER_SECOND);
  }

  private static double burst(long rate) {
    return Math.max(LEAST_FRAME_BYTES, STEP_NANOS / NANOS_PER_SECOND * rate);
  }
}

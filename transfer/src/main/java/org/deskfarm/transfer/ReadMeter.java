package org.deskfarm.transfer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.deskfarm.format.wire.Reading;

/** Times a peer's reads from its own floor and from others, so that a slow trunk shows. */
final class ReadMeter {
  /** One or two reads may wait because their holders are slow or asleep. */
  private static final int CROWD = 3;

  private int nearReads;
  private int farReads;
  private long nearNanos;
  private long farNanos;
  private long farBytes;
  private long countedAt = System.nanoTime();

  /** {@code change} is 1 when a read begins, and -1 when it ends. */
  synchronized void reads(boolean far, int change) {
    catchUp();
    if (far) {
      farReads += change;
    } else {
      nearReads += change;
    }
  }

  synchronized void crossed(long bytes) {
    farBytes += bytes;
  }

  /** What has happened since the last call. */
  synchronized Reading take() {
    catchUp();
    Reading reading =
        Reading.newBuilder()
            .setNearMillis(NANOSECONDS.toMillis(nearNanos))
            .setFarMillis(NANOSECONDS.toMillis(farNanos))
            .setFarBytes(farBytes)
            .build();
    nearNanos = 0;
    farNanos = 0;
    farBytes = 0;
    return reading;
  }

  private void catchUp() {
    long now = System.nanoTime();
    nearNanos += nearReads > 0 ? now - countedAt : 0;
    farNanos += farReads >= CROWD ? now - countedAt : 0;
    countedAt = now;
  }
}

package org.deskfarm.core.transfer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/** Peers that failed a moment ago, so that each call needn't find that out for itself. */
final class Suspects {
  /** Long enough for the coordinator to notice a silent peer and stop naming it. */
  private static final long MOMENT_MILLIS = 5_000;

  /** For this long, a peer that has failed is given up on sooner. */
  private static final long MEMORY_MILLIS = 60_000;

  private final LongSupplier millis;

  /** The latest failure is last. */
  private final SequencedMap<String, Long> failedAt = new LinkedHashMap<>();

  Suspects(LongSupplier millis) {
    this.millis = millis;
  }

  synchronized void add(String peer) {
    long now = millis.getAsLong();
    failedAt.putLast(peer, now);
    while (now - failedAt.firstEntry().getValue() > MEMORY_MILLIS) {
      failedAt.pollFirstEntry();
    }
  }

  synchronized List<String> latest(int most) {
    return failedAt.sequencedKeySet().reversed().stream()
        .takeWhile(this::contains)
        .limit(most)
        .toList();
  }

  boolean contains(String peer) {
    return failedWithin(peer, MOMENT_MILLIS);
  }

  boolean remembers(String peer) {
    return failedWithin(peer, MEMORY_MILLIS);
  }

  private synchronized boolean failedWithin(String peer, long span) {
    Long time = failedAt.get(peer);
    return time != null && millis.getAsLong() - time <= span;
  }
}

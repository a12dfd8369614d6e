package org.deskfarm.transfer;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Peers that failed a moment ago, so that each call needn't find that out for itself. */
final class Suspects {
  /** Long enough for the coordinator to notice a silent peer and stop naming it. */
  private static final long MOMENT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** For this long, a peer that has failed is given up on sooner. */
  private static final long MEMORY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Map<String, Long> failedAt = new ConcurrentHashMap<>();

  void add(String peer) {
    failedAt.put(peer, System.nanoTime());
  }

  Set<String> names() {
    long now = System.nanoTime();
    failedAt.values().removeIf(time -> now - time > MEMORY_NANOS);
    return failedAt.keySet().stream().filter(peer -> since(peer, now)).collect(toUnmodifiableSet());
  }

  /** Whether the peer has been a suspect at any time from {@code nanos} on. */
  boolean since(String peer, long nanos) {
    Long time = failedAt.get(peer);
    return time != null && nanos - time <= MOMENT_NANOS;
  }

  /** Whether the peer has failed within memory. */
  boolean ever(String peer) {
    return since(peer, System.nanoTime() - MEMORY_NANOS);
  }
}

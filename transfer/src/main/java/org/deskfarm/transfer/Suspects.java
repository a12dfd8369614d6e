package org.deskfarm.transfer;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Peers that failed a moment ago, so that each call needn't find that out for itself. */
final class Suspects {
  /** Long enough for the coordinator to notice a silent peer and stop naming it. */
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Map<String, Long> failedAt = new ConcurrentHashMap<>();
  private volatile int leniency = 1;

  /** The coordinator waits this many times longer than it does in a small office. */
  void remember(int times) {
    leniency = times;
  }

  void add(String peer) {
    failedAt.put(peer, System.nanoTime());
  }

  boolean contains(String peer) {
    Long time = failedAt.get(peer);
    return time != null && System.nanoTime() - time <= leniency * MEMORY_NANOS;
  }

  Set<String> names() {
    long now = System.nanoTime();
    failedAt.values().removeIf(time -> now - time > leniency * MEMORY_NANOS);
    return Set.copyOf(failedAt.keySet());
  }

  /** In a crowd, suspects are remembered for longer than they are worth refusing. */
  Set<String> latest() {
    long now = System.nanoTime();
    return failedAt.entrySet().stream()
        .filter(failure -> now - failure.getValue() <= MEMORY_NANOS)
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }
}

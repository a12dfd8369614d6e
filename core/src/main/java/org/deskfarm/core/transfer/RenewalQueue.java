package org.deskfarm.core.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.wire.Acquire;

/**
 * A depot's orders to renew runs, the closest to loss first. They wait here and not at the leader,
 * and outlast the session, since a storm is when the leader is slowest and most likely to go
 * (journal/renewing-ahead.md). Not safe for threads.
 */
public final class RenewalQueue {
  /** Last copies have as many turns again, so that they never wait for others to end. */
  public static final int TURNS = 8;

  private final Map<Long, Acquire> waiting = new LinkedHashMap<>();
  private final Set<Long> running = new HashSet<>();

  /** Replaces an order for the same run that has yet to begin. One answer does for both. */
  public void add(Acquire order) {
    if (!running.contains(order.getObject().getId())) {
      waiting.put(order.getObject().getId(), order);
    }
  }

  /** The orders whose turn has come. Each holds it until it has {@link #ended}. */
  public List<Acquire> takeDue() {
    List<Acquire> due = new ArrayList<>();
    while (!waiting.isEmpty() && running.size() < 2 * TURNS) {
      Acquire next =
          waiting.values().stream()
              .min(Comparator.comparingInt(Acquire::getCopiesLeft))
              .orElseThrow();
      if (next.getCopiesLeft() > 1 && running.size() >= TURNS) {
        break;
      }
      waiting.remove(next.getObject().getId());
      running.add(next.getObject().getId());
      due.add(next);
    }
    return due;
  }

  public void ended(long run) {
    running.remove(run);
  }

  /** Drops an order that has yet to begin, and returns whether there was one. */
  public boolean cancel(long run) {
    return waiting.remove(run) != null;
  }

  public void clear() {
    waiting.clear();
  }
}

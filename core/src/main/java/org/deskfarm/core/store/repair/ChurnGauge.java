package org.deskfarm.core.store.repair;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.deskfarm.core.store.state.PeerRecord;

/**
 * Whether peers are going so fast that a last copy would often go before it could be rescued. Only
 * then are runs renewed while two remain, since that costs the disks far more than the few reruns
 * of a slower exodus do (journal/renewal.md and shorter-night.md).
 */
final class ChurnGauge {
  /** Ample to notice that a holder has gone, and to copy what it had the last but one of. */
  private static final long WINDOW_MILLIS = 10_000;

  /** An evening's exodus has lulls. */
  private static final long LULL_MILLIS = 60_000;

  private static final double FILLING_GROWTH = 1.01;

  private static final int ODD_DEPARTURES = 2;
  private static final int FAST_AT_ONE_IN = 50;

  // The more runs there are, the rarer must each one's loss be, or some rerun is always under way.
  private static final int STEADY_DEPARTURES = 10;
  private static final int STEADY_AT_ONE_IN = 400;

  /** When each stopped answering, the earliest first. */
  private final SequencedMap<PeerRecord, Long> recent = new LinkedHashMap<>();

  private boolean fast;
  private boolean latelyFast;
  private long fastAt = Long.MIN_VALUE / 2;
  private double severity;
  private double rate;
  private boolean filling;
  private int counted;
  private long countedAt = Long.MIN_VALUE / 2;

  void stoppedAnswering(PeerRecord peer, long now) {
    recent.putIfAbsent(peer, now);
  }

  /** So long before this leader came. A storm doesn't end with the leader that it takes. */
  void leftBefore(PeerRecord peer, long now, long agoMillis) {
    if (agoMillis >= 0 && agoMillis < WINDOW_MILLIS) {
      recent.put(peer, now - agoMillis);
    }
  }

  void answersAgain(PeerRecord peer) {
    recent.remove(peer);
  }

  /** If churn has just become fast, returns the peers that made it so. */
  List<PeerRecord> review(int present, Predicate<PeerRecord> hasSession, long now) {
    recent.values().removeIf(at -> now - at > WINDOW_MILLIS);
    rate = 1_000.0 * recent.size() / WINDOW_MILLIS / Math.max(1, present + recent.size() / 2);
    boolean was = fast;
    // In a small office one departure is enough, but not one PC that may only be busy.
    boolean doubtful = recent.size() == 1 && hasSession.test(recent.firstEntry().getKey());
    fast = !doubtful && isFast(recent.size(), present);
    fastAt = fast ? now : fastAt;
    latelyFast = now - fastAt < LULL_MILLIS;
    noteGrowth(present, now);
    int storm = Math.max(STEADY_DEPARTURES, present / FAST_AT_ONE_IN + 1);
    severity =
        Math.clamp((double) (recent.size() - ODD_DEPARTURES) / (storm - ODD_DEPARTURES), 0, 1);
    return fast && !was ? List.copyOf(recent.keySet()) : List.of();
  }

  private void noteGrowth(int present, long now) {
    if (now - countedAt >= LULL_MILLIS) {
      filling = counted > 0 && present > FILLING_GROWTH * counted;
      counted = present;
      countedAt = now;
    }
  }

  /** More come than go. A building's PCs then only sleep until they are woken. */
  boolean filling() {
    return filling;
  }

  static boolean isFast(int departures, int present) {
    return departures * (departures >= STEADY_DEPARTURES ? STEADY_AT_ONE_IN : FAST_AT_ONE_IN)
        > present;
  }

  /** From 0, for a small office's odd departure, to 1 for far more than an evening's exodus. */
  double severity() {
    return severity;
  }

  /** The part of the peers that has gone in each of the last few seconds. */
  double rate() {
    return rate;
  }

  boolean latelyFast() {
    return latelyFast;
  }

  boolean fast() {
    return fast;
  }
}

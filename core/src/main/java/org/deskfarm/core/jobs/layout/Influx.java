package org.deskfarm.core.jobs.layout;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Whether the office is filling while a job runs, as it does when PCs are woken or a building's
 * people go home. What is out of reach then may not be for long.
 */
public final class Influx {
  private static final long STEP_MILLIS = 1_000;

  /** Ordinary churn brings as many as it takes, and changes the count by far less. */
  private static final double NOTABLE_GROWTH = 1.02;

  private static final long FILLING_MILLIS = 90_000;

  /** Woken PCs come in one wave, which is over when so long brings no notable growth. */
  private static final long LULL_MILLIS = 6_000;

  private static final double WAVE_GROWTH = 1.08;
  private static final long WAVE_MILLIS = 20_000;

  private final NavigableMap<Long, Integer> slotsAt = new TreeMap<>();
  private boolean waveIsToCome;

  public void note(long now, int slots, boolean waveIsToCome) {
    if (slotsAt.isEmpty() || now - slotsAt.lastKey() >= STEP_MILLIS) {
      this.waveIsToCome = waveIsToCome;
      slotsAt.put(now, slots);
      slotsAt.headMap(now - FILLING_MILLIS).clear();
    }
  }

  public boolean filling() {
    return growthOver(FILLING_MILLIS) > NOTABLE_GROWTH;
  }

  public boolean waveHasPassed() {
    return !waveIsToCome
        && growthOver(WAVE_MILLIS) > WAVE_GROWTH
        && growthOver(LULL_MILLIS) < NOTABLE_GROWTH;
  }

  private double growthOver(long millis) {
    if (slotsAt.isEmpty()) {
      return 1;
    }
    var span = slotsAt.tailMap(slotsAt.lastKey() - millis, true);
    return span.lastEntry().getValue() / Math.max(1.0, span.firstEntry().getValue());
  }
}

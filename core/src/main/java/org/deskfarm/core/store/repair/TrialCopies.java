package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Settles whether holders that are present will give an object to anyone, when its readers say that
 * they won't. The readers may be the ill ones, so other peers try to copy it.
 */
public final class TrialCopies {
  /** What has come of a trial so far. */
  public enum Finding {
    PENDING,
    COPIED,
    NOT_COPIED
  }

  private static final int MOST_TRIES = 5;

  /** Each such time counts as one more failed try, since a try can take a minute to fail. */
  private static final long MILLIS_PER_TRY = 30_000;

  /** Asking so long after a trial has ended starts another. */
  private static final long MEMORY_MILLIS = 120_000;

  private static final class CopyTrial {
    long since;
    int failures;
    Finding finding = Finding.PENDING;

    CopyTrial(long since) {
      this.since = since;
    }
  }

  private final Long2ObjectMap<CopyTrial> trials = new Long2ObjectOpenHashMap<>();

  Finding ask(long id, long now) {
    return trials.computeIfAbsent(id, _ -> new CopyTrial(now)).finding;
  }

  boolean pending(long id) {
    return trials.containsKey(id) && trials.get(id).finding == Finding.PENDING;
  }

  void failed(long id) {
    if (pending(id)) {
      trials.get(id).failures++;
    }
  }

  void end(long id, Finding finding, long now) {
    if (pending(id)) {
      trials.get(id).finding = finding;
      trials.get(id).since = now;
    }
  }

  void tick(long now) {
    trials
        .values()
        .removeIf(trial -> trial.finding != Finding.PENDING && now - trial.since > MEMORY_MILLIS);
    trials.forEach(
        (id, trial) -> {
          if (trial.failures + (now - trial.since) / MILLIS_PER_TRY >= MOST_TRIES) {
            end(id, Finding.NOT_COPIED, now);
          }
        });
  }
}

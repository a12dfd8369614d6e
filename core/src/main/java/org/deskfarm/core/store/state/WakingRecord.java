package org.deskfarm.core.store.state;

import java.time.Duration;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.HabitsFact;

/** Whether PCs have been seen to wake when they are called. Only then are fewer copies kept. */
public final class WakingRecord {
  private static final long NEVER = 0;

  /** An office that woke PCs before 0.6.0 has the fewer copies already. */
  private static final long ON_TRUST = -1;

  private static final long RETRIAL_MILLIS = Duration.ofDays(7).toMillis();

  /** Each change of mind moves a whole copy, so a holiday must not cause one. */
  private static final long LAPSE_MILLIS = Duration.ofDays(30).toMillis();

  private OfficePolicy policy = OfficePolicy.NONE;
  private long seenAt = NEVER;

  public boolean works() {
    return seenAt != NEVER;
  }

  public boolean wantsTrial(long date) {
    return !works() || date - seenAt > RETRIAL_MILLIS;
  }

  double diskLimit() {
    return policy.diskCopies(works());
  }

  void follow(OfficePolicy newest) {
    policy = newest;
    seenAt = policy.wakes() ? seenAt : NEVER;
  }

  /** Returns whether {@link #works} has changed. */
  boolean timePassed(long date, boolean seen) {
    boolean worked = works();
    if (seen && policy.wakes()) {
      seenAt = date;
    } else if (seenAt != ON_TRUST && date - seenAt > LAPSE_MILLIS) {
      seenAt = NEVER;
    }
    return works() != worked;
  }

  void save(HabitsFact.Builder fact) {
    fact.setWakingSeenMillis(seenAt);
  }

  void load(HabitsFact fact) {
    seenAt = fact.hasWakingSeenMillis() ? fact.getWakingSeenMillis() : ON_TRUST;
  }
}

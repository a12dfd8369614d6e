package org.deskfarm.core.store.state;

import org.deskfarm.format.wire.Naming;
import org.jspecify.annotations.Nullable;

/**
 * Marks each giving of a name, so that readers can tell what has it from whatever had it before.
 */
final class Namings {
  private long serial;
  private long latestGiven;
  private long latestTakenAway;

  /** From a {@link #state}. */
  Namings(@Nullable Naming state) {
    if (state != null) {
      serial = state.getSerial();
      latestGiven = state.getMillis();
      latestTakenAway = state.getPredecessorMillis();
    }
  }

  Naming give(long date) {
    serial++;
    latestGiven = Math.max(latestGiven, date);
    return naming(date);
  }

  /** Of the latest that was given. */
  long serial() {
    return serial;
  }

  /** Names from a backup have counts of their own. */
  void goOnFrom(Naming state) {
    serial = Math.max(serial, state.getSerial());
  }

  /** What loses its name may be a whole tree, and so hold anything that has been named. */
  void takeAway() {
    latestTakenAway = latestGiven;
  }

  /** Null until a name has been given. */
  @Nullable Naming state() {
    return serial == 0 ? null : naming(latestGiven);
  }

  private Naming naming(long millis) {
    return Naming.newBuilder()
        .setSerial(serial)
        .setMillis(millis)
        .setPredecessorMillis(latestTakenAway)
        .build();
  }
}

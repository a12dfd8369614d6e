package org.deskfarm.core.store.state;

/** The catalogue's two times: one that dates files, and one on which things expire. */
public final class StoreClock {
  /** Milliseconds for which the cluster has had a leader that was awake. */
  public long elapsed;

  /** Milliseconds since 1970, as of the record being applied. */
  long date;
}

package org.deskfarm.core.store.state;

import org.deskfarm.format.wire.Preparation;

/** The catalogue's two times: one that dates files, and one on which things expire. */
public final class StoreClock {
  /** Milliseconds for which the cluster has had a leader that was awake. */
  public long elapsed;

  /** Milliseconds since 1970, as of the record being applied. */
  public long date;

  /** The date of a commit's files. Where no peer keeps tags, commits are not prepared. */
  long dateOf(Preparation preparation) {
    return preparation.getNumber() == 0 ? date : preparation.getMillis();
  }
}

package org.deskfarm.core.store.placement;

/** What an object needs of repair, most urgent first. */
public enum Need {
  /** One copy is present and nothing else could give its bytes, or only parity is left. */
  LAST_COPY,
  /** The same, but running a map again would give them; or a run is two copies short. */
  LAST_MAP_OUTPUT,
  /** It is read by day, and a few more departures would put it out of reach. */
  THIN_COVER,

  /** Fewer than three copies, counting those that are away unless a drain or a purge waits. */
  LOST_COPY,
  /** A running job wrote it, and fewer holders answer than the job wants. */
  RENEWAL,
  /** All its copies are in one site, and another has a peer present. */
  SECOND_SITE,
  /** One copy is present, and a job that is due would have to rebuild it if that one went. */
  COVERED_LAST_COPY,
  /** Fewer copies than its layout has, or too few of them in a zone. */
  EXTRA_COPY,
  /** A parity object that has no copy, or is one too many for its site. */
  PARITY,
  /** More copies are present than it has use for. */
  SURPLUS,
  /** A copy is on a peer that misses the jobs, or on a crowded disk, and has no stand-in yet. */
  MOVE;

  public static final int COUNT = values().length;

  /** Whether it has a share of each link that no other work can use up. */
  public boolean urgent() {
    return this == LAST_COPY || this == LAST_MAP_OUTPUT || this == THIN_COVER;
  }

  /** Whether it makes up for an absence or a loss. */
  public boolean repair() {
    return !protection() && this != MOVE;
  }

  /** Whether it adds bytes that the promises can do without. */
  public boolean optional() {
    return !repair() || this == COVERED_LAST_COPY || this == THIN_COVER || this == RENEWAL;
  }

  public boolean protection() {
    return this == SECOND_SITE || this == EXTRA_COPY || this == PARITY;
  }
}

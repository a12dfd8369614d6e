package org.deskfarm.core.jobs.schedule;

import java.util.Comparator;

/**
 * What splits must have in common to share a map. Recent puts go last: a peer holds few splits of
 * any one, and the rest are only quick to find once the backlog is short.
 */
record MapOffer(Reason reason, int bands, long cohort) implements Comparable<MapOffer> {
  /** Why a peer would map a split, best first. */
  enum Reason {
    /** The zone of some band lacks it, and only this zone's link can bring it there. */
    SOLE_EXPORT,
    /** The same, but another zone could send it. Whichever has its link free first does. */
    EXPORT,
    /** No zone that works has it, so it is rebuilt from parity or read from afar. */
    ORPHAN,
    /** The trunk has time, so one map can serve other zones as well as this one. */
    ALL_BANDS,
    /** Nothing crosses. */
    OWN_BANDS,
    /** It is mapped once, and some of its output crosses whichever zone does that. */
    SHARED,
    /** Its readers' zone has it too, but the trunk and this peer have time. */
    HELP,
    /** It waits for a link, and one of the zones that hold it will read it again to send it. */
    OWN_FIRST,
    /** This zone lacks it, and moving its input costs little beside mapping it. */
    IMPORT,
    /** This zone lacks it, and can rebuild it sooner than the trunk would bring its output. */
    REBUILD;

    boolean exports() {
      return this == SOLE_EXPORT || this == EXPORT;
    }

    boolean rebuilds() {
      return this == ORPHAN || this == REBUILD;
    }
  }

  private static final Comparator<MapOffer> BEST_FIRST =
      Comparator.comparing((MapOffer offer) -> offer.cohort != 0)
          .thenComparing(MapOffer::reason)
          .thenComparingInt(offer -> -offer.bands)
          .thenComparingLong(MapOffer::cohort);

  MapOffer(Reason reason, int bands) {
    this(reason, bands, 0);
  }

  MapOffer of(long cohort) {
    return new MapOffer(reason, bands, cohort);
  }

  @Override
  public int compareTo(MapOffer other) {
    return BEST_FIRST.compare(this, other);
  }
}

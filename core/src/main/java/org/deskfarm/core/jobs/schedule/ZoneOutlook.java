package org.deskfarm.core.jobs.schedule;

import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.schedule.MapOffer.Reason;
import org.jspecify.annotations.Nullable;

/**
 * What a zone may do for a job just now, and so what it would do with any split.
 *
 * @param zone as a bit
 * @param own its bands
 * @param sendable those, and the bands to whose zones the links have room for more
 * @param spare whether its link has time for output that needn't cross
 * @param once whether it spends that time on sparing other zones a map
 * @param worst the last reason that is good enough
 */
record ZoneOutlook(
    int zone,
    int own,
    int sendable,
    boolean spare,
    boolean once,
    boolean imports,
    boolean orphans,
    boolean rebuilds,
    Reason worst) {
  /**
   * For a split that the zones in {@code reach} hold, and that is {@code pending} in some bands.
   */
  @Nullable MapOffer offer(Bands bands, int reach, int pending) {
    // A band whose zone is empty waits until that zone is back, or the band has moved.
    int open = bands.divisible() ? pending & bands.on(bands.workingZones()) : pending;
    if (reach < 0 || open == 0 || (!bands.divisible() && pending != bands.all())) {
      return null;
    }
    int working = reach & bands.workingZones();
    MapOffer offer =
        (reach & zone) != 0 ? heldHere(bands, open, working) : lacked(bands, open, working);
    return offer == null || offer.reason().compareTo(worst) > 0 || (offer.bands() & ~sendable) != 0
        ? null
        : offer;
  }

  private @Nullable MapOffer heldHere(Bands bands, int open, int holders) {
    int mine = open & own;
    int stuck = open & ~bands.on(holders) & ~mine;
    if (mine == open) {
      return new MapOffer(Reason.OWN_BANDS, mine);
    } else if ((stuck & ~sendable) != 0
        && (holders & ~zone) != 0
        && mine != 0
        && bands.divisible()) {
      return new MapOffer(Reason.OWN_FIRST, mine);
    } else if (stuck != 0) {
      // A zone with no band has time to read it twice, and so needn't wait for the slower link.
      int sent = own == 0 && (stuck & sendable) != 0 ? stuck & sendable : stuck;
      return new MapOffer(
          (holders & ~zone) == 0 ? Reason.SOLE_EXPORT : Reason.EXPORT,
          bands.divisible() ? mine | sent : open);
    } else if (bands.divisible() && mine != 0) {
      return once && (open & ~sendable) == 0
          ? new MapOffer(Reason.ALL_BANDS, open)
          : new MapOffer(Reason.OWN_BANDS, mine);
    } else if (mine != 0) {
      return new MapOffer(Reason.SHARED, open);
    }
    return spare ? new MapOffer(Reason.HELP, open) : null;
  }

  private @Nullable MapOffer lacked(Bands bands, int open, int holders) {
    int mine = open & own;
    // Other jobs may fill the zone of its bands for any time.
    if (mine == 0 && !(imports && spare)) {
      return null;
    } else if (holders == 0) {
      // A zone with few PCs has few of a group's blocks, and would draw the rest across its link.
      int strong = bands.strongZones();
      boolean suits = (strong & zone) != 0 || (open & bands.on(strong)) == 0;
      return orphans && suits ? new MapOffer(Reason.ORPHAN, open) : null;
    } else if (imports) {
      return new MapOffer(Reason.IMPORT, open);
    }
    return rebuilds && (mine == open || bands.divisible())
        ? new MapOffer(Reason.REBUILD, mine)
        : null;
  }
}

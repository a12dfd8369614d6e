package org.deskfarm.core.store.placement;

import org.deskfarm.core.store.state.ObjectPurpose;
import org.jspecify.annotations.Nullable;

/**
 * How close an object other than parity is to being out of reach, and so what it needs.
 *
 * @param copies those that are present or away
 * @param fewest with fewer, it has lost a copy. This and the next are as its group's plan has them
 */
public record Health(
    ObjectPurpose kind,
    Demand demand,
    int present,
    int copies,
    int fewest,
    int wanted,
    Cover cover) {
  /** How well parity could stand in for a chunk now. */
  public enum Cover {
    NONE,
    /** One or two more departures could end it. */
    BARE,
    THIN,
    /** A third of the PCs are away, and more may be going. */
    WORN,
    AMPLE;

    /** {@code spare} of the group's other blocks are present beyond those that a rebuild reads. */
    public static Cover of(int spare, int width) {
      if (spare < 0) {
        return NONE;
      }
      if (spare <= width / 8) {
        return BARE;
      }
      if (spare <= width / 3) {
        return THIN;
      }
      return spare <= width * 2 / 3 ? WORN : AMPLE;
    }
  }

  /** Null if it needs nothing, or if nothing can be done until a holder returns. */
  public @Nullable Need need(boolean jobsDue) {
    if (present == 0) {
      if (cover != Cover.NONE && copies < fewest) {
        return Need.LAST_COPY;
      }
      return cover == Cover.BARE && demand.byDay() ? Need.THIN_COVER : null;
    }
    if (present == 1 && (cover == Cover.NONE || copies == 1)) {
      return kind == ObjectPurpose.MAP_OUTPUT ? Need.LAST_MAP_OUTPUT : Need.LAST_COPY;
    }
    if (copies < fewest) {
      return Need.LOST_COPY;
    }
    if (demand.byDay() && nearlyOutOfReach()) {
      return Need.THIN_COVER;
    }
    // A rescue only saves a rebuild. A running job reads the chunk sooner, or has read it already.
    if (present == 1 && jobsDue && kind != ObjectPurpose.OUTPUT && !demand.ofRunningJob()) {
      return demand == Demand.TRASH ? null : Need.COVERED_LAST_COPY;
    }
    if (copies < wanted) {
      return demand == Demand.TRASH ? null : Need.EXTRA_COPY;
    }
    // Map output goes with its job, and until then a reduce may be reading any copy in place.
    // One copy that came back is kept, so that the same absence needs no repair a second time.
    return kind != ObjectPurpose.MAP_OUTPUT && present > Math.max(wanted, fewest + 1)
        ? Need.SURPLUS
        : null;
  }

  /** A result's last copy is saved early: rebuilds can't keep up with a morning's departures. */
  private boolean nearlyOutOfReach() {
    return present == 1
        ? cover != Cover.AMPLE && (cover != Cover.WORN || demand == Demand.RESULT)
        : present == 2 && copies > fewest && cover == Cover.NONE && demand == Demand.RESULT;
  }
}

package org.deskfarm.core.transfer;

import java.util.List;
import org.deskfarm.format.wire.Depot;

/**
 * How well a peer's switch suits a run's next copy, the best first. Writers and the leader both go
 * by this.
 */
public enum SwitchFit {
  RIGHT,
  /** A small run is best on three switches. A large one's second copy spares the uplink. */
  WRONG,
  /** One switch could take every copy with it, so this is only for want of a choice. */
  ALL_ON_ONE;

  /** {@code beside} of the run's {@code copies} so far are on that switch. */
  public static SwitchFit of(int beside, int copies, long runBytes) {
    if (copies > 1 && beside == copies) {
      return ALL_ON_ONE;
    }
    return (beside > 0) == (runBytes >= Shelves.LARGE_RUN_BYTES && copies == 1) ? RIGHT : WRONG;
  }

  public static SwitchFit of(Depot next, List<Depot> holders, long runBytes) {
    long beside =
        holders.stream().filter(any -> any.getNetworkSwitch() == next.getNetworkSwitch()).count();
    return of((int) beside, holders.size(), runBytes);
  }
}

package org.deskfarm.core.node;

import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.ListPages;
import org.deskfarm.format.wire.RunListing;
import org.deskfarm.format.wire.StartAttempt;

/** The doing side of a peer's tasks. It is called on the loop, so it must not block. */
public interface Work {
  /** Begins to fetch the input, and from then on keeps the ticket up to date. */
  void start(StartAttempt order, TaskSlots.Ticket ticket);

  /** Stops the attempt if it still runs. Its ticket is still to be closed. */
  void stop(long attempt);

  void gather(Gather order);

  void listed(RunListing news);

  void keep(ListPages pages);

  void forget(long job);

  default Sensors sensors() {
    return Sensors.NONE;
  }
}

package org.deskfarm.core.node;

import java.util.List;
import org.deskfarm.format.wire.DiskState;
import org.deskfarm.format.wire.SendOut;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.TrunkAllowance;
import org.deskfarm.format.wire.TrunkUse;

/** The doing side of a peer's stored objects. It is called on the loop, so it must not block. */
public interface Storage {
  DiskState state();

  /** The traffic since the last call: with other floors, and then across each other link used. */
  default List<TrunkUse> takeTrunkUses() {
    return List.of();
  }

  /** Sets the most bytes a second that may be sent across each link. */
  default void limitTrunks(List<TrunkAllowance> allowances) {}

  /** Orders are carried out in the order given. */
  void execute(StoreOrder order);

  /** For a peer that has no session, since nobody can call it. The order is repeated as needed. */
  default void sendOut(SendOut order) {}

  /** Gives up the transfers to and from a peer that has fallen silent. */
  void avoid(String peer);

  /** Roughly how many peers there are, which sets how long transfers wait for one. */
  default void officeHas(int peers) {}

  /**
   * Keeps this for the {@link #state}, through restarts. It is 0 if the PC is not in quarantine.
   */
  default void noteQuarantine(long epoch) {}

  /** Called at each heartbeat while the peer has attempts, so that background work yields. */
  default void tasksAreRunning() {}

  /** The session has ended: its orders must be done or dropped before any that follow. */
  void sessionEnded();
}

package org.deskfarm.core.env;

/**
 * Replicated state changed in this PC's memory. The peer must stop before the damage spreads: the
 * other seats are sound, and so is its own disk, which it starts from again.
 */
public final class DamagedState extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public DamagedState(String what) {
    super(what + " changed in this PC's memory, which may be faulty");
  }
}

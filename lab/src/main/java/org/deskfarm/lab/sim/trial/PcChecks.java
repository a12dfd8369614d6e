package org.deskfarm.lab.sim.trial;

import org.deskfarm.format.wire.Acquire;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.lab.pc.World;

/** Passes what the PCs do on to the trace, and to the checks of the promises. */
record PcChecks(Office office) implements World.Observer {
  @Override
  public void disturbed(String pc, String how) {
    office.trace.note(pc, how);
  }

  @Override
  public void tagged(long object, String pc) {
    office.contents.tagged(object, pc);
  }

  @Override
  public void vouchedFor(long object) {
    office.readings.vouchedFor(object);
  }

  @Override
  public void acquiring(Acquire order) {
    office.readings.building(order);
  }

  @Override
  public void summed(long object, long bytes, String pc) {
    if (office.contents.precious(object)) {
      office.trace.note(pc, "rebuilds", TrialLog.object(object), "from parity");
      office.trace.require(
          bytes == ObjectDisk.usualBytes(object), "parity rebuilt the wrong bytes");
    }
  }

  @Override
  public void deleted(long object, String pc) {
    office.trace.note(pc, "deletes", TrialLog.object(object));
    office.fences.deleted(object, pc);
    office.readings.deleted(object, pc);
  }

  /** It does harm only if the copy was counted again meanwhile, which is too rare to wait for. */
  @Override
  public void obeyedAnEndedSession(long deletedObject, String pc) {
    office.trace.require(
        false,
        "promise 1:",
        pc,
        "obeyed an order from an ended session to delete",
        TrialLog.object(deletedObject));
  }
}

package org.deskfarm.lab.sim.trial;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.Acquire;

/** Checks that a copy or parity is deleted only once what stands in for it has been read. */
final class DeletionCheck {
  /** Ample for a batch of groups to be read, and for the orders that rest on it to arrive. */
  private static final long JUST_READ_MILLIS = 120_000;

  private record Parity(List<Long> sources, long builtAt) {}

  private final Office office;
  private final Map<Long, Long> vouchedAt = new HashMap<>();
  private final Map<Long, Parity> parity = new HashMap<>();

  DeletionCheck(Office office) {
    this.office = office;
  }

  /** A holder has told the leader that its copy is sound. */
  void vouchedFor(long object) {
    vouchedAt.put(object, office.now());
  }

  long lastVouchedFor(long object) {
    return vouchedAt.getOrDefault(object, Long.MIN_VALUE);
  }

  void building(Acquire order) {
    if (order.getParity()) {
      var built =
          new Parity(
              order.getRecipe().getTermsList().stream()
                  .map(term -> term.getObject().getId())
                  .toList(),
              office.now());
      parity.putIfAbsent(order.getObject().getId(), built);
      order.getDeliveriesList().forEach(each -> parity.putIfAbsent(each.getObject(), built));
    }
  }

  void deleted(long object, String peer) {
    requireReadSince(office.now(), object, peer + " deleted its copy of");
    Parity gone = parity.get(object);
    // An absent peer deletes a dissolved group's parity long after the reading.
    if (gone != null && office.contents.copies(object) == 0 && !rottedSinceRead(object)) {
      gone.sources.forEach(id -> requireReadSince(gone.builtAt, id, peer + " deleted parity of"));
    }
  }

  /** Whether another copy was just found sound, and is still there. */
  private boolean rottedSinceRead(long object) {
    return lastVouchedFor(object) >= office.now() - JUST_READ_MILLIS
        && office.pcs.stream().anyMatch(pc -> pc.disk.holds(object));
  }

  private void requireReadSince(long time, long object, String deed) {
    office.trace.require(
        lastVouchedFor(object) >= time - JUST_READ_MILLIS || !office.ledger.needs(object),
        "promise 1:",
        deed,
        TrialLog.object(object),
        "though no other copy had been read");
  }
}

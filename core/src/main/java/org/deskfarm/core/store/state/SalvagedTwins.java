package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The files that have an unfinished restore's objects already. A recovery from a catalogue of the
 * middle of a restore that had ended brings those back, and the restore is then run again.
 */
final class SalvagedTwins {
  private final Leases leases;
  private final Map<Inode, UsageLedger> ledgers = new LinkedHashMap<>();
  private final Long2IntOpenHashMap holds = new Long2IntOpenHashMap();

  SalvagedTwins(Catalogue catalogue) {
    leases = catalogue.leases;
    Namespace names = catalogue.names;
    add(names.get(Paths.ROOT), names.usage);
    names.trash.items().forEach(item -> add(item.node(), names.trash.usage));
    names.snapshots.forEach((_, node) -> add(node, names.snapshots.usage));
  }

  private void add(Inode tree, UsageLedger ledger) {
    for (Inode file : tree.files().toList()) {
      if (file.packed().chunkCount() > 0
          && leases.isRestoring(file.packed().object(0))
          && ledgers.putIfAbsent(file, ledger) == null) {
        file.packed().forEachObject(id -> holds.addTo(id, 1));
      }
    }
  }

  /** How many of an object's holds are theirs. */
  int holds(long object) {
    return holds.get(object);
  }

  /**
   * For the restored files, which have their commits' numbers but no names yet. An object has one
   * tag, so all files that begin in it must be of one commit.
   */
  void pairWith(List<Inode> restored) {
    Map<Long, Inode> byStart = new HashMap<>();
    if (!ledgers.isEmpty()) {
      restored.forEach(file -> byStart.put(file.packed().start(), file));
    }
    ledgers.forEach(
        (file, ledger) -> {
          Inode twin = byStart.get(file.packed().start());
          if (twin != null) {
            twin.twinned = true;
            file.birth = twin.birth;
            ledger.recount(file, _ -> file.twinned = true);
          }
        });
  }
}

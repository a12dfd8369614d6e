package org.deskfarm.core.store;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.deskfarm.format.wire.LeasesFact;
import org.deskfarm.format.wire.StoreFact;

/** The leases under which objects are written. A lease is opened once and closed for good. */
final class Leases {
  /** More than a history that was lost with its seats can have used since the last copy. */
  private static final int RECOVERY_GAP = 1 << 22;

  private final IntSortedSet open = new IntAVLTreeSet();

  /** Ranges, first to last, of leases whose fate a lost history may have decided. */
  private final NavigableMap<Integer, Integer> unknown = new TreeMap<>();

  private int last;

  int open() {
    open.add(++last);
    return last;
  }

  void close(int lease) {
    open.remove(lease);
  }

  boolean isOpen(int lease) {
    return open.contains(lease);
  }

  /** Whether it is certain that no further object of this lease will ever enter the catalogue. */
  boolean isClosed(int lease) {
    var range = unknown.floorEntry(lease);
    return lease > 0
        && lease <= last
        && !open.contains(lease)
        && (range == null || lease > range.getValue());
  }

  void recovered() {
    open.forEach(lease -> unknown.put(lease, lease));
    open.clear();
    unknown.put(last + 1, last + RECOVERY_GAP);
    last += RECOVERY_GAP;
  }

  void save(Snapshot.Writer out) {
    var fact = LeasesFact.newBuilder().setLast(last).addAllOpen(open);
    unknown.forEach((first, end) -> fact.addUnknown(first).addUnknown(end));
    out.add(StoreFact.newBuilder().setLeases(fact));
  }

  void load(Snapshot.Reader in) {
    LeasesFact fact = in.next().getLeases();
    last = fact.getLast();
    open.addAll(fact.getOpenList());
    for (int i = 0; i < fact.getUnknownCount(); i += 2) {
      unknown.put(fact.getUnknown(i), fact.getUnknown(i + 1));
    }
  }
}

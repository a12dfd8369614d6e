package org.deskfarm.peer.disk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The copies that running tasks read in place. Their files outlast an order to delete them. */
final class Loans {
  private final Map<Long, Integer> borrowers = new HashMap<>();
  private final Set<Long> putOff = new HashSet<>();

  synchronized void begin(Set<Long> ids) {
    ids.forEach(id -> borrowers.merge(id, 1, Integer::sum));
  }

  /** Returns those whose files may now be unlinked. */
  synchronized List<Long> end(Set<Long> ids) {
    List<Long> due = new ArrayList<>();
    for (long id : ids) {
      if (borrowers.merge(id, -1, Integer::sum) == 0) {
        borrowers.remove(id);
        if (putOff.remove(id)) {
          due.add(id);
        }
      }
    }
    return due;
  }

  synchronized boolean putsOffUnlinking(long id) {
    if (borrowers.containsKey(id)) {
      putOff.add(id);
    }
    return putOff.contains(id);
  }
}

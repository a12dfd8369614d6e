package org.deskfarm.core.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Finds the groups that are due to be planned again, and has their chunks read first, since they
 * will be without parity for a while. It names them in batches, as neighbours are planned together.
 */
final class Regrouper {
  private final Catalogue catalogue;
  private final GroupChecks checks;
  private final Deque<Group> due = new ArrayDeque<>();
  private final List<Long> sound = new ArrayList<>();
  private int checking;

  Regrouper(Catalogue catalogue, GroupChecks checks) {
    this.catalogue = catalogue;
    this.checks = checks;
  }

  /** Looks for such groups, unless it is still busy with the last that it found. */
  void look() {
    if (catalogue.rules.atLeast(2) && due.isEmpty() && checking == 0 && sound.isEmpty()) {
      due.addAll(catalogue.holdings.groups.dueForPlanning());
    }
  }

  void tick() {
    while (!due.isEmpty() && checking + sound.size() < Groups.PLANNED_AT_ONCE) {
      Group group = due.getFirst();
      if (catalogue.objects.contains(group.key())) {
        if (!checks.haveTime(group)) {
          return;
        }
        checking++;
        checks.check(group, passed -> checked(group, passed));
      }
      due.removeFirst();
    }
  }

  boolean hasBatch() {
    return checking == 0
        && !sound.isEmpty()
        && (due.isEmpty() || sound.size() == Groups.PLANNED_AT_ONCE);
  }

  /** The keys of the groups that have been found sound, once their batch is complete. */
  List<Long> takeBatch() {
    List<Long> batch = hasBatch() ? List.copyOf(sound) : List.of();
    sound.removeAll(batch);
    return batch;
  }

  private void checked(Group group, boolean passed) {
    checking--;
    if (passed) {
      sound.add(group.key());
    }
  }
}

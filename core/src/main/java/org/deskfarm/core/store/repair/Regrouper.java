package org.deskfarm.core.store.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.ParityGroups;

/**
 * Finds the groups that are due to be planned again, and has their chunks read first, since they
 * will be without parity for a while. It names them in batches, as neighbours are planned together.
 */
public final class Regrouper {
  private final Catalogue catalogue;
  private final GroupChecks checks;
  private final Deque<ParityGroup> due = new ArrayDeque<>();
  private final List<Long> sound = new ArrayList<>();
  private int checking;

  Regrouper(Catalogue catalogue, GroupChecks checks) {
    this.catalogue = catalogue;
    this.checks = checks;
  }

  /** Looks for such groups, unless it is still busy with the last that it found. */
  public void look() {
    if (due.isEmpty() && checking == 0 && sound.isEmpty()) {
      due.addAll(catalogue.holdings.groups.dueForPlanning());
    }
  }

  void tick() {
    while (!due.isEmpty() && checking + sound.size() < ParityGroups.PLANNED_AT_ONCE) {
      ParityGroup group = due.getFirst();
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

  public boolean hasBatch() {
    return checking == 0
        && !sound.isEmpty()
        && (due.isEmpty() || sound.size() == ParityGroups.PLANNED_AT_ONCE);
  }

  /** The keys of the groups that have been found sound, once their batch is complete. */
  public List<Long> takeBatch() {
    List<Long> batch = hasBatch() ? List.copyOf(sound) : List.of();
    sound.removeAll(batch);
    return batch;
  }

  private void checked(ParityGroup group, boolean passed) {
    checking--;
    if (passed) {
      sound.add(group.key());
    }
  }
}

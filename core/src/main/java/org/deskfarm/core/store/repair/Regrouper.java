package org.deskfarm.core.store.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.ParityGroups;
import org.deskfarm.core.store.state.RedundancyPolicy;
import org.deskfarm.format.Replication;

/**
 * Finds the groups that are due to be planned again, and has their chunks read first, since they
 * will be without parity for a while. It names them in batches, as neighbours are planned together.
 */
public final class Regrouper {
  private static final int PLANNED_AT_ONCE = 64;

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
      due.addAll(due(catalogue).toList());
    }
  }

  void tick() {
    while (!due.isEmpty() && checking + sound.size() < PLANNED_AT_ONCE) {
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

  private boolean hasBatch() {
    return checking == 0 && !sound.isEmpty() && (due.isEmpty() || sound.size() == PLANNED_AT_ONCE);
  }

  /** The keys of the groups that have been found sound, once their batch is complete. */
  public List<Long> takeBatch() {
    List<Long> batch = hasBatch() ? List.copyOf(sound) : List.of();
    sound.removeAll(batch);
    return batch;
  }

  /**
   * An impaired group whose chunks are short of copies waits, since it may be what can still
   * rebuild them.
   */
  static Stream<ParityGroup> due(Catalogue catalogue) {
    ObjectTable table = catalogue.objects;
    Stream<ParityGroup> mendable =
        catalogue
            .holdings
            .groups
            .impaired()
            .filter(
                group ->
                    group
                        .data()
                        .allMatch(id -> table.holds(id) == 0 || safeWithoutParity(table, id)));
    return Stream.concat(outgrown(catalogue), mendable).distinct();
  }

  /**
   * Chunks have only their copies until the new parity is built, so this takes a few groups at a
   * time, and none that a job reads or that has holders away.
   */
  private static Stream<ParityGroup> outgrown(Catalogue catalogue) {
    ObjectTable table = catalogue.objects;
    ParityGroups groups = catalogue.holdings.groups;
    int width = RedundancyPolicy.width(catalogue.peers.members());
    boolean newestAreBuilt =
        groups.newestFirst().stream()
            .limit(PLANNED_AT_ONCE)
            .allMatch(group -> group.parity().allMatch(id -> table.copies(id) > 0));
    return !newestAreBuilt
        ? Stream.empty()
        : groups
            .narrow()
            .filter(
                group -> group.widthLimit < width && group.data().allMatch(id -> atRest(table, id)))
            .limit(PLANNED_AT_ONCE);
  }

  private static boolean atRest(ObjectTable table, long id) {
    return table.holds(id) > 0
        && !table.pinned(id)
        && table.holders(id).stream().filter(peer -> !peer.away).count() >= Replication.COPIES;
  }

  private static boolean safeWithoutParity(ObjectTable table, long id) {
    return table.copies(id) >= Replication.COPIES
        && table.holders(id).stream().anyMatch(peer -> !peer.away);
  }

  private void checked(ParityGroup group, boolean passed) {
    checking--;
    if (passed) {
      sound.add(group.key());
    }
  }
}

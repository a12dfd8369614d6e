package org.deskfarm.core.store;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the objects that need something, a bounded number at a time, and queues them. */
final class RedundancyMonitor {
  private static final int LOOKS_PER_TICK = 5_000;

  /** Asking whether parity covers a chunk takes about as long as this many looks. */
  private static final int LOOKS_PER_GROUP = 8;

  /** The sweep finds what no event points to, such as a repair for which there now is room. */
  private static final int SWEEP_ROWS_PER_TICK = 1_000;

  /** A large job needs the leader, and leaves repair little of the links anyway. */
  private static final int SHUFFLING_SLOWDOWN = 5;

  private static final long SWEEP_REST_MILLIS = 1_000;

  private final Catalogue catalogue;
  private final ObjectTable table;
  private final Members members;
  private final Locator locator;
  private final Balance balance;
  private final RepairQueue queue;
  private final LongLinkedOpenHashSet suspects = new LongLinkedOpenHashSet();
  private final LinkedHashSet<Peer> suspectPeers = new LinkedHashSet<>();
  private boolean jobsDue;
  private int looks;
  private int sweepRow;
  private long sweepAt = Long.MIN_VALUE;

  RedundancyMonitor(
      Catalogue catalogue, Members members, Locator locator, Balance balance, RepairQueue queue) {
    this.catalogue = catalogue;
    this.members = members;
    this.locator = locator;
    this.balance = balance;
    this.queue = queue;
    table = catalogue.objects;
  }

  void suspect(long id) {
    suspects.add(id);
  }

  void suspect(Peer peer) {
    suspectPeers.add(peer);
  }

  /** These go ahead of all other suspects, of which an exodus brings millions. */
  void suspectRuns(Peer peer) {
    table.objectsOf(peer, Kind.MAP_OUTPUT).sorted().forEach(suspects::addAndMoveToFirst);
  }

  void tick(long now, boolean shuffling) {
    int slowdown = shuffling ? SHUFFLING_SLOWDOWN : 1;
    jobsDue = catalogue.habits.jobsDue();
    while (suspects.size() < LOOKS_PER_TICK && !suspectPeers.isEmpty()) {
      suspects.addAll(LongArrayList.wrap(table.objectsOf(suspectPeers.removeFirst())));
    }
    for (looks = 0; looks < LOOKS_PER_TICK / slowdown && !suspects.isEmpty(); looks++) {
      inspect(suspects.removeFirstLong());
    }
    for (int i = 0; i < SWEEP_ROWS_PER_TICK / slowdown && now >= sweepAt; i++) {
      if (sweepRow < table.rows()) {
        inspect(table.idAt(sweepRow++));
      } else {
        sweepRow = 0;
        sweepAt = now + SWEEP_REST_MILLIS;
      }
    }
  }

  void inspect(long id) {
    RepairQueue.Need need = need(id);
    if (need == null) {
      queue.remove(id);
    } else {
      queue.put(id, need, awaited(id));
    }
  }

  /** Whether a running job reads the object. */
  boolean awaited(long id) {
    return table.pinned(id) || table.kind(id) == Kind.MAP_OUTPUT;
  }

  RepairQueue.@Nullable Need need(long id) {
    if (!table.contains(id)) {
      return null;
    }
    List<Peer> holders = table.holders(id);
    Kind kind = table.kind(id);
    int present = 0;
    for (Peer holder : holders) {
      // In an exodus, a map output's last holder may go within the grace of the one before.
      present += (kind == Kind.MAP_OUTPUT ? members.here(holder) : members.around(holder)) ? 1 : 0;
    }
    if (kind == Kind.PARITY) {
      if (holders.isEmpty()) {
        return RepairQueue.protectionOf(table.kind(requireNonNull(table.group(id)).id(0)));
      }
      return present > 1 ? RepairQueue.Need.SURPLUS : misplacement(id, holders, present);
    }
    if (table.holds(id) == 0) {
      return null;
    }
    if (!holders.stream().allMatch(Peer::stays)) {
      // A draining peer's copy is a source, and otherwise as good as gone.
      holders = holders.stream().filter(Peer::stays).toList();
      present =
          Math.max(Math.min(present, 1), (int) holders.stream().filter(members::around).count());
    }
    boolean committed = kind == Kind.PUT || kind == Kind.OUTPUT;
    boolean coverMatters = present == 1 || (present == 0 && holders.size() < COPIES);
    looks += coverMatters ? LOOKS_PER_GROUP : 0;
    boolean rebuildable = coverMatters && locator.rebuildable(id);
    int wanted = catalogue.holdings.wantedCopies(id);
    // A surplus is trimmed first, or there might be no room for the copy that a floor lacks.
    if (committed
        && present <= wanted + 1
        && (members.confined(holders) || balance.shortFloor(holders) != null)) {
      wanted = holders.size() + 1;
    }
    RepairQueue.Need need =
        new RepairQueue.Health(kind, present, holders.size(), wanted, rebuildable).need();
    if (need == RepairQueue.Need.COVERED_LAST_COPY && !worthRescuing(id)) {
      return holders.size() < wanted ? RepairQueue.protectionOf(kind) : null;
    }
    return need == null && committed ? misplacement(id, holders, present) : need;
  }

  /**
   * A fifth of all chunks come down to one copy each night, and parity covers them. A rescue then
   * only saves a rebuild, so it is made as jobs come near. A running job reads the chunk sooner
   * than a rescue would, or has read it already.
   */
  private boolean worthRescuing(long id) {
    return jobsDue && !awaited(id);
  }

  /** A copy moves in two steps: another is made, and then it is the surplus. */
  private RepairQueue.@Nullable Need misplacement(long id, List<Peer> holders, int present) {
    List<Peer> staying = balance.staying(id, holders);
    if (staying.size() == holders.size() || present == 0) {
      return null;
    }
    int wanted = catalogue.holdings.wantedCopies(id);
    if (staying.size() < wanted) {
      return RepairQueue.Need.MOVE;
    }
    long presentAndStaying = staying.stream().filter(members::around).count();
    return present > presentAndStaying && present > wanted ? RepairQueue.Need.SURPLUS : null;
  }
}

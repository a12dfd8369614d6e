package org.deskfarm.core.store.placement;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.FolderSnapshots;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.Trash;
import org.jspecify.annotations.Nullable;

/**
 * The leader's index of the parity groups and lone objects that only the trash keeps. It reads new
 * items of the trash a bounded number of chunks at a time, so it may lack some. It never has one
 * that anything else uses.
 */
public final class TrashedData {
  public static final int CHUNKS_PER_TICK = 20_000;

  /** One item's holds, by group key or lone object, as far as its files have been read. */
  private static final class Tally {
    final Long2IntOpenHashMap holds = new Long2IntOpenHashMap(1);
    final Trash.Item item;
    boolean read;
    @Nullable Iterator<Inode> files;
    @Nullable PackedManifest file;
    int chunk;

    /** A kept state can lose runs while it is in the trash, and is then read again. */
    boolean hasState;

    /** Likewise when a snapshot is removed. A snapshot shares its files' holds. */
    boolean sharesFiles;

    Tally(Trash.Item item) {
      this.item = item;
    }
  }

  private final Trash trash;
  private final ObjectTable table;
  private final FolderSnapshots snapshots;

  private Map<Trash.Item, Tally> tallies = new LinkedHashMap<>();

  private final Deque<Tally> unread = new ArrayDeque<>();
  private final Long2IntOpenHashMap holds = new Long2IntOpenHashMap();
  private long changesSeen = -1;
  private long rewritesSeen;
  private long removalsSeen;

  public TrashedData(Catalogue catalogue) {
    trash = catalogue.names.trash;
    snapshots = catalogue.names.snapshots;
    table = catalogue.objects;
  }

  /** Takes a group's key, or the id of an object that is in no group. */
  public boolean contains(long unit) {
    if (holds.containsKey(unit)) {
      follow();
    }
    int trashed = holds.get(unit);
    if (trashed == 0) {
      return false;
    }
    ParityGroup group = table.group(unit);
    return trashed == (group == null ? table.holds(unit) : group.data().map(table::holds).sum());
  }

  public void tick() {
    follow();
    for (int steps = 0; steps < CHUNKS_PER_TICK && !unread.isEmpty(); steps++) {
      if (!step(unread.getFirst())) {
        unread.removeFirst().read = true;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void follow() {
    boolean rewritten = rewritesSeen != trash.rewrites();
    boolean unshared = removalsSeen != snapshots.removals();
    if (changesSeen == trash.changes() && !rewritten && !unshared) {
      return;
    }
    changesSeen = trash.changes();
    rewritesSeen = trash.rewrites();
    removalsSeen = snapshots.removals();
    Map<Trash.Item, Tally> outdated = tallies;
    tallies = LinkedHashMap.newLinkedHashMap(trash.items().size());
    unread.clear();
    for (Trash.Item item : trash.items()) {
      Tally tally = outdated.get(item);
      // A folder that is restored, changed and removed again can give an equal item.
      if (tally == null
          || tally.item != item
          || (rewritten && tally.hasState)
          || (unshared && tally.sharesFiles)) {
        tally = new Tally(item);
      } else {
        outdated.remove(item);
      }
      tallies.put(item, tally);
      if (!tally.read) {
        unread.add(tally);
      }
    }
    outdated.values().forEach(tally -> tally.holds.long2IntEntrySet().forEach(this::subtract));
  }

  private void subtract(Long2IntMap.Entry unit) {
    if (holds.addTo(unit.getLongKey(), -unit.getIntValue()) == unit.getIntValue()) {
      holds.remove(unit.getLongKey());
    }
  }

  /** Counts one chunk or opens one file. False once the item has been read. */
  private boolean step(Tally tally) {
    if (tally.file != null && tally.chunk < tally.file.chunkCount()) {
      long id = tally.file.object(tally.chunk++);
      ParityGroup group = table.group(id);
      long unit = group == null ? id : group.key();
      tally.holds.addTo(unit, 1);
      holds.addTo(unit, 1);
      return true;
    }
    Iterator<Inode> files =
        tally.files == null ? tally.item.node().files().iterator() : tally.files;
    Inode next = files.hasNext() ? files.next() : null;
    tally.files = next == null ? null : files;
    tally.file = next == null || next.isInSnapshot() ? null : next.packed();
    tally.sharesFiles |= next != null && next.isInSnapshot();
    tally.hasState |= next != null && next.isKeptState();
    tally.chunk = 0;
    return next != null;
  }
}

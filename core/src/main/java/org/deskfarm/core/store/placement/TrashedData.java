package org.deskfarm.core.store.placement;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.Trash;
import org.jspecify.annotations.Nullable;

/**
 * The leader's index of the parity groups and lone objects that only the trash keeps. It reads new
 * items of the trash a bounded number of chunks at a time.
 */
public final class TrashedData {
  public static final int CHUNKS_PER_TICK = 20_000;

  /** One item's holds, by group key or lone object, as far as its files have been read. */
  private static final class Tally {
    final Long2IntOpenHashMap holds = new Long2IntOpenHashMap(1);
    @Nullable Iterator<Inode> files;
    @Nullable PackedManifest file;
    int chunk;

    /** A kept state can lose runs while it is in the trash, and is then read again. */
    boolean hasState;
  }

  private final Trash trash;
  private final ObjectTable table;
  private final Map<Trash.Item, Tally> tallies = new LinkedHashMap<>();
  private final SequencedMap<Trash.Item, Tally> unread = new LinkedHashMap<>();
  private final Long2IntOpenHashMap holds = new Long2IntOpenHashMap();
  private long changesSeen = -1;
  private long rewritesSeen;

  public TrashedData(Trash trash, ObjectTable table) {
    this.trash = trash;
    this.table = table;
  }

  /** Takes a group's key, or the id of an object that is in no group. */
  public boolean contains(long unit) {
    int trashed = holds.get(unit);
    if (trashed == 0) {
      return false;
    }
    ParityGroup group = table.group(unit);
    return trashed == (group == null ? table.holds(unit) : group.data().map(table::holds).sum());
  }

  public void tick() {
    if (changesSeen != trash.changes() || rewritesSeen != trash.rewrites()) {
      follow(rewritesSeen != trash.rewrites());
      changesSeen = trash.changes();
      rewritesSeen = trash.rewrites();
    }
    for (int steps = 0; steps < CHUNKS_PER_TICK && !unread.isEmpty(); steps++) {
      var first = unread.firstEntry();
      if (!step(first.getKey(), first.getValue())) {
        unread.pollFirstEntry();
      }
    }
  }

  private void follow(boolean rewritten) {
    for (var known = tallies.entrySet().iterator(); known.hasNext(); ) {
      var entry = known.next();
      if (!trash.items().contains(entry.getKey()) || (rewritten && entry.getValue().hasState)) {
        entry.getValue().holds.long2IntEntrySet().forEach(this::subtract);
        unread.remove(entry.getKey());
        known.remove();
      }
    }
    for (Trash.Item item : trash.items()) {
      if (!tallies.containsKey(item)) {
        var tally = new Tally();
        tallies.put(item, tally);
        unread.put(item, tally);
      }
    }
  }

  private void subtract(Long2IntMap.Entry unit) {
    if (holds.addTo(unit.getLongKey(), -unit.getIntValue()) == unit.getIntValue()) {
      holds.remove(unit.getLongKey());
    }
  }

  /** Counts one chunk or opens one file. False once the item has been read. */
  private boolean step(Trash.Item item, Tally tally) {
    if (tally.file != null && tally.chunk < tally.file.chunkCount()) {
      long id = tally.file.object(tally.chunk++);
      ParityGroup group = table.group(id);
      long unit = group == null ? id : group.key();
      tally.holds.addTo(unit, 1);
      holds.addTo(unit, 1);
      return true;
    }
    Iterator<Inode> files = tally.files == null ? item.node().files().iterator() : tally.files;
    Inode next = files.hasNext() ? files.next() : null;
    tally.files = next == null ? null : files;
    tally.file = next == null ? null : next.packed();
    tally.hasState |= next != null && next.isKeptState();
    tally.chunk = 0;
    return next != null;
  }
}

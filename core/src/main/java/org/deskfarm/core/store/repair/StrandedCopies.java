package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Placer;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.SendOut;
import org.jspecify.annotations.Nullable;

/**
 * Has PCs that nobody can call send out the objects that no other PC can give. The catalogue
 * forgets most copies of such a PC, so each is asked for all that is wanted, and sends what it has.
 */
public final class StrandedCopies {
  private static final int MOST_WANTED = 100_000;
  private static final int MOST_PER_ORDER = 2_000;
  private static final int ROWS_PER_SEARCH = 50_000;
  private static final long SEARCH_MILLIS = 1_000;

  private final Loop loop;
  private final ObjectTable table;
  private final Locator locator;
  private final Placer placer;
  private final AwaitedObjects awaited;
  private final LongLinkedOpenHashSet wanted = new LongLinkedOpenHashSet();
  private final List<ObjectRef> batch = new ArrayList<>();
  private long searchAt = Long.MIN_VALUE;
  private int row;

  public StrandedCopies(
      Loop loop, Catalogue catalogue, Locator locator, Placer placer, AwaitedObjects awaited) {
    this.loop = loop;
    table = catalogue.objects;
    this.locator = locator;
    this.placer = placer;
    this.awaited = awaited;
  }

  /** For one such PC, which asks every second. Null if nothing is wanted, or nobody has room. */
  public @Nullable SendOut nextOrder() {
    if (loop.now() >= searchAt) {
      searchAt = loop.now() + SEARCH_MILLIS;
      search();
    }
    if (batch.isEmpty()) {
      return null;
    }
    long size = batch.stream().mapToLong(ObjectRef::getSize).max().orElseThrow();
    Member target = placer.choose(size, _ -> true, _ -> 0, Member.Load.CHUNKS);
    return target == null
        ? null
        : SendOut.newBuilder().addAllObjects(batch).setTarget(target.contact()).build();
  }

  private void search() {
    awaited.review().forEach(id -> wanted.addAndMoveToFirst(id));
    for (int left = Math.min(ROWS_PER_SEARCH, table.rows());
        left > 0 && wanted.size() < MOST_WANTED;
        left--) {
      row = (row + 1) % table.rows();
      long id = table.idAt(row);
      if (id != 0
          && table.holds(id) > 0
          && table.kind(id) != ObjectPurpose.PARITY
          && table.kind(id) != ObjectPurpose.MAP_OUTPUT
          && !table.anyHolder(id, holder -> !holder.uncallable())) {
        wanted.add(id);
      }
    }
    batch.clear();
    for (int left = MOST_PER_ORDER; left > 0 && !wanted.isEmpty(); left--) {
      long id = wanted.removeFirstLong();
      if (table.contains(id) && !locator.readable(id)) {
        batch.add(table.ref(id));
      }
    }
  }
}

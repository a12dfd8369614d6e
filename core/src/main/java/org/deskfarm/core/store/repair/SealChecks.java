package org.deskfarm.core.store.repair;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.KeptStates;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.object.Seals;
import org.deskfarm.format.wire.DoubtCopies;
import org.deskfarm.format.wire.SealCheck;
import org.deskfarm.format.wire.StoreOrder;

/**
 * Has holders try their copies of an object with its key, once a reader has met one that doesn't
 * open, or copies have been found to differ. The key is the catalogue's and never the reader's, so
 * nobody's word can condemn a copy.
 */
public final class SealChecks {
  /** In chunks and names: a few milliseconds of work. */
  private static final int SEARCHED_PER_TICK = 5_000;

  private final Catalogue catalogue;
  private final Locator locator;

  /** Only an object's file has its key, so all files are searched, for many objects at a time. */
  private final Deque<Inode> unsearched = new ArrayDeque<>();

  private LongSet sought = new LongOpenHashSet();
  private LongSet soughtNext = new LongOpenHashSet();

  SealChecks(Catalogue catalogue, Locator locator) {
    this.catalogue = catalogue;
    this.locator = locator;
  }

  /** Passes over what isn't the file's: the name may have gone to another since it was opened. */
  public void order(DoubtCopies request) {
    Inode file = catalogue.names.findReadable(Paths.tidy(request.getPath()));
    if (file == null || file.isFolder()) {
      return;
    }
    orderThoseOf(file, new LongOpenHashSet(request.getObjectsList()));
  }

  /** For an object whose file isn't known. One that has none is passed over. */
  void orderOnceFound(long id) {
    if (!sought.contains(id)) {
      soughtNext.add(id);
    }
  }

  void tick() {
    if (sought.isEmpty() && !soughtNext.isEmpty()) {
      sought = soughtNext;
      soughtNext = new LongOpenHashSet();
      catalogue.names.snapshots.forEach((_, node) -> unsearched.add(node));
      unsearched.add(catalogue.names.get(Paths.ROOT));
      catalogue.names.trash.items().forEach(item -> unsearched.add(item.node()));
    }
    for (int left = SEARCHED_PER_TICK; left > 0 && !unsearched.isEmpty(); left--) {
      Inode node = unsearched.removeLast();
      if (node.isFolder()) {
        unsearched.addAll(node.children().values());
      } else {
        orderThoseOf(node, sought);
        left -= node.packed().chunkCount();
      }
    }
    if (sought.isEmpty() || unsearched.isEmpty()) {
      sought.clear();
      unsearched.clear();
    }
  }

  /** Takes the file's own objects out of {@code doubted}. */
  private void orderThoseOf(Inode file, LongSet doubted) {
    var own = new LongArrayList();
    file.packed()
        .forEachObject(
            id -> {
              if (doubted.remove(id)) {
                own.add(id);
              }
            });
    if (!own.isEmpty()) {
      ByteString key =
          file.isKeptState() ? KeptStates.parse(file).getKey() : file.packed().head().getKey();
      own.forEach(id -> order(id, key));
    }
  }

  /** {@code key} is that of the object's file or job. It is empty if that isn't known. */
  public void order(long id, ByteString key) {
    if (!key.isEmpty() && catalogue.objects.contains(id)) {
      SealCheck check = Seals.checkOf(catalogue.objects.ref(id), key);
      var order = StoreOrder.newBuilder().setCheckSeal(check).build();
      locator.present(id).forEach(holder -> holder.session.order(order));
    }
  }
}

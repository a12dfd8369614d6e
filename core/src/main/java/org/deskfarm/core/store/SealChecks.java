package org.deskfarm.core.store;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.deskfarm.format.object.Seals;
import org.deskfarm.format.wire.DoubtCopies;
import org.deskfarm.format.wire.SealCheck;
import org.deskfarm.format.wire.StoreOrder;

/**
 * Has holders try their copies of an object with its key, once a reader has met one that doesn't
 * open. The key is the catalogue's and never the reader's, so nobody's word can condemn a copy.
 */
final class SealChecks {
  private final Catalogue catalogue;
  private final Locator locator;

  SealChecks(Catalogue catalogue, Locator locator) {
    this.catalogue = catalogue;
    this.locator = locator;
  }

  /** Passes over what isn't the file's: the name may have gone to another since it was opened. */
  void order(DoubtCopies request) {
    Inode file = catalogue.names.find(Paths.tidy(request.getPath()));
    if (file == null || file.isFolder()) {
      return;
    }
    ByteString key =
        file.isKeptState() ? KeptStates.parse(file).getKey() : file.packed().head().getKey();
    var doubted = new LongOpenHashSet(request.getObjectsList());
    file.packed()
        .forEachObject(
            id -> {
              if (doubted.remove(id)) {
                order(id, key);
              }
            });
  }

  /** {@code key} is that of the object's file or job. It is empty if that isn't known. */
  void order(long id, ByteString key) {
    if (!key.isEmpty() && catalogue.objects.contains(id)) {
      SealCheck check = Seals.checkOf(catalogue.objects.ref(id), key);
      var order = StoreOrder.newBuilder().setCheckSeal(check).build();
      locator.present(id).forEach(holder -> holder.session.order(order));
    }
  }
}

package org.deskfarm.core.store.tags;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.ObjectIds;

/**
 * Finds the unnamed objects that are short of copies or tags, going by the present peers'
 * inventories.
 */
final class UnnamedSurvey {
  /** A large store is looked at a slice at a time, of about so many copies. */
  private static final int COPIES_PER_SLICE = 100_000;

  /**
   * An object that only a lost history may have named, and the present peers that have it or its
   * tag.
   */
  record Found(long id, List<Member> holders, List<Member> tagged) {}

  private final Catalogue catalogue;
  private final Members members;
  private long surveys;

  UnnamedSurvey(Catalogue catalogue, Members members) {
    this.catalogue = catalogue;
    this.members = members;
  }

  /** Those of the next slice. */
  List<Found> next() {
    if (!catalogue.leases.anyUndecided()) {
      return List.of();
    }
    List<Member> present = members.everyReconciled();
    long slices =
        1 + present.stream().mapToLong(each -> each.strays.size()).sum() / COPIES_PER_SLICE;
    long slice = surveys++ % slices;
    Long2ObjectMap<Found> found = new Long2ObjectLinkedOpenHashMap<>();
    LongPredicate inSlice = id -> Math.floorMod(ObjectIds.hash(id), slices) == slice;
    LongFunction<Found> entry =
        id -> found.computeIfAbsent(id, _ -> new Found(id, new ArrayList<>(), new ArrayList<>()));
    for (Member member : present) {
      member
          .strays
          .longStream()
          .filter(inSlice.and(this::isUnnamed))
          .forEach(id -> entry.apply(id).holders.add(member));
      member
          .unnamedTags
          .longStream()
          .filter(inSlice.and(catalogue.leases::isUndecided))
          .forEach(id -> entry.apply(id).tagged.add(member));
    }
    return List.copyOf(found.values());
  }

  /** Nobody knows what absent peers hold. While there are any, only a last copy is too few. */
  int enough() {
    return members.reconciledCount() < catalogue.peers.members() ? 2 : COPIES;
  }

  boolean lacksCopies(Found object) {
    return areTooFew(object.holders);
  }

  /** The catalogue lists the holders itself if it has the object in an unfinished put. */
  boolean lacksTags(Found object) {
    List<Member> holders =
        catalogue.objects.contains(object.id)
            ? members.reconciled(catalogue.objects.holders(object.id))
            : object.holders;
    return areTooFew(object.tagged)
        || (!object.tagged.isEmpty() && !object.tagged.containsAll(holders));
  }

  private boolean areTooFew(List<Member> peers) {
    return !peers.isEmpty()
        && peers.stream().distinct().filter(one -> one.peer.stays()).count() < enough();
  }

  boolean isUnnamed(long id) {
    return UnnamedObjects.isUnnamed(catalogue, id);
  }
}

package org.deskfarm.core.store.tags;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.ObjectIds;

/** Finds the unnamed objects that are short of copies, going by the present peers' inventories. */
final class UnnamedSurvey {
  /** A large store is looked at a slice at a time, of about so many copies. */
  private static final int COPIES_PER_SLICE = 100_000;

  /** An object that only a lost history may have named, and the present peers that have it. */
  record Found(long id, List<Member> holders) {}

  private final Catalogue catalogue;
  private final Members members;
  private long surveys;

  UnnamedSurvey(Catalogue catalogue, Members members) {
    this.catalogue = catalogue;
    this.members = members;
  }

  /** Nobody knows what absent peers hold. While there are any, only a last copy is too few. */
  List<Found> next() {
    if (!catalogue.leases.anyUndecided()) {
      return List.of();
    }
    List<Member> present = members.everyReconciled();
    long slices =
        1 + present.stream().mapToLong(each -> each.strays.size()).sum() / COPIES_PER_SLICE;
    long slice = surveys++ % slices;
    Long2ObjectMap<Found> found = new Long2ObjectLinkedOpenHashMap<>();
    for (Member member : present) {
      member.strays.forEach(
          id -> {
            if (Math.floorMod(ObjectIds.hash(id), slices) == slice && isUnnamed(id)) {
              found.computeIfAbsent(id, _ -> new Found(id, new ArrayList<>())).holders.add(member);
            }
          });
    }
    int enough = present.size() < catalogue.peers.members() ? 2 : COPIES;
    return found.values().stream()
        .filter(each -> each.holders.stream().filter(one -> one.peer.stays()).count() < enough)
        .toList();
  }

  boolean isUnnamed(long id) {
    return UnnamedObjects.isUnnamed(catalogue, id);
  }
}

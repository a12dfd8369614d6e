package org.deskfarm.core.store.tags;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.TagHolders;
import org.deskfarm.core.store.repair.TagCourier;
import org.deskfarm.core.store.repair.TagRelay;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.ObjectList;
import org.deskfarm.format.wire.TagOrder;

/**
 * Looks after the tags that a sweep must leave although it would not make them. A stand-in keeps
 * its tag until three holders have it. A prepared one stays until its commit has been made or given
 * up.
 */
final class LooseTags {
  private static final int LOOKS_PER_TICK = 1_000;
  private static final long REST_MILLIS = 1_000;

  private final Catalogue catalogue;
  private final TagHolders holders;
  private final TagCourier courier;
  private final TagRelay relay;
  private final LongPredicate hasName;
  private final LongPredicate mayGetName;
  private final Consumer<Member> listAgain;

  private final Map<Member, LongSet> byPeer = new LinkedHashMap<>();

  private final Deque<Member> turns = new ArrayDeque<>();
  private final Set<Member> relaying = new HashSet<>();
  private long restUntil = Long.MIN_VALUE;

  /** {@code listAgain} hands a peer back to the sweep, once one of its tags is loose no more. */
  LooseTags(
      Catalogue catalogue,
      TagHolders holders,
      TagCourier courier,
      TagRelay relay,
      LongPredicate hasName,
      LongPredicate mayGetName,
      Consumer<Member> listAgain) {
    this.catalogue = catalogue;
    this.holders = holders;
    this.courier = courier;
    this.relay = relay;
    this.hasName = hasName;
    this.mayGetName = mayGetName;
    this.listAgain = listAgain;
  }

  /** Takes over those of a peer's unasked tags that are loose, and returns them. */
  LongSet adopt(Member peer, LongSet unasked) {
    var loose = LongOpenHashSet.toSet(unasked.longStream().filter(id -> isLoose(peer, id)));
    byPeer.compute(peer, (_, _) -> loose.isEmpty() ? null : loose);
    return loose.clone();
  }

  void left(Member peer) {
    byPeer.remove(peer);
  }

  void tick(long now) {
    if (turns.isEmpty() && now >= restUntil) {
      restUntil = now + REST_MILLIS;
      turns.addAll(byPeer.keySet());
    }
    for (int looks = 0; looks < LOOKS_PER_TICK && !turns.isEmpty(); ) {
      Member peer = turns.remove();
      LongSet tags = byPeer.get(peer);
      if (tags != null && !relaying.contains(peer)) {
        looks += tags.size();
        review(peer, tags);
      }
    }
  }

  /** What only a lost history had is {@link UnnamedRepairer}'s. */
  private boolean isLoose(Member peer, long id) {
    return hasName.test(id)
        ? !holders.present(id).contains(peer)
        : mayGetName.test(id) && (ObjectIds.isObjectless(id) || catalogue.objects.contains(id));
  }

  private void review(Member peer, LongSet tags) {
    if (!tags.longStream().allMatch(id -> isLoose(peer, id))) {
      byPeer.remove(peer);
      listAgain.accept(peer);
      return;
    }
    var spare = LongArrayList.toList(tags.longStream().filter(this::needsNoStandIn).sorted());
    if (!spare.isEmpty()) {
      relaying.add(peer);
      relay.toHolders(
          spare,
          Stream.concat(Stream.of(peer), relay.handedOverFrom().stream()).toList(),
          COPIES,
          lacking -> {
            relaying.remove(peer);
            spare.removeAll(lacking);
            drop(peer, spare, tags);
          });
    }
  }

  private boolean needsNoStandIn(long id) {
    return hasName.test(id)
        && holders.present(id).stream()
                .filter(holder -> holder.peer.stays() && courier.isWorthWaitingFor(holder))
                .count()
            >= COPIES;
  }

  /** The peer may have been given a copy meanwhile. */
  private void drop(Member peer, LongList spare, LongSet tags) {
    var drop = ObjectList.newBuilder();
    spare.longStream().filter(id -> isLoose(peer, id)).forEach(drop::addObjects);
    drop.getObjectsList().forEach(id -> tags.remove((long) id));
    if (drop.getObjectsCount() > 0) {
      peer.order(TagOrder.newBuilder().setDrop(drop));
    }
  }
}

package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Reliance;

/** Has other peers take over the tags of some that are to go, before they may. */
final class TagHandover {
  private final ObjectTable table;
  private final Members members;
  private final TagRelay relay;
  private final List<PeerRecord> leaving;
  private final int copies;
  private final LongSet handedOver = new LongOpenHashSet();
  private boolean busy;
  private boolean anyRoundOver;
  private int lacking;

  TagHandover(
      ObjectTable table, Members members, TagRelay relay, List<PeerRecord> leaving, int copies) {
    this.table = table;
    this.members = members;
    this.relay = relay;
    this.leaving = leaving;
    this.copies = copies;
  }

  /**
   * How many tags were on too few others in the last round, or have yet to be tried. Only an object
   * that {@code matters} is worth another round.
   */
  Reliance ask(LongPredicate matters) {
    long awaited =
        leaving.stream()
            .flatMapToLong(this::objectsOf)
            .filter(matters.and(this::isAwaited))
            .count();
    if (!busy && (!anyRoundOver || awaited + lacking > 0)) {
      busy = true;
      list(
          new ArrayDeque<>(members.reconciled(leaving)),
          LongOpenHashSet.toSet(leaving.stream().flatMapToLong(this::objectsOf)));
    }
    return Reliance.newBuilder()
        .setShortOfCopies(lacking)
        .setUnread(busy && lacking == 0 ? Math.max(1, awaited) : 0)
        .build();
  }

  /** A peer may also have tags of objects that it doesn't hold, and tags that have no object. */
  private void list(Deque<Member> unlisted, LongSet objects) {
    Member next = unlisted.poll();
    if (next != null) {
      relay.list(
          next,
          tagged -> {
            objects.addAll(tagged);
            list(unlisted, objects);
          });
      return;
    }
    var awaited = LongArrayList.toList(objects.longStream().filter(this::isAwaited).sorted());
    relay.toAnyone(
        awaited,
        members.reconciled(leaving),
        copies,
        left -> {
          awaited.removeAll(left);
          handedOver.addAll(awaited);
          lacking = left.size();
          anyRoundOver = true;
          busy = false;
        });
  }

  private LongStream objectsOf(PeerRecord peer) {
    return Arrays.stream(table.objectsOf(peer));
  }

  private boolean isAwaited(long id) {
    boolean ofAFile = table.contains(id) && table.holds(id) > 0 && table.kind(id).isTagged();
    return (ofAFile || ObjectIds.isObjectless(id)) && !handedOver.contains(id);
  }
}

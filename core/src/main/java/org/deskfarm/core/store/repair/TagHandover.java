package org.deskfarm.core.store.repair;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.wire.TagPage;

/**
 * Finds whether the copies that stand in for a draining peer's have their tags, which {@code
 * TagSweep} brings only after the copies. An object is taken to need one if any holder has one.
 */
final class TagHandover {
  private final ObjectTable table;
  private final Members members;
  private final TagReader reader;
  private final PeerRecord leaving;
  private final LongSet handedOver = new LongOpenHashSet();

  /** For each object of this round that has a tag: on how many holders that stay. */
  private final Long2IntOpenHashMap tagged = new Long2IntOpenHashMap();

  private LongList asked = LongList.of();
  private int unanswered;

  TagHandover(ObjectTable table, Members members, TagReader reader, PeerRecord leaving) {
    this.leaving = leaving;
    this.table = table;
    this.members = members;
    this.reader = reader;
  }

  /** How many of its objects are not yet known to be handed over. It has their holders asked. */
  long left() {
    long[] objects = table.objectsOf(leaving);
    if (unanswered == 0) {
      asked
          .longStream()
          .filter(id -> tagged.getOrDefault(id, COPIES) >= COPIES)
          .forEach(handedOver::add);
      tagged.clear();
      asked = LongArrayList.toList(Arrays.stream(objects).filter(this::isAwaited));
      Map<Member, LongList> byHolder = new LinkedHashMap<>();
      for (long id : asked) {
        for (Member holder : members.reconciled(table.holders(id))) {
          if (holder.session.disk().hasTagsDigest()) {
            byHolder.computeIfAbsent(holder, _ -> new LongArrayList()).add(id);
          }
        }
      }
      byHolder.forEach(this::ask);
    }
    return unanswered == 0 ? 0 : Arrays.stream(objects).filter(this::isAwaited).count();
  }

  private boolean isAwaited(long id) {
    return (table.kind(id) == ObjectPurpose.PUT || table.kind(id) == ObjectPurpose.OUTPUT)
        && table.holds(id) > 0
        && !handedOver.contains(id);
  }

  private void ask(Member holder, LongList objects) {
    unanswered++;
    reader.read(
        holder,
        objects,
        page -> heard(holder, objects, page),
        () -> {
          // It may have had the only tags, so these are asked about again.
          objects.forEach(id -> tagged.addTo(id, 0));
          unanswered--;
        });
  }

  private void heard(Member holder, LongList objects, TagPage page) {
    boolean stays = holder.peer.stays() && !holder.peer.equals(leaving);
    // A page may have tags of later objects too, which the next one has again.
    var covered = new LongOpenHashSet(page.getObjectsList());
    TagReader.tagsIn(page)
        .filter(tag -> covered.remove(tag.getObject()))
        .forEach(tag -> tagged.addTo(tag.getObject(), stays ? 1 : 0));
    if (page.getObjectsCount() < objects.size()) {
      ask(holder, objects.subList(page.getObjectsCount(), objects.size()));
    }
    unanswered--;
  }
}

package org.deskfarm.core.store.tags;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;

/** The objects for which something waits until three present holders can keep a tag. */
public final class Shortfalls {
  private static final int NAMED = 10;

  private final ObjectTable table;
  private final Members members;
  private final TagCourier courier;
  private final LongConsumer repair;

  /** How many wait for each. */
  private final Long2IntOpenHashMap awaited = new Long2IntOpenHashMap();

  private final Map<Long, LongSet> byJob = new HashMap<>();

  /** {@code repair} is told of the objects that may need another copy. */
  Shortfalls(ObjectTable table, Members members, TagCourier courier, LongConsumer repair) {
    this.table = table;
    this.members = members;
    this.courier = courier;
    this.repair = repair;
  }

  /** Those that are present, and can keep a tag. */
  List<Member> holders(long object) {
    return members.reconciled(table.holders(object)).stream().filter(courier::serves).toList();
  }

  boolean isShort(long object) {
    return table.contains(object) && holders(object).size() < COPIES;
  }

  public boolean awaitsACopyOf(long object) {
    return awaited.containsKey(object) && isShort(object);
  }

  /** Whoever waited for the first objects now waits for the second. */
  void replace(LongSet before, LongSet now) {
    for (long object : now) {
      awaited.addTo(object, 1);
      repair.accept(object);
    }
    for (long object : before) {
      if (awaited.addTo(object, -1) == 1) {
        awaited.remove(object);
      }
    }
  }

  /** Has those of a job's objects copied that are short of holders, in place of any before. */
  void await(long job, LongStream objects) {
    var now = LongOpenHashSet.toSet(objects.filter(this::isShort));
    replace(of(job), now);
    if (now.isEmpty()) {
      byJob.remove(job);
    } else {
      byJob.put(job, now);
    }
  }

  public LongSet of(long job) {
    return byJob.getOrDefault(job, LongSet.of());
  }

  /** For people: why these objects are waited for. */
  public String explain(LongSet objects) {
    List<String> awaitedPeers =
        objects
            .longStream()
            .filter(table::contains)
            .mapToObj(table::holders)
            .flatMap(List::stream)
            .distinct()
            .filter(peer -> members.reconciled(List.of(peer)).stream().noneMatch(courier::serves))
            .map(PeerRecord::name)
            .limit(NAMED)
            .toList();
    return "its output is written, but has fewer than three working holders, and no other PC has"
        + " taken a copy yet"
        + (awaitedPeers.isEmpty()
            ? ""
            : ". These are away, or can't write: " + String.join(", ", awaitedPeers));
  }
}

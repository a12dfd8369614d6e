package org.deskfarm.core.store.tags;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.state.Catalogue;
import org.jspecify.annotations.Nullable;

/**
 * Gets some files' tags onto three holders of each of their objects. The disk of a holder that left
 * before the commit shows nothing of it, so repair must first make up for that holder.
 */
final class TagDelivery {
  private static final int CHUNKS_PER_STEP = 2_000;

  /** Each round begins with a look at all that is lacking, so a longer look is taken less often. */
  private static final int LOOKS_PER_MILLI_OF_REST = 100;

  private final Catalogue catalogue;
  private final Loop loop;
  private final TagCourier courier;
  private final Shortfalls shortfalls;
  private final Supplier<Deque<NamedFiles.Named>> files;

  /** How many holders have synced each tag of this round. */
  private Long2IntOpenHashMap synced = new Long2IntOpenHashMap();

  /** Null in the first round, which is for all. */
  private @Nullable LongSet lacking;

  private TagCourier.@Nullable Round round;
  private long restUntil = Long.MIN_VALUE;
  private long progressAt;

  /**
   * {@code files} finds them wherever they are now. It is for all their objects, or {@code only}.
   */
  TagDelivery(
      Catalogue catalogue,
      Loop loop,
      TagCourier courier,
      Shortfalls shortfalls,
      Supplier<Deque<NamedFiles.Named>> files,
      @Nullable LongSet only) {
    this.catalogue = catalogue;
    this.loop = loop;
    this.courier = courier;
    this.shortfalls = shortfalls;
    this.files = files;
    progressAt = loop.now();
    if (only == null) {
      beginRound();
    } else {
      lack(only);
    }
  }

  boolean done() {
    return round == null && lacking().isEmpty();
  }

  long progressAt() {
    return progressAt;
  }

  /** As of the last round. */
  LongSet lacking() {
    return lacking == null ? LongSet.of() : lacking;
  }

  /** What has been purged since the last round is not lost. */
  boolean lacksALostObject() {
    return lacking().longStream().filter(this::isHeld).anyMatch(catalogue.holdings::isLost);
  }

  void giveUp() {
    lack(LongSet.of());
  }

  /** Returns whether there is more to do at once. */
  boolean advance() {
    if (round == null && lacking != null && loop.now() >= restUntil) {
      look(lacking);
    }
    TagCourier.Round current = round;
    if (current == null) {
      return false;
    }
    if (current.canStep()) {
      current.step(CHUNKS_PER_STEP, made -> recipients(made.object()));
      progressAt = lacking == null ? loop.now() : progressAt;
    }
    if (current.done()) {
      endRound();
    }
    return current.canStep();
  }

  private void look(LongSet objects) {
    restUntil = loop.now() + objects.size() / LOOKS_PER_MILLI_OF_REST;
    if (!objects.longStream().allMatch(this::isHeld)) {
      lack(LongOpenHashSet.toSet(objects.longStream().filter(this::isHeld)));
    }
    if (!lacking().longStream().allMatch(shortfalls::isShort)) {
      beginRound();
    }
  }

  /** A purged chunk may stay in the table for the sake of its group, but nothing repairs it. */
  private boolean isHeld(long object) {
    return catalogue.objects.contains(object) && catalogue.objects.holds(object) > 0;
  }

  private void beginRound() {
    round = courier.new Round(new TagWalk(catalogue, files.get()), this::synced);
  }

  private List<Member> recipients(long object) {
    if (!catalogue.objects.contains(object) || (lacking != null && !lacking.contains(object))) {
      return List.of();
    }
    synced.put(object, 0);
    List<Member> holders = shortfalls.holders(object);
    return lacking == null || holders.size() >= COPIES ? holders : List.of();
  }

  private void synced(long object) {
    if (synced.addTo(object, 1) == COPIES - 1) {
      progressAt = loop.now();
    }
  }

  private void endRound() {
    var left = new LongOpenHashSet();
    synced
        .long2IntEntrySet()
        .fastForEach(
            each -> {
              if (each.getIntValue() < COPIES) {
                left.add(each.getLongKey());
              }
            });
    lack(left);
    synced = new Long2IntOpenHashMap();
    round = null;
    restUntil = loop.now() + 1 + left.size() / LOOKS_PER_MILLI_OF_REST;
  }

  private void lack(LongSet objects) {
    shortfalls.replace(lacking(), objects);
    lacking = objects;
  }
}

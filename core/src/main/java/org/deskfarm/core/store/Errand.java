package org.deskfarm.core.store;

import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.deskfarm.core.env.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Gets one commit's tags onto three holders of each of its objects. The disk of a holder that left
 * before the commit shows nothing of it, so repair must first make up for that holder.
 */
final class Errand {
  private static final int CHUNKS_PER_STEP = 2_000;

  /** Each round begins with a look at all that is lacking, so a longer look is taken less often. */
  private static final int LOOKS_PER_MILLI_OF_REST = 100;

  private final Catalogue catalogue;
  private final Members members;
  private final Loop loop;
  private final TagCourier courier;
  private final LongConsumer repair;
  private final String path;
  private final Inode node;

  /** How many holders have synced each tag of this round. */
  private Long2IntOpenHashMap synced = new Long2IntOpenHashMap();

  /** Null in the first round, which is for all. */
  private @Nullable LongSet lacking;

  private TagCourier.@Nullable Round round;
  private long restUntil = Long.MIN_VALUE;
  private long progressAt;

  /** {@code repair} is told of the objects that may need another copy. */
  Errand(
      Catalogue catalogue,
      Members members,
      Loop loop,
      TagCourier courier,
      LongConsumer repair,
      String path) {
    this.catalogue = catalogue;
    this.members = members;
    this.loop = loop;
    this.courier = courier;
    this.repair = repair;
    this.path = path;
    node = catalogue.names.get(path);
    progressAt = loop.now();
    round = courier.new Round(TagWalk.of(catalogue, path), this::synced);
  }

  boolean done() {
    return lacking != null && lacking.isEmpty();
  }

  /** Whether every present holder has been tried, and no answer is awaited. */
  boolean resting() {
    return round == null;
  }

  long progressAt() {
    return progressAt;
  }

  boolean awaitsACopyOf(long object) {
    return lacking != null && lacking.contains(object) && holders(object).size() < COPIES;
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
    objects.removeIf((long object) -> !catalogue.objects.contains(object));
    if (objects.longStream().anyMatch(object -> holders(object).size() >= COPIES)) {
      boolean moved = !node.equals(catalogue.names.find(path));
      TagWalk walk = moved ? TagWalk.ofAll(catalogue) : TagWalk.of(catalogue, path);
      round = courier.new Round(walk, this::synced);
    }
  }

  private List<Member> recipients(long object) {
    if (!catalogue.objects.contains(object) || (lacking != null && !lacking.contains(object))) {
      return List.of();
    }
    synced.put(object, 0);
    List<Member> holders = holders(object);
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
                repair.accept(each.getLongKey());
              }
            });
    lacking = left;
    synced = new Long2IntOpenHashMap();
    round = null;
    restUntil = loop.now() + 1 + left.size() / LOOKS_PER_MILLI_OF_REST;
  }

  private List<Member> holders(long object) {
    return catalogue.objects.holders(object).stream()
        .map(peer -> members.named(peer.name()))
        .filter(Objects::nonNull)
        .filter(courier::serves)
        .toList();
  }
}

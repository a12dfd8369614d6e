package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Recorder;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.ObjectList;
import org.deskfarm.format.wire.SealedTag;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.format.wire.TagList;
import org.deskfarm.format.wire.TagOrder;
import org.deskfarm.format.wire.TagPage;

/** Fetches tags from a holder. The leader can't open them, but can tell which history made them. */
public final class TagReader {
  /** As for a keeper: a disk that takes longer than this over one batch of tags is failing. */
  public static final long STUCK_MILLIS = 10_000;

  static final int OBJECTS_PER_PAGE = 5_000;

  private record Question(
      LongList objects, long askedAt, Consumer<TagPage> answered, Runnable failed) {}

  private record Listing(Member peer, long askedAt, Consumer<LongList> answered, Runnable failed) {}

  private final Catalogue catalogue;
  private final Recorder recorder;

  /** By holder, oldest first. A company has tens of thousands open at once. */
  private final Map<Member, Deque<Question>> questions = new LinkedHashMap<>();

  private final List<Listing> listings = new ArrayList<>();

  public TagReader(Catalogue catalogue, Recorder recorder) {
    this.catalogue = catalogue;
    this.recorder = recorder;
  }

  /** The page covers at least the first of the objects. */
  public void read(Member holder, LongList objects, Consumer<TagPage> answered, Runnable failed) {
    LongList asked = objects.subList(0, Math.min(objects.size(), OBJECTS_PER_PAGE));
    questions
        .computeIfAbsent(holder, _ -> new ArrayDeque<>())
        .add(new Question(asked, recorder.loop().now(), answered, failed));
    var read = ObjectList.newBuilder().addAllObjects(asked);
    holder.order(TagOrder.newBuilder().setRead(read));
  }

  /** Asks of what objects a peer has tags, whether or not it holds them. */
  public void list(Member peer, Consumer<LongList> answered, Runnable failed) {
    listings.add(new Listing(peer, recorder.loop().now(), answered, failed));
    peer.order(TagOrder.newBuilder().setList(true));
  }

  /**
   * For objects that no name refers to. Seats that were put back to a backup go on to close leases
   * under which files had been committed, so a tag of a lost history outweighs a closed lease. Such
   * objects are logged as doubted, and {@code own} is given the others, if the holder answers.
   */
  public void screen(Member holder, LongList objects, Consumer<LongList> own, Runnable doubted) {
    if (objects.isEmpty()) {
      return;
    } else if (!holder.session.disk().hasTagsDigest()) {
      own.accept(objects);
      return;
    }
    read(
        holder,
        objects,
        page -> {
          var foreign = LongOpenHashSet.toSet(foreignIn(page));
          if (!foreign.isEmpty()) {
            var list = ObjectList.newBuilder();
            foreign.longStream().sorted().forEach(list::addObjects);
            recorder.append(StoreRecord.newBuilder().setDoubted(list), doubted);
          }
          var rest = new LongArrayList(page.getObjectsList());
          rest.removeAll(foreign);
          if (page.getUnsure()) {
            rest.retainAll(LongOpenHashSet.toSet(tagsIn(page).mapToLong(SealedTag::getObject)));
          }
          own.accept(rest);
          screen(holder, objects.subList(page.getObjectsCount(), objects.size()), own, doubted);
        },
        () -> {});
  }

  public void heard(Member holder, TagPage page) {
    int count = page.getObjectsCount();
    for (var open = questions.getOrDefault(holder, new ArrayDeque<>(0)).iterator();
        count > 0 && open.hasNext(); ) {
      Question asked = open.next();
      if (count <= asked.objects.size()
          && page.getObjectsList().equals(asked.objects.subList(0, count))) {
        open.remove();
        asked.answered.accept(page);
        return;
      }
    }
  }

  public void heard(Member peer, TagList list) {
    List<Listing> answered = listings.stream().filter(asked -> asked.peer.equals(peer)).toList();
    listings.removeAll(answered);
    answered.forEach(asked -> asked.answered.accept(new LongArrayList(list.getObjectsList())));
  }

  public void tick() {
    while (!listings.isEmpty() && isOverdue(listings.getFirst().askedAt)) {
      listings.removeFirst().failed.run();
    }
    List<Question> overdue = new ArrayList<>();
    for (Deque<Question> open : questions.values()) {
      while (!open.isEmpty() && isOverdue(open.getFirst().askedAt)) {
        overdue.add(open.removeFirst());
      }
    }
    questions.values().removeIf(Deque::isEmpty);
    overdue.forEach(asked -> asked.failed.run());
  }

  private boolean isOverdue(long askedAt) {
    return recorder.loop().now() - askedAt > STUCK_MILLIS;
  }

  /** Each tag in a batch of its own. */
  public static Stream<TagBatch> oneByOne(TagPage page) {
    return page.getBatchesList().stream()
        .flatMap(
            batch -> {
              TagBatch head = batch.toBuilder().clearTags().build();
              return batch.getTagsList().stream().map(tag -> head.toBuilder().addTags(tag).build());
            });
  }

  public static Stream<SealedTag> tagsIn(TagPage page) {
    return page.getBatchesList().stream().flatMap(batch -> batch.getTagsList().stream());
  }

  private LongStream foreignIn(TagPage page) {
    return tagsIn(page)
        .filter(tag -> catalogue.holdings.eras.isForeign(tag.getEra()))
        .mapToLong(SealedTag::getObject)
        .filter(id -> !catalogue.leases.isSettled(id) && !catalogue.holdings.isCommitted(id));
  }
}

package org.deskfarm.peer.disk;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.deskfarm.format.wire.SealedTag;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.format.wire.TagEvent;
import org.deskfarm.format.wire.TagList;
import org.deskfarm.format.wire.TagOrder;
import org.deskfarm.format.wire.TagPage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sealed tags of a peer's objects, which it can't read. Orders are carried out in turn, on a
 * thread of its own. Whatever fails shows in {@link #digest}, and the leader then sends it again.
 * Commits wait for new tags, so those go ahead of the tidying of old files.
 */
final class TagStore implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(TagStore.class);
  private static final int PAGE_BYTES = 1_000_000;
  private static final long REVIEW_SECONDS = 5;

  /** Any other order waits for no more than so many files to be tidied. */
  private static final int TIDIED_IN_A_ROW = 4;

  private record Held(long digest, long file) {}

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final TagFiles files;
  private final TagIndex index;
  private final Predicate<ByteString> revoked;
  private final Consumer<TagEvent> events;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tags").daemon().factory());
  private final Map<Long, Held> byObject = new HashMap<>();

  /** The certificates of those that sealed what is held, and were not revoked then. */
  private final Set<ByteString> sealers = new HashSet<>();

  /** The files that the disk would not give up at the last {@link #load}. */
  private final Set<Long> unread = new TreeSet<>();

  /** Those of them that the index doesn't know either. The others' tags have the digest 0. */
  private final Set<Long> unindexed = new HashSet<>();

  /** The files that have tags which are no longer held. */
  private final SortedSet<Long> stale = new TreeSet<>();

  private final AtomicInteger waitingBatches = new AtomicInteger();
  private boolean tidyingDue;
  private long lastFile;
  private boolean loaded;
  private boolean failing;
  private volatile long digest;

  TagStore(TagFiles files, Predicate<ByteString> revoked, Consumer<TagEvent> events) {
    this.files = files;
    index = new TagIndex(files);
    this.revoked = revoked;
    this.events = events;
    // Reading them all again finds any that have rotted, or been cleaned away.
    var _ = thread.scheduleWithFixedDelay(() -> thenTidy(this::load), 0, 1, TimeUnit.DAYS);
    var _ =
        thread.scheduleWithFixedDelay(
            () -> {
              review();
              tidy();
            },
            REVIEW_SECONDS,
            REVIEW_SECONDS,
            TimeUnit.SECONDS);
  }

  long digest() {
    return digest;
  }

  void execute(TagOrder order) {
    waitingBatches.addAndGet(order.hasKeep() ? 1 : 0);
    thread.execute(() -> obey(order));
  }

  void drop(List<Long> objects) {
    thread.execute(() -> thenTidy(() -> objects.forEach(this::remove)));
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }

  private void obey(TagOrder order) {
    var event = TagEvent.newBuilder();
    switch (order.getKindCase()) {
      case KEEP -> {
        waitingBatches.decrementAndGet();
        attempt(() -> keep(order.getKeep()));
        event.setFailed(failing);
        event.setKept(order.getKeep().getTagsList().stream().mapToLong(SealedTag::getDigest).sum());
      }
      case DROP -> order.getDrop().getObjectsList().forEach(this::remove);
      case LIST -> {
        TagList.Builder list = event.getListBuilder();
        byObject.forEach((object, held) -> list.addObjects(object).addDigests(held.digest));
      }
      case READ -> event.setPage(read(order.getRead().getObjectsList()));
      case KIND_NOT_SET -> {}
    }
    if (event.getKindCase() != TagEvent.KindCase.KIND_NOT_SET) {
      events.accept(event.build());
    }
    tidy();
  }

  private void keep(TagBatch batch) throws IOException, InterruptedException {
    if (!loaded) {
      load();
    }
    if (!batch.getTagsList().stream().allMatch(this::holds)) {
      files.write(++lastFile, batch);
      enter(lastFile, batch);
      index.add(lastFile, batch.getTagsList().stream().map(SealedTag::getObject).toList());
    }
  }

  private boolean holds(SealedTag tag) {
    Held held = byObject.get(tag.getObject());
    return held != null && held.digest == tag.getDigest();
  }

  /** A page ends where its objects go from sure to unsure or back, so that doubt doesn't spread. */
  private TagPage read(List<Long> objects) {
    review();
    var page = TagPage.newBuilder().setUnsure(!loaded || !unindexed.isEmpty());
    Set<Long> wanted = Set.copyOf(objects);
    Set<Long> opened = new HashSet<>();
    long bytes = 0;
    for (long object : objects) {
      if (isUnread(object) != isUnread(objects.getFirst())) {
        break;
      }
      Held held = byObject.get(object);
      if (held != null && opened.add(held.file)) {
        if (bytes > PAGE_BYTES) {
          break;
        }
        try {
          TagBatch batch =
              only(files.read(held.file), id -> wanted.contains(id) && isIn(held.file, id));
          page.addBatches(batch);
          bytes += batch.getSerializedSize();
        } catch (IOException e) {
          log.warn("Can't read some of this PC's tags: {}", e.toString());
          page.setUnsure(true);
        }
      }
      page.addObjects(object);
    }
    return page.build();
  }

  private boolean isUnread(long object) {
    Held held = byObject.get(object);
    return held != null && unread.contains(held.file);
  }

  private void load() throws IOException, InterruptedException {
    List<Long> numbers = files.list();
    Map<Long, List<Long>> indexed = index.read();
    byObject.clear();
    List.of(sealers, unread, unindexed, stale).forEach(Set::clear);
    digest = 0;
    for (long number : numbers) {
      lastFile = Math.max(lastFile, number);
      try {
        enter(number, files.read(number));
      } catch (IOException e) {
        log.warn("Can't read some of this PC's tags: {}", e.toString());
        unread.add(number);
        if (indexed.containsKey(number)) {
          indexed.get(number).forEach(object -> put(object, new Held(0, number)));
        } else {
          unindexed.add(number);
        }
      }
    }
    loaded = true;
    if (!numbers.isEmpty() || !indexed.isEmpty()) {
      index.replace(
          byObject.entrySet().stream()
              .collect(
                  groupingBy(each -> each.getValue().file, mapping(Map.Entry::getKey, toList()))));
    }
  }

  private void enter(long file, TagBatch batch) {
    if (batch.getTagsCount() == 0) {
      stale.add(file);
    }
    // A recovery would doubt what a revoked PC sealed, so such a tag asks to be replaced.
    List<ByteString> sealer = batch.getKey().getCertificatesList().stream().limit(1).toList();
    boolean doubted = sealer.stream().anyMatch(revoked);
    if (!doubted) {
      sealers.addAll(sealer);
    }
    for (SealedTag tag : batch.getTagsList()) {
      put(tag.getObject(), new Held(doubted ? ~tag.getDigest() : tag.getDigest(), file));
    }
  }

  private void put(long object, Held held) {
    remove(object);
    byObject.put(object, held);
    count(held.digest);
  }

  private void remove(long object) {
    Held held = byObject.remove(object);
    if (held != null) {
      count(-held.digest);
      stale.add(held.file);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this store's thread writes it.
  private void count(long change) {
    digest += change;
  }

  private void thenTidy(Step step) {
    attempt(step);
    tidy();
  }

  /** Takes off the disk what is no longer held, since it may have a purged file's key. */
  private void tidy() {
    for (int i = 0; i < TIDIED_IN_A_ROW && !stale.isEmpty() && waitingBatches.get() == 0; i++) {
      attempt(() -> tidy(stale.removeFirst()));
    }
    if (!stale.isEmpty() && !tidyingDue && !thread.isShutdown()) {
      tidyingDue = true;
      thread.execute(
          () -> {
            tidyingDue = false;
            tidy();
          });
    }
  }

  private void tidy(long file) throws IOException, InterruptedException {
    Predicate<Long> current = object -> isIn(file, object);
    if (unread.contains(file)) {
      if (byObject.keySet().stream().noneMatch(current)) {
        files.delete(file);
        unread.remove(file);
      }
      return;
    }
    TagBatch batch = files.read(file);
    if (batch.getTagsCount() == 0) {
      byObject.keySet().stream().filter(current).toList().forEach(this::remove);
      stale.remove(file);
    }
    TagBatch rest = only(batch, current);
    if (rest.getTagsCount() == 0) {
      files.delete(file);
    } else {
      files.write(file, rest);
    }
  }

  private boolean isIn(long file, long object) {
    Held held = byObject.get(object);
    return held != null && held.file == file;
  }

  private static TagBatch only(TagBatch batch, Predicate<Long> objects) {
    var tags = batch.getTagsList().stream().filter(tag -> objects.test(tag.getObject())).toList();
    return batch.toBuilder().clearTags().addAllTags(tags).build();
  }

  private void review() {
    if (!loaded || sealers.stream().anyMatch(revoked) || unread.stream().anyMatch(this::canRead)) {
      attempt(this::load);
    }
  }

  private boolean canRead(long file) {
    try {
      var _ = files.read(file);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** The leader keeps trying, so only the first of a run of failures is logged. */
  private void attempt(Step step) {
    try {
      step.run();
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        log.warn("Can't keep the tags of this PC's objects: {}", e.toString());
      }
      failing = true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

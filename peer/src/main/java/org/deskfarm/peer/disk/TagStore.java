package org.deskfarm.peer.disk;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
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
 */
final class TagStore implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(TagStore.class);
  private static final int PAGE_BYTES = 1_000_000;
  private static final long REVIEW_SECONDS = 5;

  private record Held(long digest, long file) {}

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final TagFiles files;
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

  private long lastFile;
  private boolean loaded;
  private boolean failing;
  private volatile long digest;

  TagStore(TagFiles files, Predicate<ByteString> revoked, Consumer<TagEvent> events) {
    this.files = files;
    this.revoked = revoked;
    this.events = events;
    // Reading them all again finds any that have rotted, or been cleaned away.
    var _ = thread.scheduleWithFixedDelay(() -> attempt(this::load), 0, 1, TimeUnit.DAYS);
    var _ =
        thread.scheduleWithFixedDelay(
            this::review, REVIEW_SECONDS, REVIEW_SECONDS, TimeUnit.SECONDS);
  }

  long digest() {
    return digest;
  }

  void execute(TagOrder order) {
    thread.execute(() -> obey(order));
  }

  void drop(List<Long> objects) {
    thread.execute(() -> attempt(() -> forget(objects)));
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
        attempt(() -> keep(order.getKeep()));
        event.setFailed(failing);
        event.setKept(order.getKeep().getTagsList().stream().mapToLong(SealedTag::getDigest).sum());
      }
      case DROP -> attempt(() -> forget(order.getDrop().getObjectsList()));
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
  }

  private void keep(TagBatch batch) throws IOException, InterruptedException {
    if (!loaded) {
      load();
    }
    if (!batch.getTagsList().stream().allMatch(this::holds)) {
      files.write(++lastFile, batch);
      tidy(index(lastFile, batch));
    }
  }

  private boolean holds(SealedTag tag) {
    Held held = byObject.get(tag.getObject());
    return held != null && held.digest == tag.getDigest();
  }

  private void forget(List<Long> objects) throws IOException, InterruptedException {
    Set<Long> stale = new TreeSet<>();
    objects.forEach(object -> remove(object, stale));
    tidy(stale);
  }

  private TagPage read(List<Long> objects) {
    review();
    var page = TagPage.newBuilder().setUnsure(!loaded || !unread.isEmpty());
    Set<Long> wanted = Set.copyOf(objects);
    Set<Long> opened = new HashSet<>();
    long bytes = 0;
    for (long object : objects) {
      Held held = byObject.get(object);
      if (held != null && opened.add(held.file)) {
        if (bytes > PAGE_BYTES) {
          break;
        }
        try {
          TagBatch batch = only(files.read(held.file), wanted::contains);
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

  private void load() throws IOException, InterruptedException {
    List<Long> numbers = files.list();
    byObject.clear();
    sealers.clear();
    unread.clear();
    digest = 0;
    Set<Long> stale = new TreeSet<>();
    for (long number : numbers) {
      lastFile = Math.max(lastFile, number);
      try {
        TagBatch batch = files.read(number);
        stale.addAll(batch.getTagsCount() == 0 ? Set.of(number) : index(number, batch));
      } catch (IOException e) {
        log.warn("Can't read some of this PC's tags: {}", e.toString());
        unread.add(number);
      }
    }
    loaded = true;
    tidy(stale);
  }

  /** Returns the files that now have tags which are out of date. */
  private Set<Long> index(long file, TagBatch batch) {
    // A recovery would doubt what a revoked PC sealed, so such a tag asks to be replaced.
    List<ByteString> sealer = batch.getKey().getCertificatesList().stream().limit(1).toList();
    boolean doubted = sealer.stream().anyMatch(revoked);
    if (!doubted) {
      sealers.addAll(sealer);
    }
    Set<Long> stale = new TreeSet<>();
    long added = 0;
    for (SealedTag tag : batch.getTagsList()) {
      var held = new Held(doubted ? ~tag.getDigest() : tag.getDigest(), file);
      Held old = byObject.put(tag.getObject(), held);
      added += held.digest;
      if (old != null) {
        added -= old.digest;
        stale.add(old.file);
      }
    }
    count(added);
    return stale;
  }

  private void remove(long object, Set<Long> stale) {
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

  /** Takes off the disk what is no longer held, since it may have a purged file's key. */
  private void tidy(Collection<Long> stale) throws IOException, InterruptedException {
    for (long file : stale) {
      Predicate<Long> current = object -> isIn(file, object);
      TagBatch batch = files.read(file);
      if (batch.getTagsCount() == 0) {
        List<Long> lost = byObject.keySet().stream().filter(current).toList();
        lost.forEach(object -> remove(object, new HashSet<>()));
      }
      TagBatch rest = only(batch, current);
      if (rest.getTagsCount() == 0) {
        files.delete(file);
      } else {
        files.write(file, rest);
      }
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

package org.deskfarm.peer.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.format.wire.ObjectList;
import org.deskfarm.format.wire.SealedTag;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.format.wire.TagEvent;
import org.deskfarm.format.wire.TagList;
import org.deskfarm.format.wire.TagOrder;
import org.deskfarm.format.wire.TagPage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TagStoreTest {
  private static final ByteString LEADER = ByteString.copyFromUtf8("leader");

  @TempDir Path folder;
  private final BlockingQueue<TagEvent> events = new LinkedBlockingQueue<>();

  @Test
  void theDiskHasExactlyTheLatestTagsThroughRestarts() throws Exception {
    var random = new SplittableRandom(1);
    Map<Long, Long> expected = new HashMap<>();
    for (int starts = 0; starts < 5; starts++) {
      try (TagStore store = open(_ -> false)) {
        for (int step = 0; step < 10; step++) {
          Map<Long, Long> some = new HashMap<>();
          random.longs(3, 1, 12).forEach(object -> some.put(object, random.nextLong()));
          if (random.nextInt(3) == 0) {
            store.drop(List.copyOf(some.keySet()));
            expected.keySet().removeAll(some.keySet());
          } else {
            keep(store, some, LEADER);
            expected.putAll(some);
          }
          assertThat(list(store)).isEqualTo(expected);
        }
        assertThat(store.digest()).isEqualTo(expected.values().stream().mapToLong(d -> d).sum());
        assertThat(read(store, expected.keySet()).getBatchesList())
            .flatMap(TagBatch::getTagsList)
            .extracting(SealedTag::getDigest)
            .containsExactlyInAnyOrderElementsOf(expected.values());
        assertThat(onDisk().split("secret", -1)).hasSize(expected.size() + 1);
      }
    }
  }

  @Test
  void aDamagedFileCountsAsNoTags() throws Exception {
    try (TagStore store = open(_ -> false)) {
      keep(store, Map.of(1L, 10L), LEADER);
      keep(store, Map.of(2L, 20L), LEADER);
    }
    Path first = folder.resolve("tags/1");
    byte[] bytes = Files.readAllBytes(first);
    bytes[bytes.length - 1] ^= 1;
    Files.write(first, bytes);

    try (TagStore store = open(_ -> false)) {
      assertThat(list(store)).isEqualTo(Map.of(2L, 20L));
    }
  }

  @Test
  void whatARevokedPcSealedIsKeptButAsksToBeReplaced() throws Exception {
    try (TagStore store = open(LEADER::equals)) {
      keep(store, Map.of(1L, 10L), LEADER);

      assertThat(list(store)).containsKey(1L).doesNotContainValue(10L);
      assertThat(read(store, List.of(1L)).getBatchesList()).hasSize(1);

      keep(store, Map.of(1L, 10L), ByteString.copyFromUtf8("successor"));

      assertThat(list(store)).isEqualTo(Map.of(1L, 10L));
    }
  }

  @Test
  void aFileThatFailsToBeReadIsOwnedUpToAndTriedAgain() throws Exception {
    try (TagStore store = open(_ -> false)) {
      keep(store, Map.of(1L, 10L), LEADER);
    }
    Path file = folder.resolve("tags/1");
    Path aside = Files.move(file, folder.resolve("aside"));
    Files.createDirectory(file);

    try (TagStore store = open(_ -> false)) {
      assertThat(read(store, List.of(1L)).getUnsure()).isTrue();
      Files.delete(file);
      Files.move(aside, file);

      TagPage page = read(store, List.of(1L));

      assertThat(page.getBatchesList()).hasSize(1);
      assertThat(page.getUnsure()).isFalse();
    }
  }

  @Test
  void anUnreadableFileCastsDoubtOnlyOnItsOwnObjectsAndGoesOnceTheyHaveNewTags() throws Exception {
    try (TagStore store = open(_ -> false)) {
      keep(store, Map.of(1L, 10L), LEADER);
      keep(store, Map.of(2L, 20L), LEADER);
    }
    Path file = folder.resolve("tags/2");
    Files.delete(file);
    Files.createDirectory(file);

    try (TagStore store = open(_ -> false)) {
      TagPage sure = read(store, List.of(1L, 7L, 2L, 8L));
      assertThat(sure.getUnsure()).isFalse();
      assertThat(sure.getObjectsList()).containsExactly(1L, 7L);
      TagPage unsure = read(store, List.of(2L, 8L));
      assertThat(unsure.getUnsure()).isTrue();
      assertThat(unsure.getObjectsList()).containsExactly(2L);

      keep(store, Map.of(2L, 20L), LEADER);

      assertThat(read(store, List.of(2L, 8L)).getUnsure()).isFalse();
      assertThat(file).doesNotExist();
    }
  }

  @Test
  void aBatchGoesAheadOfTheTidyingAfterAMove() throws Exception {
    var syncs = new AtomicInteger();
    var held = new Semaphore(Integer.MAX_VALUE);
    var volume =
        new SystemVolume(folder) {
          @Override
          public void syncFile(FileChannel file) {
            held.acquireUninterruptibly();
            syncs.incrementAndGet();
          }
        };
    var syncsAtAnswer = new LinkedBlockingQueue<Integer>();
    var files = new TagFiles(folder.resolve("tags"), volume);
    try (var store = new TagStore(files, _ -> false, _ -> syncsAtAnswer.add(syncs.get()))) {
      Map<Long, Long> moved = new HashMap<>();
      for (long day = 1; day <= 50; day++) {
        store.execute(batch(Map.of(day, 1L, 100 + day, 1L), LEADER));
        syncsAtAnswer.take();
        moved.put(day, 2L);
      }
      held.drainPermits();
      store.execute(batch(moved, LEADER));
      store.execute(batch(Map.of(999L, 1L), LEADER));
      int before = syncs.get();
      held.release(1_000);

      assertThat(syncsAtAnswer.take()).isEqualTo(before + 1);
      assertThat(syncsAtAnswer.take()).isEqualTo(before + 2);
    }
  }

  private TagStore open(Predicate<ByteString> revoked) throws IOException {
    var files = new TagFiles(folder.resolve("tags"), new SystemVolume(folder));
    return new TagStore(files, revoked, events::add);
  }

  private void keep(TagStore store, Map<Long, Long> digests, ByteString sealer)
      throws InterruptedException {
    store.execute(batch(digests, sealer));
    assertThat(events.take().getKept())
        .isEqualTo(digests.values().stream().mapToLong(d -> d).sum());
  }

  private static TagOrder batch(Map<Long, Long> digests, ByteString sealer) {
    var batch = TagBatch.newBuilder();
    batch.getKeyBuilder().addCertificates(sealer);
    digests.forEach(
        (object, digest) ->
            batch
                .addTagsBuilder()
                .setObject(object)
                .setDigest(digest)
                .getContentBuilder()
                .setCiphertext(ByteString.copyFromUtf8("secret")));
    return TagOrder.newBuilder().setKeep(batch).build();
  }

  private Map<Long, Long> list(TagStore store) throws InterruptedException {
    store.execute(TagOrder.newBuilder().setList(true).build());
    TagList list = events.take().getList();
    Map<Long, Long> digests = new HashMap<>();
    for (int i = 0; i < list.getObjectsCount(); i++) {
      digests.put(list.getObjects(i), list.getDigests(i));
    }
    return digests;
  }

  private TagPage read(TagStore store, Iterable<Long> objects) throws InterruptedException {
    store.execute(
        TagOrder.newBuilder().setRead(ObjectList.newBuilder().addAllObjects(objects)).build());
    return events.take().getPage();
  }

  private String onDisk() throws IOException {
    var all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder.resolve("tags"))) {
      for (Path file : files.toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    return all.toString();
  }
}

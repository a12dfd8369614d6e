package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random users and random faults, against a plain map of what was acknowledged. */
@Tag("slow")
class StoreModelTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingAcknowledgedIsLostAndEverythingElseIsReclaimed(int seed) {
    var world = new World(seed);
    for (int step = 0; step < 150; step++) {
      try {
        world.use();
      } catch (Refused refused) {
        assertThat(refused.reason()).isIn(EXISTS, NOT_FOUND, UNAVAILABLE);
      }
      world.harm();
      world.office.run(world.random.nextInt(4) == 0 ? 3_000 : world.random.nextInt(100));
      world.checkSafety();
    }
    world.checkConvergence();
  }

  private static final class World {
    final FakeOffice office;
    final Random random;
    private final Map<String, List<Long>> files = new TreeMap<>();

    World(int seed) {
      random = new Random(seed);
      office = new FakeOffice(4 + seed % 13, seed);
      office.commitMillis = 1L + random.nextInt(200);
      office.peers.forEach(peer -> peer.delayMillis = 1L + random.nextInt(200));
      office.failOver();
    }

    void use() {
      String path = "/f" + random.nextInt(6);
      String other = "/f" + random.nextInt(6);
      switch (random.nextInt(10)) {
        case 0, 1, 2 ->
            assertThat(files.put(path, office.put(path, 1 + random.nextInt(12)))).isNull();
        case 3 -> office.send(office.begin(BeginPut.newBuilder().setPath(path)).getLease(), 0, 2);
        case 4 -> {
          office.ask(
              StoreRequest.newBuilder()
                  .setRemove(Remove.newBuilder().setPath(path).setPurge(random.nextBoolean())));
          assertThat(files.remove(path)).isNotNull();
        }
        case 5 -> {
          office.ask(
              StoreRequest.newBuilder().setMove(Move.newBuilder().setFrom(path).setTo(other)));
          assertThat(files.put(other, requireNonNull(files.remove(path)))).isNull();
        }
        default -> office.leader().shuffling(random.nextBoolean());
      }
    }

    void harm() {
      FakePeer peer = office.peers.get(random.nextInt(office.peers.size()));
      switch (random.nextInt(12)) {
        case 0, 1, 2, 3 -> peer.leave();
        case 4, 5, 6, 7 -> peer.join();
        case 8 -> office.failOver();
        case 9 -> office.follower = Catalogue.restore(office.follower.snapshot());
        case 10 ->
            peer.disk.keySet().stream()
                .filter(this::expendable)
                .findFirst()
                .ifPresent(peer::damage);
        default -> {
          if (peer.disk.keySet().stream().allMatch(this::expendable)) {
            peer.wipe();
            peer.join();
          }
        }
      }
    }

    /** Faults stop short of what the promise excludes: they leave two copies. */
    private boolean expendable(long id) {
      return files.values().stream().noneMatch(ids -> ids.contains(id))
          || office.holders(id).size() >= 3;
    }

    void checkSafety() {
      files.values().forEach(ids -> ids.forEach(id -> assertThat(office.holders(id)).isNotEmpty()));
      assertThat(office.follower.snapshot()).isEqualTo(office.catalogue.snapshot());
    }

    void checkConvergence() {
      office.leader().shuffling(false);
      office.peers.forEach(FakePeer::join);
      office.skip(Trash.KEPT_MILLIS);
      office.run(120_000);
      var listed = new TreeMap<String, List<Long>>();
      Reads.open(OpenFiles.getDefaultInstance(), office.catalogue.names, FakeOffice.ANN)
          .next()
          .getOpened()
          .getFilesList()
          .forEach(
              file ->
                  listed.put(
                      file.getPath(),
                      file.getManifest().getChunksList().stream()
                          .map(chunk -> chunk.getObject().getId())
                          .toList()));
      assertThat(listed).isEqualTo(files);
      int chunks = files.values().stream().mapToInt(List::size).sum();
      assertThat(office.fsck()).isEqualTo(FsckReport.newBuilder().setObjects(chunks).build());
      assertThat(office.copiesOnDisks()).isLessThanOrEqualTo(6 * chunks);
      for (FakePeer peer : office.peers) {
        assertThat(
                office.catalogue.objects.objectsOf(
                    requireNonNull(office.catalogue.peers.named(peer.name))))
            .isEqualTo(peer.disk.keySet().stream().mapToLong(id -> id).toArray());
      }
      files.keySet().forEach(office::purge);
      office.run(1_000);
      assertThat(office.copiesOnDisks()).isZero();
    }
  }
}

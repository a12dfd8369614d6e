package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.ReadGathered;
import org.deskfarm.transfer.Fetched;
import org.deskfarm.transfer.ObjectSlice;
import org.deskfarm.transfer.RunReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Peer 3 gathers pieces from peer 0. */
class RunReadingTest extends OfficeTest {
  private final Map<ObjectSlice, Extent> found = new HashMap<>();

  @Test
  void piecesOfAnySizeArriveWholeInTheirSectionsFiles() throws Exception {
    open("aaaa");
    var random = new Random(1);
    List<Sample> runs = new ArrayList<>();
    for (int map = 0; map < 40; map++) {
      int most = map % 8 == 0 ? 1_200_000 : 60_000;
      runs.add(Sample.of(random.ints(5, 0, most).map(size -> size % 7 == 0 ? 0 : size).toArray()));
      office.putOn(runs.getLast(), 0, 1, map % 10 == 3 ? 3 : 2);
    }
    List<Sample> asked = new ArrayList<>(runs);
    asked.add(7, Sample.of(1, 1, 1, 1, 1));
    asked.add(20, Sample.of(1, 1));
    office.putOn(asked.get(20), 0, 1, 2);

    for (int[] sections : List.of(new int[] {4, 0, 1}, new int[] {2})) {
      found.clear();
      try (RunReader reader = reader()) {
        read(reader, asked, sections);

        assertThat(found).hasSize(runs.size() * sections.length);
        for (Sample run : runs) {
          for (int section : sections) {
            run.assertInFiles(new Fetched<>(found, List.of()), section);
            assertThat(Path.of(found.get(run.piece(section)).getFile()))
                .isEqualTo(
                    runs.indexOf(run) % 10 == 3 ? peer(3).fileOf(run.id()) : fileOf(section));
          }
        }
      }
    }
  }

  @Test
  void anotherHomeCopiesWhatIsLeftOfTheGatheredPiecesAndNoDamagedOne() throws Exception {
    open("aaaaa");
    var random = new Random(2);
    List<Sample> runs = new ArrayList<>();
    for (int map = 0; map < 30; map++) {
      runs.add(Sample.of(10, random.nextInt(map % 8 == 0 ? 1_200_000 : 60_000)));
      office.putOn(runs.getLast(), 0, 1, map % 10 == 3 ? 3 : 2);
    }
    try (RunReader reader = reader()) {
      read(reader, runs, 1);
      List<Extent> gathered =
          found.values().stream()
              .map(piece -> piece.toBuilder().setDigest(-piece.getObject()).build())
              .toList();
      peer(3).storage.server().findGatheredWith(_ -> gathered);
      Files.delete(peer(3).fileOf(runs.remove(13).id()));

      Map<ObjectSlice, Extent> copied = copy(runs);
      assertThat(copied).hasSize(runs.size());
      assertThat(copied.values()).allMatch(piece -> piece.getDigest() == -piece.getObject());

      peer(3).rot(runs.get(3).id(), found.get(runs.get(3).piece(1)).getPosition() + 100);
      assertThat(copy(runs)).doesNotContainKey(runs.get(3).piece(1));
    }
  }

  /** Section 1, from peer 3 to peer 4. All that arrives must be right. */
  private Map<ObjectSlice, Extent> copy(List<Sample> runs) throws Exception {
    Map<Long, Extent> arrived = new HashMap<>();
    Map<ObjectSlice, Extent> pieces = new HashMap<>();
    Path file = peer(4).root.resolve("copied");
    try (RunReader reader =
        peer(4).storage.transfers(office).runReader(_ -> file, RunReader.Memory.NONE)) {
      reader.copy(
          peer(3).contact,
          ReadGathered.getDefaultInstance(),
          1,
          _ -> {},
          (_, one) -> arrived.put(one.getFirst().getObject(), one.getFirst().build()));
      for (Sample run : runs) {
        if (arrived.containsKey(run.id())) {
          pieces.put(run.piece(1), arrived.get(run.id()));
          run.assertInFiles(new Fetched<>(pieces, List.of()), 1);
        }
      }
    }
    return pieces;
  }

  @Test
  void aRunThatRotsWhileItIsOpenIsNotUsedUntilItIsRepaired() throws Exception {
    open("aaaa");
    Sample sound = Sample.of(3_000);
    Sample rotting = Sample.of(3_000);
    office.putOn(sound, 0, 1, 2);
    office.putOn(rotting, 0, 1, 2);
    try (RunReader reader = reader()) {
      read(reader, List.of(rotting), 0);
      found.clear();
      peer(0).rot(rotting.id(), 1_000);

      read(reader, List.of(sound, rotting), 0);
      assertThat(found).containsOnlyKeys(sound.piece(0));
      assertThat(peer(0).nextEvent().getDamaged()).isEqualTo(rotting.id());

      peer(0).acquire(Acquire.newBuilder().setObject(rotting.ref()).addSources(peer(1).contact));
      assertThat(peer(0).nextEvent().getAcquired()).isEqualTo(rotting.ref());
      read(reader, List.of(rotting), 0);
      rotting.assertInFiles(new Fetched<>(found, List.of()), 0);
    }
  }

  @Test
  void anInterruptedGathererLeavesItsPeersRunsOpenForOthers() throws Exception {
    open("aaaa");
    Sample run = Sample.of(3_000);
    office.putOn(run, 0, 1, 2);
    try (RunReader reader = reader();
        RunReader holder =
            peer(0).storage.transfers(office).runReader(this::fileOf, RunReader.Memory.NONE)) {
      read(reader, List.of(run), 0);
      Thread.currentThread().interrupt();
      read(holder, List.of(run), 0);
      assertThat(Thread.interrupted()).isTrue();
      found.clear();

      read(reader, List.of(run), 0);
      run.assertInFiles(new Fetched<>(found, List.of()), 0);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aRunIsClosedOnceItIsDeletedOrNoLongerRead() throws Exception {
    open("aaaa");
    Sample deleted = Sample.of(3_000);
    Sample idle = Sample.of(3_000);
    office.putOn(deleted, 0, 1, 2);
    office.putOn(idle, 0, 1, 2);
    try (RunReader reader = reader()) {
      read(reader, List.of(deleted, idle), 0);
      found.clear();

      peer(0).delete(deleted.id());
      read(reader, List.of(deleted), 0);
      assertThat(found).isEmpty();
      while (Files.exists(peer(0).fileOf(deleted.id()))) {
        Thread.sleep(5);
      }
      assertThat(isOpen(deleted)).isFalse();

      assertThat(isOpen(idle)).isTrue();
      for (int round = 0; round <= OpenRuns.ROUNDS_KEPT; round++) {
        peer(0).storage.rechecker.round();
      }
      assertThat(isOpen(idle)).isFalse();
    }
  }

  private RunReader reader() {
    return peer(3).storage.transfers(office).runReader(this::fileOf, RunReader.Memory.NONE);
  }

  private Path fileOf(int section) {
    return peer(3).root.resolve("gathered-" + section);
  }

  private void read(RunReader reader, List<Sample> runs, int... sections) throws Exception {
    reader.read(
        peer(0).contact,
        runs.stream().mapToLong(Sample::id).toArray(),
        sections,
        _ -> {},
        (run, pieces) ->
            pieces.forEach(
                piece -> found.put(runs.get(run).piece(piece.getSection()), piece.build())));
  }

  private boolean isOpen(Sample run) throws IOException {
    String file = peer(0).fileOf(run.id()).toString();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.anyMatch(descriptor -> targetOf(descriptor).startsWith(file));
    }
  }

  private static String targetOf(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException _) {
      return "";
    }
  }
}

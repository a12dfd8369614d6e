package org.deskfarm.core.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrashedDataTest {
  private static final List<String> FOLDERS = List.of("/a", "/b");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void itNeverHasMoreThanARecountAndSoonHasAsMuch(long seed) {
    var office = new FakeOffice(12, seed);
    var random = new Random(seed);
    var trashed = new TrashedData(office.catalogue);
    List<Long> chunks = new ArrayList<>();
    for (int file = 0; file < 4; file++) {
      chunks.addAll(office.putProtected(FOLDERS.get(file % 2) + "/" + file, file < 2 ? 1 : 6));
    }
    int found = 0;
    for (int step = 0; step < 1_000; step++) {
      try {
        office.ask(anyChange(random));
      } catch (Refused _) {
        continue;
      }
      boolean ticks = random.nextInt(3) == 0;
      if (ticks) {
        trashed.tick();
      }
      Set<Long> expected = recount(office.catalogue);
      List<Long> said =
          chunks.stream()
              .map(id -> unit(office.catalogue, id))
              .distinct()
              .filter(trashed::contains)
              .toList();
      assertThat(said).as("step %d", step).isSubsetOf(expected);
      if (ticks) {
        assertThat(said).as("step %d", step).hasSameSizeAs(expected);
      }
      found += said.size();
    }
    assertThat(found).isPositive();
  }

  @Test
  void aSnapshotOfTrashKeepsItsParityUntilItIsRemoved() {
    var office = new FakeOffice(12, 1);
    office.catalogue.holdings.limitDisks(4.25);
    office.putProtected("/a/0", 6);
    int copies = office.copiesOnDisks();
    office.ask(snapshot("/a", false));
    office.ask(remove("/a"));
    office.run(120_000);
    assertThat(office.copiesOnDisks()).isEqualTo(copies).isGreaterThan(3 * 6);

    office.ask(snapshot("/a", true));
    office.run(120_000);
    assertThat(office.copiesOnDisks()).isEqualTo(3 * 6);
  }

  @Test
  void aSnapshotOfTrashGetsALostExtraCopyBack() {
    var office = new FakeOffice(12, 1);
    long id = office.putProtected("/a/0", 1).getFirst();
    int copies = office.holders(id).size();
    office.ask(snapshot("/a", false));
    office.ask(remove("/a"));
    office.run(1_000);
    office.holders(id).getFirst().damage(id);
    office.run(120_000);
    assertThat(office.holders(id)).hasSize(copies).hasSizeGreaterThan(3);
  }

  @Test
  void aFileThatLeftAnItemIsLiveThoughItsFolderCameBack() {
    var office = new FakeOffice(12, 1);
    long id = office.put("/a/0", 1).getFirst();
    var trashed = new TrashedData(office.catalogue);
    office.ask(remove("/a"));
    trashed.tick();
    assertThat(trashed.contains(id)).isTrue();

    office.ask(StoreRequest.newBuilder().setRestore(Restore.newBuilder().setPath("/a")));
    office.ask(StoreRequest.newBuilder().setMove(Move.newBuilder().setFrom("/a/0").setTo("/0")));
    office.ask(remove("/a"));

    assertThat(trashed.contains(id)).isFalse();
  }

  private static StoreRequest.Builder anyChange(Random random) {
    String folder = FOLDERS.get(random.nextInt(2));
    String file = "/" + random.nextInt(4);
    var request = StoreRequest.newBuilder();
    return switch (random.nextInt(6)) {
      case 0 -> remove(folder);
      case 1 -> request.setRestore(Restore.newBuilder().setPath(folder));
      case 2 -> snapshot(folder, random.nextInt(3) > 0);
      case 3 -> request.setMove(Move.newBuilder().setFrom(file).setTo(folder + file));
      default -> request.setMove(Move.newBuilder().setFrom(folder + file).setTo(file));
    };
  }

  private static StoreRequest.Builder remove(String path) {
    return StoreRequest.newBuilder()
        .setRemove(Remove.newBuilder().setPath(path).setRecursive(true));
  }

  private static StoreRequest.Builder snapshot(String path, boolean remove) {
    return StoreRequest.newBuilder()
        .setChangeSnapshot(
            SnapshotChange.newBuilder().setPath(path).setName("q4").setRemove(remove));
  }

  private static Set<Long> recount(Catalogue catalogue) {
    Set<Long> units = new HashSet<>();
    catalogue.names.trash.items().forEach(item -> forEachUnit(catalogue, item.node(), units::add));
    forEachUnit(catalogue, catalogue.names.get("/"), units::remove);
    catalogue.names.snapshots.forEach((_, node) -> forEachUnit(catalogue, node, units::remove));
    return units;
  }

  private static void forEachUnit(Catalogue catalogue, Inode node, Consumer<Long> action) {
    node.files()
        .forEach(file -> file.packed().forEachObject(id -> action.accept(unit(catalogue, id))));
  }

  private static long unit(Catalogue catalogue, long id) {
    ParityGroup group = catalogue.objects.group(id);
    return group == null ? id : group.key();
  }
}

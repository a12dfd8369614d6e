package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.KeptVersion;
import org.deskfarm.format.wire.Remainder;
import org.deskfarm.format.wire.TableLineage;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure takes rows only from the named table's own versions that nobody has spared. */
final class ErasedVersionsTest {
  private static final List<String> PLACES = List.of("/book/t", "/book/u", "/other/t");

  private final TypedStore store = new TypedStore();
  private final TypedTables tables = new TypedTables(store);

  @Test
  void aCopyFromTheTrashIsATableOfItsOwn() {
    tables.create("ann", "/claims", "a", "b");
    tables.create("ann", "/claims", "a", "b");
    store.run("ann snapshot /claims", "ann restore /claims /scratch", "ann snapshot /scratch");
    store.run("ann mv /claims /book");
    tables.erase("ann", "/scratch", "a");
    assertThat(tables.rows("/scratch@q")).containsOnly("b");
    assertThat(tables.rows("/book")).containsOnly("a", "b");
    assertThat(tables.rows("/claims@q")).containsOnly("a", "b");
    assertThat(tables.report("ann", "/book").getRemaindersList()).isEmpty();
    assertThat(named("/scratch", Remainder.Kind.COPY)).containsOnly("/book", "/claims@q");

    store.run("ann purge /scratch");
    tables.erase("ann", "/book", "b");
    assertThat(tables.rows("/claims@q")).containsOnly("a");
    assertThat(tables.rows("/scratch@q")).containsOnly("b");
  }

  @Test
  void aTableThatIsRestoredUnderItsNameHasThatNamesSnapshots() {
    tables.create("ann", "/claims", "a", "b");
    store.run("ann snapshot /claims", "ann mv /claims /aside", "ann revert /claims");
    tables.erase("ann", "/aside", "b");
    tables.erase("ann", "/claims", "a");
    assertThat(tables.rows("/claims@q")).containsOnly("b");
    assertThat(tables.rows("/aside")).containsOnly("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann rm /claims", "ann mv /claims /book"})
  void aSparedSnapshotIsNotRestoredOnceItsRestoredTableHasLeft(String leave) {
    restoreAsideAndSpare();
    store.run(leave);
    assertThat(store.refusal("ann revert /claims")).contains("can't be restored");
  }

  @Test
  @KnownBug(
      slug = "moved_restored_table_loses_its_snapshots",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A table that was restored beside its original and then moved can't release or erase from"
              + " its earlier snapshots, which are listed as copies until it is moved back.",
      failsWith = "/claims@q")
  void aRestoredTableKeepsItsSnapshotsWhenItIsMoved() {
    restoreAsideAndSpare();
    store.run("ann mv /claims /book");
    assertThat(named("/book", Remainder.Kind.KEPT_VERSION)).containsOnly("/claims@q");
  }

  private void restoreAsideAndSpare() {
    tables.create("ann", "/claims", "a", "b");
    store.run("ann snapshot /claims", "ann mv /claims /aside", "ann revert /claims");
    store.run("ann purge /aside");
    tables.spare("ann", "/claims", "/claims@q");
    tables.erase("ann", "/claims", "a");
  }

  @Test
  void aRemovedTableStaysInTheTrashWhenItsCopyIsErasedFrom() {
    tables.create("ann", "/claims", "a");
    tables.create("ann", "/claims", "a", "b");
    store.run("ann restore /claims /sample", "ann rm /claims");
    tables.erase("ann", "/sample", "a");
    store.run("ann restore /claims");
    assertThat(tables.rows("/claims")).containsOnly("a", "b");
  }

  @Test
  void aTableThatIsRemovedWhileItsSnapshotIsErasedFromStaysInTheTrash() {
    tables.create("ann", "/claims", "a");
    store.run("ann snapshot /claims");
    tables.insert("ann", "/claims", "b");
    TableLineage erased = tables.table("/claims").lineage().toBuilder().addErasures(7).build();
    tables.eraseFrom("ann", "/claims", erased, "a");
    store.run("ann rm /claims");
    tables.eraseFrom("ann", "/claims@q", erased, "a");
    store.run("ann restore /claims");
    assertThat(tables.rows("/claims")).containsOnly("b");
  }

  @Test
  void aMovedTablesTrashIsPurgedAlsoOutOfFolders() {
    tables.create("ann", "/book/t", "a", "b");
    store.run("ann put /book/notes", "ann snapshot /book", "ann revert /book");
    tables.insert("ann", "/book/t", "c");
    store.run("ann mv /book/t /claims");
    tables.erase("ann", "/claims", "a");
    assertThat(named("/claims", Remainder.Kind.TRASH)).isEmpty();
    store.restart();
    store.run("ann restore /book /old");
    assertThat(store.catalogue.names.get("/old").children()).containsOnlyKeys("notes");
  }

  @Test
  void theSeatsRefuseToEraseFromASparedVersionWhateverBecameOfItsTable() {
    tables.create("ann", "/book/t", "a");
    store.run("ann snapshot /book", "ann snapshot /book/t");
    tables.spare("ann", "/book", "/book@q/t");
    store.run("ann purge /book/t", "ann revert /book/t");
    store.restart();
    tables.erase("ann", "/book/t", "a");
    assertThat(named("/book/t", Remainder.Kind.KEPT_VERSION)).containsOnly("/book@q/t");
    TableLineage erased = tables.table("/book/t").lineage();
    assertThatThrownBy(() -> tables.eraseFrom("it", "/book@q/t", erased, "a"))
        .hasMessageContaining("--keep-in");
  }

  @Test
  void whatOnlyAHeadSparedIsNotedWithItsSnapshotOnLoading() {
    tables.create("ann", "/book/t", "a");
    store.run("ann snapshot /book", "ann snapshot /book/t");
    TableFolder table = tables.table("/book/t");
    var kept = KeptVersion.newBuilder().setPath("/book@q/t").setCommit(table.head().getCommit());
    tables.eraseFrom("ann", "/book/t", table.lineage().toBuilder().addKept(kept).build(), "none");
    FolderSnapshots snapshots = store.catalogue.names.snapshots;
    snapshots
        .atOrBelow("/")
        .toList()
        .forEach(each -> snapshots.put(each.fact().toBuilder().clearSpared(), each.node()));
    store.restart();
    store.run("ann purge /book/t", "ann revert /book/t");
    tables.erase("ann", "/book/t", "a");
    assertThat(tables.rows("/book@q/t")).containsOnly("a");
    assertThat(tables.rows("/book/t@q")).isEmpty();
  }

  @Test
  void anErasureChargesWhoeverPaidForTheTable() {
    store.run("ann put /book/notes", "ann share-write /book bob");
    tables.create("ann", "/book/t", "a", "b");
    tables.erase("it", "/book/t", "a");
    assertThat(store.catalogue.names.get("/book/t").files())
        .allMatch(file -> file.payer.equals("ann"));
  }

  static IntStream seeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingElseLosesARow(int seed) {
    var random = new Random(seed);
    String[] rows = IntStream.range(0, 12).mapToObj(row -> "r" + row).toArray(String[]::new);
    Set<String> spared = new HashSet<>();
    tables.create("ann", "/book/t", rows);
    for (int step = 0; step < 60; step++) {
      String place = PLACES.get(random.nextInt(PLACES.size()));
      String other = PLACES.get(random.nextInt(PLACES.size()));
      try {
        switch (random.nextInt(11)) {
          case 0, 1 -> store.run("it snapshot " + place);
          case 2 -> store.run("it mv " + place + " " + other);
          case 3, 4 -> store.run("it restore " + place + " " + other);
          case 5 -> store.run("it revert " + place);
          case 6 -> store.run("it rm " + place);
          case 7 -> store.run("it chown " + place + (random.nextBoolean() ? " ann" : " bob"));
          case 8 -> tables.create("it", place, rows);
          case 9 -> {
            tables.spare("it", place, place + "@q");
            spared.add(place + "@q");
          }
          default -> eraseAndCheck(place, rows[random.nextInt(rows.length)], spared);
        }
      } catch (Refused _) {
        // The name has nothing of that kind just now.
      }
      Catalogue restored = Catalogue.restore(store.catalogue.snapshot());
      assertThat(restored.snapshot()).isEqualTo(store.catalogue.snapshot());
      assertThat(restored.names.trash.footprint())
          .isEqualTo(store.catalogue.names.trash.footprint());
      store.catalogue = random.nextBoolean() ? store.catalogue : restored;
    }
  }

  private void eraseAndCheck(String place, String row, Set<String> spared) {
    Namespace names = store.catalogue.names;
    long id = tables.table(place).lineage().getId();
    String owner = names.get(place).owner;
    Map<String, Set<String>> untouched = new HashMap<>();
    spared.forEach(path -> untouched.put(path, tables.rows(path)));
    for (String other : PLACES) {
      TableFolder table = TableFolder.of(names.find(other));
      if (!other.equals(place) && table != null) {
        untouched.put(other, tables.rows(other));
        if (table.lineage().getId() == id) {
          untouched.put(other + "@q", tables.rows(other + "@q"));
        }
      }
    }
    List<Trash.Item> others =
        names.trash.items().stream().filter(item -> !item.node().owner.equals(owner)).toList();
    tables.erase("it", place, row);
    untouched.forEach((path, rows) -> assertThat(tables.rows(path)).as(path).isEqualTo(rows));
    assertThat(names.trash.items().containsAll(others)).as("others keep their trash").isTrue();
    TableFolder own = TableFolder.of(names.findReadable(place + "@q"));
    if (own != null && own.lineage().getId() == id && !spared.contains(place + "@q")) {
      assertThat(tables.rows(place + "@q")).doesNotContain(row);
    }
  }

  private List<String> named(String table, Remainder.Kind kind) {
    return tables.report("ann", table).getRemaindersList().stream()
        .filter(each -> each.getKind() == kind)
        .map(Remainder::getName)
        .toList();
  }
}

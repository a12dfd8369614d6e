package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.deskfarm.core.store.state.TableHistory.Commit;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.PartRun;
import org.deskfarm.format.wire.TableVersion;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After a recovery, or the loss of a file, a table reads as it once did or is named. */
final class RecoveredTablesTest {
  private final TableHistory office = new TableHistory();
  private final TypedStore store = office.store;

  static IntStream seeds() {
    return IntStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVersionIsOneThatItHadAndTheLastComesBack(int seed) {
    var random = new Random(seed);
    List<Map<Long, Integer>> states = new ArrayList<>();
    List<List<Commit>> runs = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    int kept = random.nextInt(4);
    List<ByteString> older = office.catalogue().snapshot();
    for (int step = 0; step < 8; step++) {
      Commit commit = step == 0 ? office.insert("/t") : change("/t", step + 1, random);
      states.add(office.rows("/t").orElseThrow());
      if (step < kept) {
        older = office.catalogue().snapshot();
      } else {
        runs.get(random.nextInt(runs.size())).addFirst(commit);
      }
    }
    Map<Long, Integer> acknowledged = states.getLast();
    store.catalogue = Catalogue.restore(older);
    office.catalogue().recovered(random);
    office.job = 1_000_000L + kept;

    for (List<Commit> run : runs) {
      Map<String, Map<Long, Integer>> before = readable();
      String notice = office.salvage(run);
      assertThat(readable()).containsAllEntriesOf(before);
      assertThat(readable().values()).isSubsetOf(states);
      assertThat(paths())
          .allMatch(
              path ->
                  readable().containsKey(path)
                      || notice.contains(path)
                      || readable().values().stream().anyMatch(rows -> isWithin(path, rows)));
      for (String path : readable().keySet()) {
        if (random.nextBoolean()) {
          office.insert(path);
          states.add(office.rows(path).orElseThrow());
        }
      }
      long footprint = office.catalogue().names.usage.of("ann").size();
      store.restart();
      assertThat(office.catalogue().names.usage.of("ann").size()).isEqualTo(footprint);
    }
    assertThat(readable().values())
        .anyMatch(rows -> rows.entrySet().containsAll(acknowledged.entrySet()));
    assertThat(office.broken().problems()).isEmpty();

    paths().forEach(path -> store.run("it purge " + path));
    store.run("it empty /");
    while (office.catalogue().holdings.deferred.pending()) {
      office.catalogue().holdings.deferred.step();
    }
    assertThat(office.catalogue().objects.count()).as("objects that nothing names").isZero();
  }

  @Test
  void aTableDoesWithoutALostPart() {
    office.insert("/t");
    Map<Long, Integer> sound = office.rows("/t").orElseThrow();
    String part = "/t/" + office.insert("/t").files().getFirst().getPath();
    office.delete("/t", 1, 30);
    store.run("ann share-write /t bob");

    assertThat(store.refusal("bob purge " + part)).contains("only its owner");
    assertThat(store.refusal("eve purge " + part)).isNotEmpty().doesNotContain("table");
    assertThat(store.refusal("ann rm " + part)).contains("--purge");
    assertThat(store.refusal("ann purge /t/" + office.table("/t").headName()))
        .contains("is a table");
    assertThat(store.notice("ann purge " + part)).contains("has lost 70 rows");

    assertThat(office.rows("/t")).contains(sound);
    office.insert("/t");
    assertThat(office.rows("/t").orElseThrow()).hasSize(2);
  }

  @Test
  void aLostVectorBringsNoDeletedRowBackAndLosesNoLiveOne() {
    office.insert("/t");
    office.insert("/t");
    office.delete("/t", 0, 5);
    String vectors = "/t/" + office.delete("/t", 1, 30).files().getFirst().getPath();
    List<Long> parts = List.copyOf(office.rows("/t").orElseThrow().keySet());

    assertThat(store.notice("ann purge " + vectors)).contains("/t-unsure");

    assertThat(office.rows("/t")).contains(Map.of(parts.get(0), 5));
    assertThat(office.rows("/t-unsure")).contains(Map.of(parts.get(1), 0));
    assertThat(store.reads("eve", "/t-unsure")).isFalse();
  }

  @Test
  void partsThatAreSetAsideKeepTheErasedKeys() {
    office.insert("/t");
    NamedFile keys = office.erase("/t").files().getFirst();
    store.run("ann purge /t/" + office.delete("/t", 0, 5).files().getFirst().getPath());

    for (String path : List.of("/t", "/t-unsure")) {
      assertThat(office.table(path).members()).contains(Paths.names(keys.getPath()).getFirst());
      assertThat(office.table(path).missing()).isEmpty();
    }
    long footprint = office.catalogue().names.usage.of("ann").size();
    store.restart();
    assertThat(office.catalogue().names.usage.of("ann").size()).isEqualTo(footprint);
    assertThat(objectsAfterPurging("/t")).as("the part and the keys").isEqualTo(2);
    assertThat(objectsAfterPurging("/t-unsure")).isZero();
  }

  private long objectsAfterPurging(String path) {
    store.run("it purge " + path, "it empty /");
    while (office.catalogue().holdings.deferred.pending()) {
      office.catalogue().holdings.deferred.step();
    }
    return office.catalogue().objects.count();
  }

  @Test
  void aTableNotesTheErasuresWhoseKeysItHasLost() {
    office.insert("/t");
    store.run("ann purge /t/" + office.erase("/t").files().getFirst().getPath());
    List<Long> before = office.table("/t").lineage().getErasuresList();
    office.erase("/t");
    assertThat(office.table("/t").lineage().getKeylessList()).hasSize(1).isEqualTo(before);
  }

  @Test
  void aHoldComesBackWithTheHeadThatNotedIt() {
    office.insert("/t");
    store.run("ann snapshot /t");
    List<ByteString> older = office.catalogue().snapshot();
    Commit held = office.erase("/t", "/t@q");
    store.catalogue = Catalogue.restore(older);
    office.catalogue().recovered(new Random(1));
    office.salvage(List.of(held));
    store.restart();

    assertThat(new TypedTables(store).report("ann", "/t").getVersionsList())
        .filteredOn(version -> version.getPath().equals("/t@q"))
        .singleElement()
        .matches(TableVersion::getSpared);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsNamedAsMissingCanBeGivenUpAndNoDeletedRowReturns(int seed) {
    var random = new Random(seed);
    List<ByteString> empty = office.catalogue().snapshot();
    List<Commit> found = new ArrayList<>(List.of(office.insert("/t")));
    for (int step = 1; step < 8; step++) {
      found.addFirst(change("/t", step, random));
    }
    Map<Long, Integer> acknowledged = office.rows("/t").orElseThrow();
    found.replaceAll(
        commit ->
            new Commit(
                commit.date(),
                commit.files().stream()
                    .filter(
                        file ->
                            isHead(file) ? commit.equals(found.getFirst()) : random.nextInt(4) > 0)
                    .toList()));
    store.catalogue = Catalogue.restore(empty);
    office.catalogue().recovered(random);
    office.salvage(found);

    for (int round = 0; round < 20 && office.broken().missingFiles() > 0; round++) {
      String problem = office.broken().problems().findFirst().orElseThrow();
      store.run("ann purge " + problem.replaceAll(".* lacks (\\S+?)(\\. | and ).*", "$1"));
    }

    assertThat(acknowledged).containsAllEntriesOf(office.rows("/recovered/t").orElseThrow());
    assertThat(readable().values().stream().flatMap(rows -> rows.keySet().stream()))
        .containsAll(
            found.stream()
                .flatMap(commit -> commit.files().stream())
                .filter(file -> !isHead(file))
                .map(file -> file.getManifest().getChunks(0).getObject().getId())
                .filter(acknowledged::containsKey)
                .toList());
  }

  @Test
  @KnownBug(
      slug = "recovered_parts_without_head_give_no_rows",
      rank = Rank.LOST_DATA,
      summary =
          "If a recovery finds a table's parts but none of its heads, no query can read their rows."
              + " `fsck` names the parts, and `get` fetches them as files.",
      failsWith = "parts that a query can read")
  void partsWithNoSurvivingHeadCanBeReadAsRows() {
    List<ByteString> empty = office.catalogue().snapshot();
    Commit made = office.insert("/t");
    Map<Long, Integer> acknowledged = office.rows("/t").orElseThrow();
    store.catalogue = Catalogue.restore(empty);
    office.catalogue().recovered(new Random(1));

    office.salvage(
        List.of(
            new Commit(made.date(), made.files().stream().filter(file -> !isHead(file)).toList())));

    assertThat(office.catalogue().exists("/recovered/t")).isTrue();
    assertThat(readable().values()).as("parts that a query can read").contains(acknowledged);
  }

  private static boolean isHead(NamedFile file) {
    return file.getPath().startsWith(TableNames.HEAD);
  }

  private Commit change(String path, int deadRows, Random random) {
    List<PartRun> runs = office.table(path).head().getPartsList();
    int part = runs.get(random.nextInt(runs.size())).getFirst();
    return switch (random.nextInt(3)) {
      case 0 -> office.insert(path);
      case 1 -> office.rewrite(path, part);
      default -> office.delete(path, part, deadRows);
    };
  }

  private boolean isWithin(String path, Map<Long, Integer> rows) {
    return office.catalogue().names.get(path).children().values().stream()
        .allMatch(file -> file.isFolder() || rows.containsKey(file.packed().object(0)));
  }

  private List<String> paths() {
    return office.catalogue().names.get("/").children().keySet().stream()
        .map(top -> top.equals("t") ? "/t" : "/" + top + "/t")
        .toList();
  }

  private Map<String, Map<Long, Integer>> readable() {
    Map<String, Map<Long, Integer>> tables = new HashMap<>();
    TableFolder.walk(
        "/",
        office.catalogue().names.get("/"),
        (path, _) -> office.rows(path).ifPresent(rows -> tables.put(path, rows)),
        (_, _) -> {});
    return tables;
  }
}

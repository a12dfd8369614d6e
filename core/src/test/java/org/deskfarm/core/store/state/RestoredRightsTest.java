package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored snapshot and a changed table keep the rules of a put. */
final class RestoredRightsTest {
  private static final List<String> USERS = List.of("bob", "cy", "dee");

  private final TypedStore store = new TypedStore();
  private final TypedTables tables = new TypedTables(store);

  @BeforeEach
  void shareAFolder() {
    store.run("ann put /private", "ann put /f open/a", "ann put /f/part a");
    store.run("ann share /f bob", "ann share-write /f cy");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "unshare /f/part bob;snapshot /f;purge /f/part",
        "unshare /f/part bob;snapshot /f;mv /f/part /f/health",
        "unshare /f/part bob;snapshot /f/part/a;purge /f/part;revert /f/part/a",
        "snapshot /f;rm /f/open;unshare /f/part bob;purge /f/part",
        "snapshot /f;mv /f/part /f/health;unshare /f/health bob",
        "unshare /f/part bob;snapshot /f;rm /f/part;share /f/open bob;mv /f/open /f/part",
        "rm /f/part;job /f/part /private;snapshot /f;rm /f/part",
        "rm /f/part;job /f/part /private;snapshot /f;job /f/part /f/open;share /f/part bob"
      })
  void whatWasClosedComesBackClosedUntilItIsShared(String steps) {
    List.of(steps.split(";")).forEach(step -> store.run("ann " + step));
    store.restart();
    if (!steps.contains("revert")) {
      assertThat(store.notice("ann revert /f")).contains("/f/part");
    }
    assertThat(store.reads("ann", "/f/part/a")).isTrue();
    assertThat(store.reads("bob", "/f/part/a")).isFalse();
    assertThat(store.reads("bob", "/f/open/a")).isTrue();
    store.run("ann share /f/part/a bob");
    assertThat(store.reads("bob", "/f/part/a")).isTrue();
  }

  @Test
  void whatWasOpenComesBackToAllTheFoldersReaders() {
    store.run("ann snapshot /f", "ann rm /f/part", "ann share /f dee");
    assertThat(store.notice("ann revert /f")).isEmpty();
    assertThat(readers("/f")).containsOnly("bob", "cy", "dee");
  }

  @Test
  void whatLeftBeforeClosuresWereNotedComesBackToItsOwnerAlone() {
    store.run("ann snapshot /f", "ann rm /f/part");
    FolderSnapshots snapshots = store.catalogue.names.snapshots;
    snapshots
        .of("/f")
        .toList()
        .forEach(each -> snapshots.put(each.fact().toBuilder().clearClosed(), each.node()));
    assertThat(store.notice("ann revert /f")).contains("/f/part");
    assertThat(readers("/f/part")).isEmpty();
    assertThat(readers("/f/open")).containsOnly("bob", "cy");
    store.run("ann share /f bob");
    assertThat(readers("/f")).containsOnly("bob");
  }

  @Test
  void aGivenPartStaysGivenAndEachFileKeepsItsPayer() {
    store.run("cy put /f/loaded", "ann chown /f/part eve", "eve share /f/part dee");
    store.run("ann snapshot /f", "it revert /f");
    assertThat(store.catalogue.names.get("/f/part/a").owner).isEqualTo("eve");
    assertThat(readers("/f/part")).containsOnly("bob", "cy", "dee");
    assertThat(store.catalogue.names.get("/f/loaded").payer).isEqualTo("cy");
  }

  @Test
  void aClosedPartDoesNotGoToWhoeverHasItsNameNow() {
    store.run("ann unshare /f/part bob", "ann snapshot /f", "ann rm /f/part");
    store.run("ann put /f/part a", "ann chown /f/part bob");
    assertThat(store.refusal("ann revert /f")).contains("/f/part/a now belongs to bob");
  }

  @Test
  void onlyItsMakerAddsToAWritersTableUntilItIsGivenAway() {
    tables.create("cy", "/f/t", "a");
    tables.insert("cy", "/f/t", "b");
    for (String other : List.of("ann", "it")) {
      assertThatThrownBy(() -> tables.insert(other, "/f/t", "c")).hasMessageContaining("chown");
    }
    store.run("it chown /f/t ann");
    tables.insert("ann", "/f/t", "c");
  }

  @Test
  void aWriterCannotPurgeATableThoughHeWroteAllItsFiles() {
    tables.create("ann", "/f/open/t");
    tables.insert("cy", "/f/open/t", "a");
    assertThat(store.refusal("cy purge /f/open/t")).contains("without --purge");
    store.run("ann purge /f/open/t");
  }

  @Test
  void aJobStandsInTheWayOfItsFoldersOwnerAlone() {
    store.run("cy start /f/out /f/open", "cy start /top /f/open");
    Reservations reservations = store.catalogue.names.reservations;
    for (String user : List.of("ann", "bob")) {
      assertThat(store.catalogue.standsInWayOf(reservations.jobAt("/f/out"), TypedStore.user(user)))
          .isEqualTo(user.equals("ann"));
      assertThat(store.catalogue.standsInWayOf(reservations.jobAt("/top"), TypedStore.user(user)))
          .isFalse();
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 200));
  }

  /** It knows no rule, but reads each file of the snapshot as each user after every step. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoreOpensNothingAndLeavesWhatStayedAsItIs(int seed) {
    var random = new Random(seed);
    List<String> history = new ArrayList<>();
    Map<String, Inode> kept = Map.of();
    Map<Inode, Set<String>> could = new HashMap<>();
    for (int count = 0; count < 30; count++) {
      String step = count == 15 ? "ann snapshot /f" : draw(random);
      if (!store.refusal(step).isEmpty()) {
        continue;
      }
      history.add(step);
      kept = count == 15 ? files() : kept;
      String[] words = step.split(" ", -1);
      kept.forEach(
          (path, file) -> {
            Set<String> users = could.computeIfAbsent(file, _ -> new HashSet<>());
            if (List.of("share", "chown").contains(words[1]) && Paths.within(path, words[2])) {
              users.add(words[3]);
            }
          });
      files()
          .forEach(
              (path, file) -> {
                Set<String> users = could.getOrDefault(file, new HashSet<>());
                if (words[1].equals("unshare") && Paths.within(path, words[2])) {
                  users.remove(words[3]);
                }
                users.addAll(readers(path));
              });
    }
    Map<String, Inode> before = files();
    Map<String, Set<String>> read = new HashMap<>();
    before.keySet().forEach(path -> read.put(path, readers(path)));
    boolean unchanged = before.equals(kept);
    store.restart();
    if (store.refusal("ann revert /f").isEmpty()) {
      kept.forEach(
          (path, file) -> {
            Set<String> readers = readers(path);
            assertThat(store.catalogue.names.get(path).payer).isEqualTo(file.payer);
            if (unchanged) {
              assertThat(readers).as("%s after %s", path, history).isEqualTo(read.get(path));
            }
            // Whatever comes under a name that is shared is shared, unless it was closed.
            readers.remove("dee");
            assertThat(readers).as("%s after %s", path, history).isSubsetOf(could.get(file));
          });
    }
    Catalogue restored = Catalogue.restore(store.catalogue.snapshot());
    assertThat(restored.names.footprint()).isEqualTo(store.catalogue.names.footprint());
  }

  private String draw(Random random) {
    List<String> paths = List.of("/f/open", "/f/part", "/f/x", "/f/part/a", "/f/x/y", "/f/open/y");
    String path = paths.get(random.nextInt(paths.size()));
    String other = paths.get(random.nextInt(paths.size()));
    String user = USERS.get(random.nextInt(USERS.size()));
    return switch (random.nextInt(12)) {
      case 0 -> "ann put " + path + " a y/a";
      case 1 -> "cy put " + path + " a";
      case 2, 3 -> "ann job " + path + (random.nextBoolean() ? " /private" : " /f/open");
      case 4, 5, 6 -> "ann unshare " + path + " " + user;
      case 7 -> "ann share " + path + " " + user;
      case 8, 9 -> "ann mv " + path + " " + other;
      case 10 -> (random.nextBoolean() ? "ann rm " : "ann purge ") + path;
      default -> random.nextInt(3) == 0 ? "ann chown " + path + " dee" : "ann restore " + path;
    };
  }

  private Map<String, Inode> files() {
    Map<String, Inode> files = new TreeMap<>();
    store
        .catalogue
        .names
        .get("/f")
        .walk(
            "/f",
            (path, node) -> {
              if (!node.isFolder()) {
                files.put(path, node);
              }
            });
    return files;
  }

  private Set<String> readers(String path) {
    return USERS.stream()
        .filter(user -> store.reads(user, path))
        .collect(Collectors.toCollection(HashSet::new));
  }
}

package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.BackupFolder;
import org.deskfarm.format.wire.BackupNote;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.Remainder;
import org.deskfarm.format.wire.Remainder.Kind;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TableRead;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The list of remainders is empty only if no copy has an erased row, and it can be emptied. */
final class PlantedMarkerTest implements TableReads.Readers {
  private static final Identity ADMIN = TypedStore.user("it");
  private static final String MARKER = "erased-marker";
  private static final String TABLE = "/claims";
  private static final List<String> PLACES =
      List.of("/a", "/b", "/c", "/a/y=1", "/b/y=1", "/a/y=1/part", "/d/part", "/d");

  private final TypedStore store = new TypedStore();
  private final TypedTables tables = new TypedTables(store);
  private final Map<Long, List<TableRead>> histories = new HashMap<>();
  private long job;

  @Override
  public Map<Long, Boolean> of(Predicate<TableRead> wanted) {
    return Map.of();
  }

  @Override
  public @Nullable List<TableRead> readBy(long job) {
    return histories.get(job);
  }

  @BeforeEach
  void plant() {
    store.catalogue.findReadersWith(this);
    tables.create("it", TABLE, MARKER, "other");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void doingWhatTheListSaysLeavesNoMarker(int seed) {
    var random = new Random(seed);
    int erasure = random.nextInt(50);
    for (int step = 0; step < 50; step++) {
      try {
        if (step == erasure) {
          tables.erase("it", TABLE, MARKER);
        } else {
          play(random);
        }
      } catch (Refused _) {
        // The name has nothing of that kind just now.
      }
    }
    for (int round = 0; round < 3; round++) {
      listed(TABLE).forEach(this::follow);
    }
    assertThat(listed(TABLE)).isEmpty();
    assertThat(store.catalogue.snapshot()).noneMatch(part -> part.toStringUtf8().contains(MARKER));
  }

  private void play(Random random) {
    String place = PLACES.get(random.nextInt(PLACES.size()));
    String other = PLACES.get(random.nextInt(PLACES.size()));
    String top = PLACES.get(random.nextInt(3));
    String input = random.nextInt(3) == 0 ? TABLE : place + (random.nextInt(3) == 0 ? "@q" : "");
    switch (random.nextInt(13)) {
      case 0, 1, 2 -> derive(input, top);
      case 3 -> tables.copy("it", input, top);
      case 4 -> tables.erase("it", top, "other");
      case 5, 6 -> store.run("it snapshot " + (random.nextInt(3) == 0 ? TABLE : place));
      case 7 -> store.run("it mv " + place + " " + other);
      case 8 -> store.run((random.nextBoolean() ? "it rm " : "it purge ") + place);
      case 9 -> store.run("it restore " + (random.nextBoolean() ? TABLE : place) + " " + other);
      case 10 -> store.run("it revert " + (random.nextBoolean() ? TABLE : place));
      case 11 -> tables.insert("it", TABLE, "later");
      default -> forgetJobs();
    }
  }

  /** As a recovery from tags does. */
  private void forgetJobs() {
    histories.clear();
    new TableVersions(store.catalogue.names)
        .tops.forEach(top -> top.node().forEachNode(node -> node.origin = null));
  }

  private void derive(String input, String output) {
    Catalogue catalogue = store.catalogue;
    store.tick();
    histories.put(++job, tables.sourcesOf(input));
    var row =
        Manifest.newBuilder()
            .setKey(
                ByteString.copyFromUtf8(tables.rows(input).contains(MARKER) ? MARKER : "clean"));
    catalogue.reserve(
        catalogue.planOutput(output, ADMIN, true).toBuilder().setJob(job).build(), ADMIN);
    catalogue.publish(
        output,
        "it",
        Stream.of("y=1/part", "y=2/part")
            .map(name -> NamedFile.newBuilder().setPath(name).setManifest(row).build())
            .toList(),
        Preparation.getDefaultInstance());
  }

  private void follow(Remainder each) {
    String name = each.getName();
    int at = name.indexOf('@');
    var _ =
        store.refusal(
            each.getKind() == Kind.TRASH
                ? "it empty " + name
                : at >= 0 ? "it unsnapshot " + name.substring(0, at) : "it purge " + name);
  }

  @Test
  void whatWasMadeAfterTheErasureIsNotListedWhateverBecomesOfItsJob() {
    derive(TABLE, "/before");
    tables.erase("it", TABLE, MARKER);
    derive(TABLE, "/after");
    derive("/before/y=1", "/second-hand");
    tables.copy("it", TABLE, "/copy");
    assertThat(names(TABLE)).containsOnly("/before", "/second-hand");
    forgetJobs();
    assertThat(names(TABLE))
        .containsOnly("/before/y=1", "/before/y=2", "/second-hand/y=1", "/second-hand/y=2");
  }

  @Test
  void aPartWithNoHeadIsListed() {
    tables.insert("it", TABLE, "later");
    List<Manifest> parts =
        store
            .catalogue
            .names
            .get(TABLE)
            .files()
            .map(Inode::manifest)
            .filter(file -> file.getTable().hasPart())
            .toList();
    tables.erase("it", TABLE, MARKER);
    for (int part = 0; part < parts.size(); part++) {
      Inode file = Inode.file("it", 1, parts.get(part));
      store.catalogue.names.attach("/found/" + part + "/part", file, "it", false);
    }
    assertThat(names(TABLE)).containsOnly("/found/0", "/found/1", "/found/2");
  }

  @Test
  void aViewIsNotListed() {
    tables.view("it", TABLE, "/view");
    tables.erase("it", TABLE, MARKER);
    assertThat(listed(TABLE)).isEmpty();
  }

  @Test
  void aJobsFileThatNamesNoSourcesIsUnknownAndAPutsIsNot() {
    tables.erase("it", TABLE, MARKER);
    long id = 0;
    for (ObjectPurpose purpose : List.of(ObjectPurpose.OUTPUT, ObjectPurpose.PUT)) {
      var object = ObjectRef.newBuilder().setId(++id).setSize(1).build();
      store.catalogue.holdings.add(object, purpose, List.of());
      var file = Manifest.newBuilder();
      file.addChunksBuilder().setObject(object);
      store.catalogue.names.attach(
          "/old/" + purpose, Inode.file("it", 1, file.build()), "it", false);
    }
    assertThat(listed(TABLE))
        .containsOnly(Remainder.newBuilder().setKind(Kind.UNKNOWN).setName("/old/OUTPUT").build());
  }

  @Test
  @KnownBug(
      slug = "output_of_untraced_file_is_not_listed",
      rank = Rank.SECURITY,
      summary =
          "`table erasures` lists an output of 0.6.0 that has lost its job, as after a recovery"
              + " from tags, but not what a later job has made from it.",
      failsWith = "/derived")
  void whatIsMadeFromAnUnknownFileIsUnknown() {
    var object = ObjectRef.newBuilder().setId(1).setSize(1).build();
    store.catalogue.holdings.add(object, ObjectPurpose.OUTPUT, List.of());
    var file = Manifest.newBuilder();
    file.addChunksBuilder().setObject(object);
    store.catalogue.names.attach("/old", Inode.file("it", 1, file.build()), "it", false);
    derive("/old", "/derived");
    tables.erase("it", TABLE, MARKER);
    assertThat(names(TABLE)).contains("/old", "/derived");
  }

  @Test
  @KnownBug(
      slug = "recovery_forgets_other_profiles_backup",
      rank = Rank.SECURITY,
      summary =
          "If a backup folder was first used in the history that a recovery has lost, and by"
              + " another profile than the recovery's, `table erasures` misses it until its next"
              + " backup.",
      failsWith = "BACKUP")
  void aBackupOfALostHistoryIsListed() {
    Catalogue older = Catalogue.restore(store.catalogue.snapshot());
    backUpAndPrune();
    store.catalogue = older;
    older.recovered(new Random(1));
    store.apply(ADMIN, StoreRecord.newBuilder().setDiscardUnnamed(true));
    tables.erase("it", TABLE, MARKER);
    assertThat(listed(TABLE)).extracting(Remainder::getKind).contains(Kind.BACKUP);
  }

  @Test
  void aRecoveryIsListedUntilWhatItHasNotFoundIsGivenUp() {
    tables.erase("it", TABLE, MARKER);
    store.catalogue.recovered(new Random(1));
    assertThat(listed(TABLE)).extracting(Remainder::getKind).containsOnly(Kind.RECOVERY);
    store.apply(ADMIN, StoreRecord.newBuilder().setDiscardUnnamed(true));
    assertThat(listed(TABLE)).isEmpty();
  }

  @Test
  void aKilledSyncIsListedUntilItIsPurged() {
    tables.erase("it", TABLE, MARKER);
    String staging =
        TableNames.stagingPrefix(tables.table(TABLE).lineage().getId())
            + String.join("-", TableNames.letters(1), TableNames.letters(2));
    var begin = StoreRecord.newBuilder();
    begin.getBeginPutBuilder().setPath(staging).setMerge(true);
    begin.getBeginPutBuilder().setKey(ByteString.copyFrom(new byte[32]));
    store.apply(TypedStore.user("loader"), begin);
    assertThat(store.refusal("bob purge " + staging)).isNotEmpty();
    assertThat(names(TABLE)).containsOnly(staging);
    store.run("loader purge " + staging);
    assertThat(listed(TABLE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"mv /claims /book;mv /book /claims", "rm /claims;restore /claims"})
  void aBackupIsListedWhereverTheTableWasAtTheTime(String awayAndBack) {
    derive(TABLE, "/extract");
    store.run("it rm /extract");
    tables.erase("it", TABLE, MARKER);
    assertThat(names(TABLE)).containsOnly("/extract");
    store.run("it " + awayAndBack.split(";", -1)[0], "it restore /extract");
    backUpAndPrune();
    store.run("it purge /extract", "it " + awayAndBack.split(";", -1)[1]);
    assertThat(listed(TABLE)).extracting(Remainder::getKind).containsOnly(Kind.BACKUP);
    backUpAndPrune();
    assertThat(listed(TABLE)).isEmpty();
  }

  @Test
  void pruningACopyOfABackupLeavesTheOtherListed() {
    var first = BackupFolder.newBuilder().setPath("first");
    store.catalogue.sweeps.apply(BackupNote.newBuilder().setFolder(first).build(), 1);
    tables.erase("it", TABLE, MARKER);
    assertThat(names(TABLE)).containsOnly("first");
    backUpAndPrune();
    assertThat(names(TABLE)).containsOnly("first");
  }

  private void backUpAndPrune() {
    Sweeps sweeps = store.catalogue.sweeps;
    Remainders.sweepsBeforeBackup(store.catalogue, ADMIN).forEach(sweeps::begin);
    var folder = BackupFolder.newBuilder().setPath("share").setOldest(sweeps.serial());
    sweeps.apply(BackupNote.newBuilder().setFolder(folder).setPruned(true).build(), 1);
  }

  private List<String> names(String table) {
    return listed(table).stream().map(Remainder::getName).toList();
  }

  private List<Remainder> listed(String table) {
    Stream.ofNullable(new Remainders(store.catalogue, table, ADMIN).sweepToBegin())
        .forEach(store.catalogue.sweeps::begin);
    List<Remainder> listed = new ArrayList<>(tables.report("it", table).getRemaindersList());
    listed.removeIf(each -> each.getKind() == Kind.PARITY);
    return listed;
  }
}

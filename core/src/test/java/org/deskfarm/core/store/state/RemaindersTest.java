package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ErasureReport;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.Remainder;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.format.wire.TableVersion;
import org.deskfarm.format.wire.TableWrite;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever is done with a table's names, a catalogue that has an erased part says so. */
final class RemaindersTest {
  private static final Identity ANN = TypedStore.user("ann");
  private static final String MARKER = "erased-marker";
  private static final List<String> PLACES = List.of("/book/t", "/book/u", "/other/t");
  private static final List<String> FOLDERS = List.of("/book", "/other", "/book/t", "/book/u");

  private final TypedStore store = new TypedStore();
  private long job = 1_000;

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsSaidToRemainOnlyOnceNoFileHasTheMarker(int seed) {
    var random = new Random(seed);
    commit("/book/t", TableWrite.MAKES_TABLE, TableChange.newBuilder(), MARKER);
    for (int step = 0; step < 40; step++) {
      String place = PLACES.get(random.nextInt(PLACES.size()));
      String folder = FOLDERS.get(random.nextInt(FOLDERS.size()));
      try {
        switch (random.nextInt(9)) {
          case 0, 1 -> store.run("ann snapshot " + folder);
          case 2 -> store.run("ann unsnapshot " + folder);
          case 3 -> store.run("ann mv " + place + " " + PLACES.get(random.nextInt(PLACES.size())));
          case 4 -> store.run("ann restore " + folder + " " + place);
          case 5 -> restoreSnapshot(folder);
          case 6 -> commit(place, TableWrite.CHANGES_TABLE, change(place), "later");
          default -> eraseFromAVersionOf(place, random);
        }
        checkReport(place);
      } catch (Refused _) {
        // The name has nothing of that kind just now.
      }
      Catalogue live = store.catalogue;
      Catalogue restored = Catalogue.restore(live.snapshot());
      assertThat(restored.snapshot()).isEqualTo(live.snapshot());
      assertThat(restored.names.snapshots.footprint()).isEqualTo(live.names.snapshots.footprint());
      store.catalogue = random.nextBoolean() ? live : restored;
    }
  }

  private void checkReport(String path) {
    ErasureReport report = new Remainders(store.catalogue, path, ANN).report();
    boolean named =
        report.getRemaindersList().stream()
            .anyMatch(each -> each.getKind() != Remainder.Kind.PARITY);
    if (report.getErasures() > 0 && !named) {
      assertThat(store.catalogue.snapshot())
          .noneMatch(part -> part.toStringUtf8().contains(MARKER));
    }
  }

  private void restoreSnapshot(String folder) {
    var copies = new SnapshotCopies(store.catalogue);
    boolean erased = !hasMarker(folder) && hasErasures(folder);
    copies.apply(copies.decide(folder, "q", ANN));
    assertThat(erased && hasMarker(folder)).as("a restore has undone an erasure").isFalse();
  }

  private boolean hasMarker(String path) {
    return files(path).anyMatch(file -> file.getKey().toStringUtf8().equals(MARKER));
  }

  private boolean hasErasures(String path) {
    return files(path)
        .anyMatch(file -> file.getTable().getHead().getLineage().getErasuresCount() > 0);
  }

  private Stream<Manifest> files(String path) {
    return Stream.ofNullable(store.catalogue.names.find(path))
        .flatMap(Inode::files)
        .map(Inode::manifest);
  }

  /** The marked part is the first. */
  private void eraseFromAVersionOf(String path, Random random) {
    List<TableVersion> versions =
        new Remainders(store.catalogue, path, ANN).report().getVersionsList();
    if (!versions.isEmpty()) {
      TableVersion version = versions.get(random.nextInt(versions.size()));
      commit(
          version.getPath(),
          TableWrite.ERASES_FROM_TABLE,
          change(version.getPath())
              .addAllRetired(List.of(0, 1))
              .setLineage(version.getLineage().toBuilder().clearErasures().addErasures(7)),
          "rewritten");
    }
  }

  private TableChange.Builder change(String path) {
    TableFolder table = TableFolder.of(store.catalogue.names.findReadable(path));
    if (table == null) {
      throw new Refused(INVALID, "no table");
    }
    return TableChange.newBuilder().setBaseCommit(table.head().getCommit());
  }

  /** Its one new part has this for a key. */
  private void commit(String path, TableWrite write, TableChange.Builder change, String key) {
    Catalogue catalogue = store.catalogue;
    catalogue.tables().check(path, change.build());
    catalogue.reserve(
        catalogue.planOutput(path, ANN, false, write).toBuilder().setJob(++job).build(), ANN);
    Manifest part =
        Manifest.newBuilder()
            .setKey(ByteString.copyFromUtf8(key))
            .setTable(TableFile.newBuilder().setPart(TablePart.getDefaultInstance()))
            .build();
    var written =
        new TableCommits.Written(job, List.of(part), Manifest.getDefaultInstance(), false);
    catalogue.publish(
        path,
        "ann",
        catalogue.tables().files(path, change.build(), written),
        Preparation.getDefaultInstance());
  }
}

package org.deskfarm.core.store.tags;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.Salvages;
import org.deskfarm.core.store.state.SameReadings;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.Salvage;
import org.deskfarm.format.wire.SalvagedFiles;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.format.wire.TaggedFolder;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;

/** From a tree to tags, and from tags to a tree, for commits of unusual shapes. */
class TagsTest {
  private static final Identity ADMIN = new Identity(Identity.Role.ADMIN, "it");
  private static final long OBJECT = ObjectIds.first(1);
  private static final TextOptions WIDE =
      TextOptions.newBuilder().setDelimiter("x".repeat(100_000)).build();

  private final Catalogue catalogue = new Catalogue();

  @Test
  void aStepReadsOnlyAFewFilesWithHugeOptions() {
    for (int file = 0; file < 500; file++) {
      name("/wide/" + file, chunk(OBJECT, file).setReading(WIDE));
    }
    TagWalk walk = TagWalk.ofAll(catalogue);
    List<TagWalk.Made> made = new ArrayList<>();

    int steps = 0;
    for (; !walk.done(); steps++) {
      walk.step(1_000, made::add);
    }

    assertThat(steps).as("steps for 50 MB of options").isGreaterThan(20);
    assertThat(made.getFirst().tag().size()).isLessThan(200_000);
  }

  @Test
  void optionsThatARequestHasOnceAreWeighedAndStoredForEachFile() {
    var readings = new SameReadings();
    var found = SalvagedFiles.newBuilder();
    for (int file = 0; file < 100; file++) {
      found.addFiles(readings.fold(file("f" + file, chunk(OBJECT, file).setReading(WIDE)).build()));
    }

    Salvage salvage = salvage(Salvage.newBuilder().addFound(found));

    assertThat(Salvages.weigh(salvage)).isGreaterThan(catalogue.names.footprint() * 9 / 10);
    assertThat(catalogue.names.get("/recovered/f99").manifest().getReading()).isEqualTo(WIDE);
  }

  @Test
  void aPutsSchemaComesBackFromItsTagAndOneFoundLaterIsInNone() throws Exception {
    var columns = ByteString.copyFromUtf8("c".repeat(10_000));
    var late = FileSummary.newBuilder().setRows(7).build();
    var judged = late.toBuilder().setVerdict(FileVerdict.newBuilder().addTotalLines(8)).build();
    for (int file = 0; file < 100; file++) {
      name(
          "/days/" + file,
          chunk(OBJECT, file).setColumns(columns).setSummary(file == 0 ? late : judged));
    }
    List<TagWalk.Made> made = new ArrayList<>();
    TagWalk.ofAll(catalogue).step(Integer.MAX_VALUE, made::add);
    assertThat(made.getFirst().tag().size()).isLessThan(20_000);

    var tag = org.deskfarm.format.wire.Tag.parseFrom(made.getFirst().tag());
    salvage(
        Salvage.newBuilder()
            .addFound(
                SalvagedFiles.newBuilder()
                    .addAllFiles(tag.getFilesList())
                    .addAllFolders(tag.getFoldersList())));

    assertThat(catalogue.names.get("/recovered/days/99").manifest())
        .isEqualTo(catalogue.names.get("/days/99").manifest());
    assertThat(catalogue.names.get("/recovered/days/0").manifest().hasSummary()).isFalse();
  }

  /** A walk of the folder for each file would take several minutes. */
  @Test
  void manyFilesComeBackBesideAMarker() {
    var folder = TaggedFolder.newBuilder().setId(7).setName("in").setOwner("ann");
    var salvage = Salvage.newBuilder();
    for (int file = 0; file < 100_000; file++) {
      var found = salvage.addFoundBuilder().addFolders(folder);
      found.addFiles(file("f" + file, chunk(OBJECT, file)).setParent(7));
      found.addFiles(file("_SUCCESS", Manifest.newBuilder()).setParent(7));
    }

    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long start = threads.getCurrentThreadCpuTime();
    salvage(salvage);

    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - start))
        .isLessThan(Duration.ofSeconds(30));
    assertThat(catalogue.names.get("/recovered/in").children()).hasSize(100_001);
  }

  @Test
  void emptyFilesGoWithTheirOwnCommitWhereverTheyAre() throws Exception {
    name("/out/_NOTE", chunk(OBJECT, 0).setKey(ByteString.copyFromUtf8("another")));
    name("/out/_SUCCESS", Manifest.newBuilder());
    name("/out/none/yet", Manifest.newBuilder());
    name("/out/part-0", chunk(OBJECT + 1, 0));

    assertThat(tags())
        .map(tag -> tag.getFilesList().stream().map(TaggedFile::getName).sorted().toList())
        .containsExactlyInAnyOrder(List.of("_NOTE"), List.of("_SUCCESS", "part-0", "yet"));
  }

  @Test
  void aRingGainsATagIfItsOthersCannotHoldAllItsEmptyFiles() throws Exception {
    name("/in/full", chunk(OBJECT, 0));
    IntStream.range(0, TagRings.MOST_EMPTY_FILES)
        .forEach(file -> name("/in/" + file, Manifest.newBuilder()));
    assertThat(tags().getFirst().getNext()).isEqualTo(OBJECT);

    name("/in/one more", Manifest.newBuilder());

    List<Tag> ring = tags();
    assertThat(ring).map(Tag::getNext).containsExactly(ring.getLast().getObjectless(), OBJECT);
    assertThat(ring).flatMap(Tag::getFilesList).hasSize(TagRings.MOST_EMPTY_FILES + 2);
  }

  @Test
  void foldersKeepTheirIdsThroughAMoveAndASnapshot() throws Exception {
    name("/a/b/file", chunk(OBJECT, 0));
    List<Long> ids = tags().getFirst().getFoldersList().stream().map(TaggedFolder::getId).toList();
    var move = Move.newBuilder().setFrom("/a").setTo("/c");

    catalogue.apply(StoreRecord.newBuilder().setMove(move).build(), ADMIN, 5);

    assertThat(tags(Catalogue.restore(catalogue.snapshot())).getFirst().getFoldersList())
        .map(TaggedFolder::getId)
        .isEqualTo(ids);
  }

  @Test
  void aMillionLeasesOfALostHistoryAreAllNoted() {
    IntStream.range(5_000_000, 6_000_000).forEach(catalogue.leases::foreign);

    assertThat(catalogue.leases.isUndecided(ObjectIds.first(5_999_999))).isTrue();
  }

  /** A gap in such a put holds back fewer files. */
  @Test
  void onlyAnEarlierReleasesFileIsUnnumbered() throws Exception {
    name("/file", chunk(OBJECT, 0));
    assertThat(tags().getFirst().getFiles(0).getUnnumbered()).isTrue();

    catalogue.names.get("/file").preparation = 7;

    assertThat(tags().getFirst().getFiles(0).getUnnumbered()).isFalse();
  }

  private Salvage salvage(Salvage.Builder salvage) {
    catalogue.recovered(new Random(1));
    catalogue.apply(StoreRecord.newBuilder().setSalvage(salvage).build(), ADMIN, 1);
    return salvage.build();
  }

  private List<Tag> tags() throws InvalidProtocolBufferException {
    return tags(catalogue);
  }

  private static List<Tag> tags(Catalogue catalogue) throws InvalidProtocolBufferException {
    List<TagWalk.Made> made = new ArrayList<>();
    TagWalk.ofAll(catalogue).step(Integer.MAX_VALUE, made::add);
    List<Tag> tags = new ArrayList<>();
    for (TagWalk.Made each : made) {
      tags.add(Tag.parseFrom(each.tag()));
    }
    return tags;
  }

  private void name(String path, Manifest.Builder manifest) {
    catalogue.names.attach(path, Inode.file("ann", 0, manifest.build()), "ann", false);
  }

  private static TaggedFile.Builder file(String name, Manifest.Builder manifest) {
    return TaggedFile.newBuilder().setName(name).setOwner("ann").setManifest(manifest);
  }

  private static Manifest.Builder chunk(long object, int bodyStart) {
    var manifest = Manifest.newBuilder().setSize(1);
    manifest
        .addChunksBuilder()
        .setLength(1)
        .setBodyStart(bodyStart)
        .getObjectBuilder()
        .setId(object);
    return manifest;
  }
}

package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Naming;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TimePassed;
import org.junit.jupiter.api.Test;

class NamespaceTest {
  private static final Identity ANN = FakeOffice.ANN;
  private static final Identity BOB = new Identity(Identity.Role.USER, "bob");
  private static final Identity ADMIN = new Identity(Identity.Role.ADMIN, "it");

  private final Catalogue catalogue = new Catalogue();

  @Test
  void aFolderIsListedMovedAndReadInNameOrder() {
    put(ANN, "in/2026/", "b", "a/z", "a.csv", "_SUCCESS", ".git/config");
    move(ANN, "/in//2026", "/old/claims");
    assertThat(list("/old/claims", false))
        .containsExactly(
            "/old/claims/.git",
            "/old/claims/_SUCCESS",
            "/old/claims/a",
            "/old/claims/a.csv",
            "/old/claims/b");
    FileList files =
        catalogue
            .selection(FakeOffice.ANN)
            .input(List.of("/old/claims/b", "old", "/old/claims/_SUCCESS"))
            .files();
    assertThat(IntStream.range(0, files.count()).mapToObj(files::path))
        .containsExactly(
            "/old/claims/_SUCCESS", "/old/claims/a.csv", "/old/claims/a/z", "/old/claims/b");
    assertThat(
            Reads.open(
                    OpenFiles.newBuilder().setPath("/in").build(), catalogue.names, FakeOffice.ANN)
                .next()
                .getOpened()
                .getEmptyFoldersList())
        .containsExactly("/in");
  }

  @Test
  void badNamesAreRefusedWithTheRule() {
    put(ANN, "/file", "");
    put(ANN, "/deep", "a/".repeat(60) + "z");
    refused("aren't names", () -> begin(ANN, "/a/../b"));
    refused("control character", () -> begin(ANN, "/a\nb"));
    refused("255 bytes", () -> begin(ANN, "é".repeat(128)));
    refused("4096 bytes", () -> begin(ANN, ("x".repeat(200) + "/").repeat(21)));
    refused("64 names deep", () -> move(ANN, "/deep", "/1/2/3/4/5"));
    refused("/file is a file", () -> begin(ANN, "/file/a/b"));
    refused("/ exists already", () -> begin(ANN, ""));
    refused("kept for job code", () -> move(ANN, "/file", "/.code/ann/x"));
    refused("into itself", () -> move(ANN, "/deep", "/deep/b"));
    refused("/file exists already", () -> move(ANN, "/deep", "/file"));
    refused("top of the store", () -> remove(ADMIN, "/"));
    refused(
        "use -r",
        () -> apply(ANN, StoreRecord.newBuilder().setRemove(Remove.newBuilder().setPath("/deep"))));
    assertThatThrownBy(() -> put(ANN, "/new", "a", "a/b")).hasMessageContaining("/new/a/b clashes");
  }

  /** A folder that is open to all, as release 0.1.0 made them. */
  private void share(String path) {
    catalogue.names.attach(path, Inode.folder(Inode.SHARED, 0), Inode.SHARED, false);
  }

  @Test
  void onlyAnAdminChangesAnothersFiles() {
    share("/shared");
    put(ANN, "/shared/ann", "a");
    put(BOB, "/shared/bob", "b");
    refused("/shared/ann belongs to ann", () -> remove(BOB, "/shared"));
    refused("belongs to ann", () -> move(BOB, "/shared/ann/a", "/mine"));
    refused("belongs to ann", () -> begin(BOB, "/shared/ann/more/rows"));
    refused("belongs to ann", () -> FakeOffice.reserve(catalogue, "/shared/ann", BOB, true));
    remove(ADMIN, "/shared/ann");
    refused("nothing of yours", () -> restore(BOB, "/shared/ann"));
    apply(BOB, StoreRecord.newBuilder().setEmptyTrash(EmptyTrash.getDefaultInstance()));
    restore(ANN, "/shared/ann");
    assertThat(list("/shared", false)).containsExactly("/shared/ann", "/shared/bob");
  }

  @Test
  void aReservationBlocksItsNameAndThoseAboveAndBelow() {
    share("/out");
    put(ANN, "/file", "");
    assertThat(FakeOffice.reserve(catalogue, "out/risk/", ANN, false)).isEqualTo("/out/risk");
    FakeOffice.reserve(catalogue, "/new-2", ANN, false);
    FakeOffice.reserve(catalogue, "/new/risk", ANN, false);
    refused("reserved", () -> begin(ANN, "/out/risk"));
    refused("reserved", () -> begin(ANN, "/out/risk/part"));
    refused("reserved", () -> move(ANN, "/file", "/new"));
    refused("reserved", () -> FakeOffice.reserve(catalogue, "/out/risk", BOB, true));
    put(BOB, "/out/other", "");
    catalogue.unreserve("/out/risk");
    put(BOB, "/out/risk", "");
    assertThat(list("/out", false)).hasSize(2);
  }

  @Test
  void replacedOutputsGoToTheTrashWhichKeepsTheLatest() {
    for (int night = 0; night < 5; night++) {
      var file = NamedFile.newBuilder().setPath("night-" + night).build();
      catalogue.publish(
          FakeOffice.reserve(catalogue, "/out", ANN, true),
          "ann",
          List.of(file),
          Preparation.getDefaultInstance());
    }
    refused("exists already", () -> FakeOffice.reserve(catalogue, "/out", ANN, false));
    assertThat(list("/", true)).hasSize(Trash.REPLACED_VERSIONS);
    move(ANN, "/out", "/last");
    restore(ANN, "/out");
    assertThat(list("/out", false)).containsExactly("/out/night-3");
  }

  /** The lost history may have restored any of it. */
  @Test
  void whatARecoveryFindsInTheTrashStaysUntilUnnamedObjectsAreDiscarded() {
    put(ANN, "/restored", "a");
    remove(ANN, "/restored");
    Runnable night =
        () ->
            catalogue.publish(
                FakeOffice.reserve(catalogue, "/out", ANN, true),
                "ann",
                List.of(),
                Preparation.getDefaultInstance());
    night.run();
    night.run();
    var days =
        StoreRecord.newBuilder()
            .setTimePassed(TimePassed.newBuilder().setMillis(Trash.KEPT_MILLIS));

    catalogue.recovered(new Random(1));
    IntStream.range(0, 5).forEach(_ -> night.run());
    apply(ADMIN, days);
    assertThat(list("/", true)).containsExactly("/out", "/restored");

    apply(ADMIN, StoreRecord.newBuilder().setDiscardUnnamed(true));
    apply(ADMIN, StoreRecord.newBuilder().setTimePassed(TimePassed.newBuilder().setMillis(1)));
    assertThat(list("/", true)).hasSize(2);
    apply(ADMIN, days);
    assertThat(list("/", true)).isEmpty();
  }

  @Test
  void aCatalogueFromBeforeAnUpgradeHoldsItsTrashOnceItHasRisen() {
    put(ANN, "/restored", "a");
    remove(ANN, "/restored");
    // As a recovery did before 0.3.0.
    catalogue.leases.recovered(new Random(1));

    apply(ADMIN, StoreRecord.newBuilder().setEra(7));
    var days = TimePassed.newBuilder().setMillis(Trash.KEPT_MILLIS);
    apply(ADMIN, StoreRecord.newBuilder().setTimePassed(days));

    assertThat(list("/", true)).containsExactly("/restored");
  }

  @Test
  void anothersReplacedOutputsPushNoneOfYoursOutOfTheTrash() {
    for (Identity user : List.of(ANN, BOB)) {
      for (int night = 0; night < 4; night++) {
        var file = NamedFile.newBuilder().setPath("night-" + night).build();
        catalogue.publish(
            FakeOffice.reserve(catalogue, "/out", user, true),
            user.name(),
            List.of(file),
            Preparation.getDefaultInstance());
      }
      move(user, "/out", "/" + user.name());
    }
    assertThat(list("/", true)).hasSize(2 * Trash.REPLACED_VERSIONS);
    restore(ANN, "/out");
    assertThat(list("/out", false)).containsExactly("/out/night-2");
  }

  @Test
  void theTrashKeepsThingsForItsStatedTime() {
    put(ANN, "/a", "");
    remove(ANN, "/a");
    apply(
        ANN,
        StoreRecord.newBuilder()
            .setTimePassed(TimePassed.newBuilder().setMillis(Trash.KEPT_MILLIS - 1)));
    assertThat(list("/", true)).containsExactly("/a");
    apply(ANN, StoreRecord.newBuilder().setTimePassed(TimePassed.newBuilder().setMillis(1)));
    refused("nothing of yours", () -> restore(ANN, "/a"));
  }

  /** The gateway would otherwise mix their files under that name. */
  @Test
  void foldersOfOnePutThatTakeOneNameInTurnDifferInDate() {
    put(ANN, "/all", "a/f", "b/f", "c/f");
    remove(ANN, "/all/c");
    long time = 1;
    for (StoreRecord.Builder change :
        List.of(
            StoreRecord.newBuilder().setMove(Move.newBuilder().setFrom("/all/a").setTo("/now")),
            StoreRecord.newBuilder().setMove(Move.newBuilder().setFrom("/all/b").setTo("/now")),
            StoreRecord.newBuilder()
                .setRestore(Restore.newBuilder().setPath("/all/c").setTo("/now")))) {
      catalogue.apply(change.build(), ANN, ++time);

      assertThat(catalogue.names.get("/now").createdMillis).isEqualTo(time);
      assertThat(catalogue.names.get("/now/f").createdMillis).isEqualTo(1);
      remove(ANN, "/now");
    }
  }

  private void refused(String reason, ThrowingCallable action) {
    List<ByteString> before = catalogue.snapshot();
    assertThatThrownBy(action).isInstanceOf(Refused.class).hasMessageContaining(reason);
    assertThat(catalogue.snapshot()).isEqualTo(before);
  }

  @Test
  void whateverTakesANameIsMarkedApartThoughTheClockStandsStill() {
    List<Naming> namings = new ArrayList<>();
    Runnable look = () -> namings.add(catalogue.names.get("/out").toEntry("/out").getNaming());
    put(ANN, "/out", "a");
    put(ANN, "/next", "a");
    look.run();
    move(ANN, "/out", "/old");
    move(ANN, "/next", "/out");
    look.run();
    remove(ANN, "/out");
    put(ANN, "/out/below", "a");
    look.run();
    remove(ANN, "/out");
    restore(ANN, "/out");
    look.run();
    assertThat(namings).extracting(Naming::getSerial).doesNotHaveDuplicates().isSorted();
    assertThat(namings).extracting(Naming::getPredecessorMillis).containsExactly(0L, 1L, 1L, 1L);

    Catalogue restored = Catalogue.restore(catalogue.snapshot());
    var move = StoreRecord.newBuilder().setMove(Move.newBuilder().setFrom("/old").setTo("/older"));
    restored.apply(move.build(), ANN, 1);
    apply(ANN, move);
    assertThat(restored.snapshot()).isEqualTo(catalogue.snapshot());
    assertThat(restored.names.footprint()).isEqualTo(catalogue.names.footprint());
  }

  private int begin(Identity user, String path) {
    var begin = BeginPut.newBuilder().setPath(path).setKey(ByteString.copyFrom(new byte[32]));
    return apply(user, StoreRecord.newBuilder().setBeginPut(begin))
        .getStore()
        .getPutBegun()
        .getLease();
  }

  private void put(Identity user, String path, String... emptyFiles) {
    var commit = CommitPut.newBuilder().setLease(begin(user, path));
    Arrays.stream(emptyFiles).forEach(name -> commit.addFilesBuilder().setName(name));
    apply(user, StoreRecord.newBuilder().setCommitPut(commit));
  }

  private void move(Identity user, String from, String to) {
    apply(user, StoreRecord.newBuilder().setMove(Move.newBuilder().setFrom(from).setTo(to)));
  }

  private void remove(Identity user, String path) {
    apply(
        user,
        StoreRecord.newBuilder().setRemove(Remove.newBuilder().setPath(path).setRecursive(true)));
  }

  private void restore(Identity user, String path) {
    apply(user, StoreRecord.newBuilder().setRestore(Restore.newBuilder().setPath(path)));
  }

  private List<String> list(String path, boolean trash) {
    return Reads.list(
            ListFiles.newBuilder().setPath(path).setTrash(trash).build(), catalogue.names, ADMIN)
        .next()
        .getListing()
        .getEntriesList()
        .stream()
        .map(Entry::getPath)
        .toList();
  }

  private Reply.Builder apply(Identity user, StoreRecord.Builder record) {
    return catalogue.apply(record.build(), user, 1);
  }
}

package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AbortPut;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.JavaProgram;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.PutBegun;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PutTest {
  private final FakeOffice office = new FakeOffice(3, 1);

  private static BeginPut.Builder to(String path) {
    return BeginPut.newBuilder().setPath(path).setFingerprint(ByteString.copyFromUtf8("monday"));
  }

  @Test
  void aPutAppearsWholeOrNotAtAll() {
    int lease = office.begin(to("/a")).getLease();
    office.send(lease, 1, 2);
    assertThatThrownBy(() -> office.commit(lease, 3))
        .hasMessage("the chunks of /a don't fit it at byte 0");
    assertThatThrownBy(() -> office.catalogue.selection(FakeOffice.ANN).input(List.of("/a")))
        .hasMessage("/a does not exist");
    office.ask(StoreRequest.newBuilder().setAbortPut(AbortPut.newBuilder().setLease(lease)));
    office.run(200);
    assertThat(office.copiesOnDisks()).isZero();
  }

  @Test
  void ofTwoPutsToOneNameTheFirstToCommitWins() {
    int slow = office.begin(to("/a")).getLease();
    office.send(slow, 0, 2);
    office.put("/a", 1);
    assertThatThrownBy(() -> office.commit(slow, 2))
        .isInstanceOfSatisfying(
            Refused.class, refused -> assertThat(refused.reason()).isEqualTo(EXISTS));
    office.run(200);
    assertThat(office.copiesOnDisks()).isEqualTo(3);
  }

  @Test
  void resumingKeepsWhatArrivedAndFencesTheFirstClient() {
    int first = office.begin(to("/a")).getLease();
    List<Long> sent = office.send(first, 0, 2);
    assertThat(office.begin(to("/a").setResume(true).clearFingerprint()).getArrivedList())
        .isEmpty();
    PutBegun resumed = office.begin(to("a/").setResume(true));
    assertThat(resumed.getArrivedList()).extracting(Put::id).isEqualTo(sent);
    assertThatThrownBy(() -> office.commit(first, 2)).hasMessageContaining("resumed elsewhere");
    office.send(resumed.getLease(), 2, 1);
    office.commit(resumed.getLease(), 3);
    office.run(5_000);
    assertThat(office.copiesOnDisks()).isEqualTo(9);
  }

  @Test
  void aCommitNeedsThreeCopiesThatAreNotLost() {
    int lease = office.begin(to("/a")).getLease();
    office.send(lease, 0, 1);
    office.peer("0").wipe();
    office.peer("0").join();
    office.run(10);
    assertThatThrownBy(() -> office.commit(lease, 1))
        .hasMessageContaining("fewer than three copies");
    office.run(3_000);
    office.commit(lease, 1);
    assertThat(office.fsck().getUnderReplicated()).isZero();
  }

  @Test
  void anAbandonedPutExpires() {
    int lease = office.begin(to("/a")).getLease();
    office.send(lease, 0, 2);
    office.skip(Puts.KEPT_MILLIS - 60_000);
    office.run(1_000);
    assertThat(office.copiesOnDisks()).isEqualTo(6);
    office.run(70_000);
    assertThat(office.copiesOnDisks()).isZero();
    assertThatThrownBy(() -> office.commit(lease, 2)).hasMessageContaining("expired");
  }

  @Test
  void aPutCannotClaimAnotherFilesObjects() {
    long theirs = office.put("/a", 1).getFirst();
    var add = AddChunks.newBuilder().setLease(office.begin(to("/b")).getLease());
    add.addChunksBuilder().getChunkBuilder().getObjectBuilder().setId(theirs);
    assertThatThrownBy(() -> office.ask(StoreRequest.newBuilder().setAddChunks(add)))
        .hasMessageContaining("isn't a new one of this put");
  }

  @Test
  void anUnpackedCopyIsHeldWithItsFileAndOneThatWasGivenUpIsDropped() {
    int lease = office.begin(to("/gz")).getLease();
    var add = AddChunks.newBuilder().setLease(lease);
    for (int i = 0; i < 4; i++) {
      StoredObject stored =
          office.write(
              ObjectIds.first(lease) + i,
              List.of(office.peer("0"), office.peer("1"), office.peer("2")));
      PutChunk.Builder chunk = add.addChunksBuilder().setFile(i / 2).setUnpacked(i % 2 == 1);
      chunk.addAllCopies(stored.getCopiesList());
      chunk.getChunkBuilder().setObject(stored.getObject()).setLength(i % 2 == 1 ? 9 : 1);
    }
    var commit = CommitPut.newBuilder().setLease(lease);
    commit.addFilesBuilder().setName("a").setSize(1).setUnpackedSize(9);
    commit.addFilesBuilder().setName("b").setSize(1);
    office.ask(StoreRequest.newBuilder().setAddChunks(add));
    office.ask(StoreRequest.newBuilder().setCommitPut(commit));
    office.run(5_000);

    assertThat(office.copiesOnDisks()).isEqualTo(9);
    assertThat(office.fsck().getObjects()).isEqualTo(3);
    FileList files = office.catalogue.selection(FakeOffice.ANN).input(List.of("/gz")).files();
    Program java = Program.newBuilder().setJava(JavaProgram.getDefaultInstance()).build();
    assertThat(files.asReadBy(java).bytes()).isEqualTo(9 + 1);
    assertThat(files.asReadBy(Program.getDefaultInstance()).bytes()).isEqualTo(1 + 1);
    var objects = new LongArrayList();
    PackedManifest.parse(files.manifest(0).serialised(), ByteString.EMPTY)
        .forEachObject(objects::add);
    assertThat(objects.toLongArray())
        .containsExactly(ObjectIds.first(lease), ObjectIds.first(lease) + 1);
  }

  @Test
  void anObjectThatFilesShareGoesWithTheLastOfThem() {
    int lease = office.begin(to("/small")).getLease();
    StoredObject shared =
        office.write(
            ObjectIds.first(lease), List.of(office.peer("0"), office.peer("1"), office.peer("2")));
    var add = AddChunks.newBuilder().setLease(lease);
    var commit = CommitPut.newBuilder().setLease(lease);
    for (int file = 0; file < 2; file++) {
      PutChunk.Builder chunk =
          add.addChunksBuilder().setFile(file).addAllCopies(shared.getCopiesList());
      chunk.getChunkBuilder().setObject(shared.getObject()).setLength(1).setBodyStart(file);
      commit.addFilesBuilder().setName("f" + file).setSize(1);
    }
    office.ask(StoreRequest.newBuilder().setAddChunks(add));
    office.ask(StoreRequest.newBuilder().setAddChunks(add));
    office.ask(StoreRequest.newBuilder().setCommitPut(commit));

    for (String file : List.of("/small/f0", "/small/f1")) {
      office.run(5_000);
      assertThat(office.copiesOnDisks()).isEqualTo(3);
      office.ask(
          StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath(file).setPurge(true)));
    }
    office.run(5_000);
    assertThat(office.copiesOnDisks()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void aSmallOutputBesideLargerCodeIsFullyProtected(int chunks) {
    var large = new FakeOffice(10, 1);
    int lease = large.begin(to("/.code/ann/beef").setCode(true)).getLease();
    large.send(lease, 0, 100);
    large.commit(lease, 100);
    large.run(60_000);

    large.publish("/out", chunks);
    large.run(60_000);

    assertThat(large.fsck().getUnprotected()).isZero();
    assertThat(large.copiesOnDisks())
        .isLessThanOrEqualTo(RedundancyPolicy.DISK_LIMIT * (100 + chunks));
  }

  @Test
  void jobCodeIsHiddenHasExtraCopiesAndGoesWhenUnused() {
    var large = new FakeOffice(12, 2);
    String path = "/.code/ann/beef";
    int lease = large.begin(to(path).setCode(true)).getLease();
    large.send(lease, 0, 1);
    large.commit(lease, 1);
    large.skip(CodeShelf.KEPT_MILLIS - 60_000);
    assertThat(large.copiesOnDisks()).isEqualTo(6);
    assertThat(
            Reads.list(ListFiles.getDefaultInstance(), large.catalogue.names, FakeOffice.ANN)
                .next()
                .getListing()
                .getEntriesList())
        .isEmpty();
    assertThatThrownBy(() -> large.begin(to(path).setCode(true))).hasMessageContaining("exists");
    assertThatThrownBy(() -> large.begin(to("/.code/bob/beef").setCode(true)))
        .hasMessageContaining("belongs under");

    large.skip(CodeShelf.KEPT_MILLIS - 60_000);
    assertThat(large.catalogue.code(path).getChunksCount()).isEqualTo(1);
    large.skip(CodeShelf.KEPT_MILLIS);
    large.run(200);
    assertThat(large.copiesOnDisks()).isZero();
  }

  @Test
  void codeThatWasCopiedFromAFileGoesWithItEvenIfItIsStillArriving() {
    var large = new FakeOffice(12, 2);
    large.put("/table", 1);
    OpenedFiles table =
        Reads.open(
                OpenFiles.newBuilder().setPath("/table").build(),
                large.catalogue.names,
                FakeOffice.ANN)
            .next()
            .getOpened();
    BeginPut.Builder copy =
        to("/.code/ann/beef")
            .setCode(true)
            .putRead("/table", OpenedVersion.of(table))
            .addCopiedFrom(PackedManifest.startOf(table.getFiles(0).getManifest()));
    int lease = large.begin(copy).getLease();
    large.send(lease, 0, 1);
    large.commit(lease, 1);
    large.send(large.begin(copy.setPath("/.code/ann/cafe")).getLease(), 0, 1);

    large.ask(
        StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath("/table").setPurge(true)));
    large.run(60_000);

    assertThat(large.copiesOnDisks()).isZero();
    assertThatThrownBy(() -> large.begin(copy))
        .hasMessageContaining("changed since it was fetched");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPurgeDropsOtherCodeOnlyIfAnEarlierReleaseShippedIt(boolean earlier) {
    var large = new FakeOffice(12, 2);
    large.put("/table", 1);
    int lease = large.begin(to("/.code/ann/beef").setCode(true)).getLease();
    large.send(lease, 0, 1);
    large.commit(lease, 1);
    var in = new Snapshot.Reader(large.catalogue.snapshot());
    var out = new Snapshot.Writer();
    while (!in.at(StoreFact.KindCase.CODE)) {
      out.add(in.next().toBuilder());
    }
    StoreFact.Builder code = in.next().toBuilder();
    if (earlier) {
      code.getCodeBuilder().clearSourcesKnown();
    }
    out.add(code);
    Catalogue restored = Catalogue.restore(out.finish());

    restored.names.purge("/table");

    assertThat(catchThrowable(() -> restored.code("/.code/ann/beef")) instanceof Refused)
        .isEqualTo(earlier);
  }
}

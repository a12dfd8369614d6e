package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.Asks.begin;
import static org.deskfarm.core.coordinator.Asks.begun;
import static org.deskfarm.core.coordinator.Asks.commit;
import static org.deskfarm.core.coordinator.Asks.list;
import static org.deskfarm.core.coordinator.Asks.store;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.ListArrived;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.PutBegun;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RestoreBegin;
import org.deskfarm.format.wire.RestoreStep;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A put may cost the seats only what was weighed. These seats have 20 MB to spare. */
class LargePutsTest {
  private final LoneSeat seat = new LoneSeat(170_000_000);

  @Test
  void theFoldersOnTheWayAreWeighed() {
    assertThat(refusal(files("/deep", 10_000, "%d/" + "d/".repeat(15) + "note")))
        .contains("this put would need");
    assertThat(refusal(files("/shared", 10_000, "d/".repeat(16) + "%d"))).isEmpty();
  }

  @Test
  void aSyncIntoAStoredFolderCostsLittleMoreThanIntoANewOne() {
    long intoNew = bytesMadeBySync("old");

    assertThat(bytesMadeBySync("new")).as("the work for a stored folder").isLessThan(4 * intoNew);
  }

  /** Unlike time, this doesn't depend on the machine's load. */
  private long bytesMadeBySync(String prefix) {
    var sync = BeginPut.newBuilder().setPath("/claims").setMerge(true);
    int lease = seat.have(ANN, begin(sync)).getStore().getPutBegun().getLease();
    var files = CommitPut.newBuilder().setLease(lease);
    IntStream.range(0, 2_000)
        .forEach(file -> files.addFilesBuilder().setName("folder/".repeat(7) + prefix + file));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    seat.have(ANN, commit(files));
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  @Test
  void howEachFileIsToBeReadIsWeighed() {
    var columns = TextOptions.newBuilder().addColumns("c".repeat(2_000));
    assertThat(refusal(files("/wide", 10_000, "%d").setReading(columns)))
        .contains("this put would need");
  }

  @Test
  void equalColumnsAreWeighedAndSavedOnce() {
    var columns = ByteString.copyFromUtf8("é".repeat(1_000));
    CommitPut.Builder apart = files("/apart", 10_000, "%d");
    apart
        .getFilesBuilderList()
        .forEach(file -> file.setColumns(columns.concat(file.getNameBytes())));
    assertThat(refusal(apart)).contains("this put would need");

    CommitPut.Builder alike = files("/alike", 10_000, "%d");
    alike.getFilesBuilderList().forEach(file -> file.setColumnsOf(0));
    alike.getFilesBuilder(0).setColumns(columns);
    assertThat(refusal(alike)).isEmpty();
    assertThat(snapshotBytes()).isLessThan(1_000_000);

    var restored = new Coordinator(seat.loop);
    restored.restore(seat.coordinator.snapshot());
    assertThat(restored.snapshot()).isEqualTo(seat.coordinator.snapshot());
    assertThat(columnsOf("/alike/9999")).isEqualTo(columns);
  }

  @Test
  void aSchemaIsKeptOnceAndOnlyForItsOwnersUnchangedFile() {
    seat.have(ANN, commit(files("/old", 1, "%d")));
    long start = PackedManifest.startOf(Manifest.getDefaultInstance());
    keep(LoneSeat.BOB, start, "another user's");
    keep(ANN, start + 1, "another file's");
    keep(ANN, start, "right");
    keep(ANN, start, "a second");
    assertThat(columnsOf("/old/0").toStringUtf8()).isEqualTo("right");
  }

  @Test
  void putsThatCommitAtOnceAreWeighedTogether() {
    List<CommitPut.Builder> puts = List.of(files("/a", 40_000, "%d"), files("/b", 40_000, "%d"));
    List<LoneSeat.Line> sent = puts.stream().map(put -> seat.send(ANN, commit(put))).toList();
    assertThat(sent.stream().map(line -> seat.await(line).hasRefusal()))
        .containsExactly(false, true);
  }

  @Test
  void aCommitInPartsShowsNothingUntilItsLastAndSurvivesASnapshot() {
    CommitPut.Builder first = files("/in", 2, "a%d").setPart(true);
    first.getReadingBuilder().addColumns("paid");
    CommitPut.Builder last = first.clone().clearFiles().clearPart();
    last.addFilesBuilder().setName("b");
    seat.have(ANN, commit(first));
    assertThat(list(seat, "/")).isEmpty();
    assertThat(refusal(last)).contains("out of turn");

    var restored = new Coordinator(seat.loop);
    restored.restore(seat.coordinator.snapshot());
    int logged = seat.records.size();
    seat.have(ANN, commit(last.setEarlierParts(1)));
    seat.records.stream().skip(logged).forEach(restored::apply);

    assertThat(restored.snapshot()).isEqualTo(seat.coordinator.snapshot());
    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath("/in"));
    assertThat(seat.have(ANN, store(open)).getStore().getOpened().getFilesList())
        .hasSize(3)
        .allMatch(file -> file.getManifest().getReading().equals(first.getReading()));
  }

  @Test
  void resumingLeavesNoListOfChunksInTheSeats() {
    var put = BeginPut.newBuilder().setPath("/history").setResume(true);
    int lease = seat.have(ANN, begin(put)).getStore().getPutBegun().getLease();
    var add = AddChunks.newBuilder().setLease(lease);
    for (int file = 0; file < 12_000; file++) {
      PutChunk.Builder chunk = add.addChunksBuilder().setFile(file);
      chunk.getChunkBuilder().setLength(1).getObjectBuilder().setId(ObjectIds.first(lease) + file);
      IntStream.range(0, 3)
          .forEach(pc -> chunk.addCopiesBuilder().setPeer("" + pc).setDisk(pc + 1));
    }
    seat.have(ANN, store(StoreRequest.newBuilder().setAddChunks(add)));
    long before = snapshotBytes();

    PutBegun resumed = seat.have(ANN, begin(put)).getStore().getPutBegun();
    assertThat(snapshotBytes() - before).isLessThan(1_000);
    assertThat(resumed.getArrivedInPages()).isTrue();
    List<PutChunk> arrived = new ArrayList<>();
    var page = ListArrived.newBuilder().setLease(resumed.getLease());
    while (arrived.addAll(
        seat.have(ANN, store(StoreRequest.newBuilder().setArrived(page)))
            .getStore()
            .getArrived()
            .getChunksList())) {
      page.setAfter(arrived.getLast());
    }
    assertThat(arrived.stream().map(PutChunk::getChunk).toList())
        .isEqualTo(add.getChunksList().stream().map(PutChunk::getChunk).toList());
  }

  @Test
  void aLongLogIsWeighedAndThenShortened() {
    seat.tailBytes = 30_000_000;
    var put = BeginPut.newBuilder().setPath("/late");
    Refusal refusal = seat.ask(ANN, begin(put)).getRefusal();
    assertThat(refusal.getMessage()).contains("in a few minutes");
    assertThat(refusal.getReason()).isEqualTo(Refusal.Reason.UNAVAILABLE);
    seat.loop.run(3_000);
    seat.have(ANN, begin(put));
  }

  @Test
  void aRestoreWaitsWhileItsOwnPartsFillTheLog() {
    var begin = RestoreStep.newBuilder().setRun(1).setBegin(RestoreBegin.getDefaultInstance());
    seat.have(LoneSeat.ADMIN, restore(begin));
    seat.tailBytes = 30_000_000;
    var part = RestoreStep.newBuilder().setRun(1).setPart(ByteString.copyFromUtf8("part"));
    assertThat(seat.ask(LoneSeat.ADMIN, restore(part)).getRefusal().getMessage())
        .contains("in a few minutes");
    seat.loop.run(3_000);
    seat.have(LoneSeat.ADMIN, restore(part));
  }

  private static Request.Builder restore(RestoreStep.Builder step) {
    return Request.newBuilder().setStore(StoreRequest.newBuilder().setRestoreStep(step));
  }

  /** Pages were cut by their number of files alone, and the first had every empty folder. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noPageOfAnOpeningGrowsWithTheLengthOfNames(boolean folders) {
    String deep = ("/" + "d".repeat(250)).repeat(15);
    List<String> names = IntStream.range(0, 9_000).mapToObj(Integer::toString).toList();
    CommitPut.Builder put = begun(seat, ANN, deep, folders ? List.of() : names);
    seat.have(ANN, commit(put.addAllEmptyFolders(folders ? names : List.of())));

    var request = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(deep));
    int listed = 0;
    for (boolean more = true; more; ) {
      StoreReply page = seat.have(ANN, store(request)).getStore();
      assertThat(page.getSerializedSize()).isLessThan(20_000_000);
      listed += page.getOpened().getFilesCount() + page.getOpened().getEmptyFoldersCount();
      more = page.hasMore();
      request.setNextPage(page.getMore());
    }
    assertThat(listed).isEqualTo(names.size());
  }

  private CommitPut.Builder files(String path, int count, String name) {
    return begun(seat, ANN, path, IntStream.range(0, count).mapToObj(name::formatted).toList());
  }

  private String refusal(CommitPut.Builder put) {
    return seat.ask(ANN, commit(put)).getRefusal().getMessage();
  }

  private void keep(Identity user, long start, String columns) {
    var request = StoreRequest.newBuilder();
    request
        .getKeepSchemasBuilder()
        .addFilesBuilder()
        .setPath("/old/0")
        .setStart(start)
        .setColumns(ByteString.copyFromUtf8(columns));
    seat.have(user, store(request));
  }

  private ByteString columnsOf(String path) {
    var open =
        StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(path).setColumns(true));
    return seat.have(ANN, store(open))
        .getStore()
        .getOpened()
        .getFiles(0)
        .getManifest()
        .getColumns();
  }

  private long snapshotBytes() {
    return seat.coordinator.snapshot().stream().mapToLong(ByteString::size).sum();
  }
}

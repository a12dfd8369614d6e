package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.Asks.begin;
import static org.deskfarm.core.coordinator.Asks.commit;
import static org.deskfarm.core.coordinator.Asks.store;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.BiConsumer;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.state.Principals;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that spends seconds on one record is replaced, and its successor gets the same one. */
class ManyNamesTest {
  private static final int FILES = 10_000;
  private static final String FOLDER = "/claims" + "/folder".repeat(7);
  private static final long EMPTY = PackedManifest.startOf(Manifest.getDefaultInstance());
  private final LoneSeat seat = new LoneSeat(0);

  /** Unlike time, the bytes that it allocates don't depend on the machine's load. */
  @ParameterizedTest
  @ValueSource(strings = {"add", "replace", "keep", "delete", "rm", "purge", "mv"})
  void noNameOfALargeChangeHasItsPathTakenApart(String change) {
    seat.have(ANN, sync((part, name) -> part.addFilesBuilder().setName(name)));
    for (int night = 0; night < 7; night++) {
      var snapshot = SnapshotChange.newBuilder().setPath("/claims").setName("n" + night);
      seat.have(ANN, store(StoreRequest.newBuilder().setChangeSnapshot(snapshot)));
    }
    Request.Builder request = request(change);

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    seat.have(ANN, request);

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / FILES)
        .isLessThan(change.equals("rm") || change.equals("purge") ? 4_000 : 1_800);
  }

  @Test
  void aDraftThatWasOvertakenLeavesNoTraceInTheLeader() {
    seat.have(ANN, sync((part, name) -> part.addFilesBuilder().setName(name)));
    var share = StoreRequest.newBuilder();
    share
        .getChangeRightsBuilder()
        .setKind(RightsChange.Kind.SHARE)
        .setName(Principals.EVERYONE_TYPED)
        .setPath(FOLDER + "/region0/claim-0");
    seat.have(ANN, store(share));
    seat.have(ANN, Asks.remove(FOLDER + "/region1"));
    Request.Builder last = sync((part, name) -> part.addFilesBuilder().setName(name));
    Catalogue leader = seat.coordinator.catalogue();
    var _ =
        leader.puts.draft(
            last.getStore().getCommitPut(), ANN, Preparation.newBuilder().setNumber(9).build());

    seat.have(ANN, Asks.remove(FOLDER));
    seat.have(ANN, last);

    var follower = new Coordinator(seat.loop);
    seat.records.forEach(follower::apply);
    seat.loop.run(10);
    assertThat(follower.catalogue().snapshot()).isEqualTo(leader.snapshot());
    assertThat(follower.catalogue().names.footprint()).isEqualTo(leader.names.footprint());
  }

  private Request.Builder request(String change) {
    return switch (change) {
      case "add" -> sync((part, name) -> part.addFilesBuilder().setName(name + ".new"));
      case "replace" -> sync((part, name) -> part.addFilesBuilder().setName(name));
      case "keep" -> sync((part, name) -> part.addKeptBuilder().setName(name).setStart(EMPTY));
      case "delete" -> sync((part, name) -> part.addRemovedBuilder().setName(name).setStart(EMPTY));
      case "mv" -> Asks.move("/claims", "/settled");
      default -> {
        var remove = Remove.newBuilder().setPath(FOLDER + "/*/*").setPurge(change.equals("purge"));
        yield store(StoreRequest.newBuilder().setRemove(remove));
      }
    };
  }

  /** Sends every name, and returns the last part of the commit. */
  private Request.Builder sync(BiConsumer<CommitPut.Builder, String> file) {
    var sync = BeginPut.newBuilder().setPath(FOLDER).setMerge(true);
    int lease = seat.have(ANN, begin(sync)).getStore().getPutBegun().getLease();
    var part = CommitPut.newBuilder().setLease(lease).setPart(true);
    for (int number = 0; number < FILES; number++) {
      file.accept(part, "region" + 10L * number / FILES + "/claim-" + number);
    }
    seat.have(ANN, commit(part));
    return commit(CommitPut.newBuilder().setLease(lease).setEarlierParts(1));
  }
}

package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.store.leader.FakeOffice.ANN;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.placement.TrashedData;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeptStatesTest {
  private static final int FILES = 20;

  private final FakeOffice office = new FakeOffice(3, 1);

  /** Each revision is a walk of the whole tree, and a parse and a copy of every state. */
  @ParameterizedTest
  @ValueSource(strings = {"purge", "empty", "expire"})
  void aChangeThatDestroysManyFilesRewritesAStateOnce(String how) {
    for (int file = 0; file < FILES; file++) {
      office.put("/in/old-" + file, 1);
    }
    office.put("/in/recent", 1);
    FileList files = office.catalogue.selection(ANN).input(List.of("/in")).files();
    var state = KeptState.newBuilder();
    for (int file = 0; file < files.count(); file++) {
      state.addFilesBuilder().setContent(files.manifest(file).start()).setSplits(1);
      state.addMapsBuilder().getTaskBuilder().addSplits(file);
    }
    KeptStates states = office.catalogue.states();
    states.reserve("/state", 1, ANN.name());
    states.publish("/state", "ann", state.build());

    var remove = Remove.newBuilder().setPath("/in/old-*").setPurge(how.equals("purge"));
    office.ask(StoreRequest.newBuilder().setRemove(remove));
    if (how.equals("empty")) {
      office.ask(StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.getDefaultInstance()));
    } else if (how.equals("expire")) {
      office.skip(Trash.KEPT_MILLIS);
    }

    KeptState rest = requireNonNull(states.find("/state"));
    assertThat(rest.getMapsList()).containsExactly(state.getMaps(FILES));
    assertThat(rest.getRevision()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"2, /shipped, 0", "2, /other, 1", "1, /other, 0"})
  void aStateLosesAllItsRunsWithAFileThatItsJobMayHaveShipped(
      int version, String purged, int maps) {
    office.put("/shipped", 1);
    office.put("/other", 1);
    var state = KeptState.newBuilder().setVersion(version);
    state.addShipped(
        office.catalogue.selection(ANN).input(List.of("/shipped")).files().manifest(0).start());
    state.addFilesBuilder().setContent(7).setSplits(1);
    state.addMapsBuilder().getTaskBuilder().addSplits(0);
    KeptStates states = office.catalogue.states();
    states.reserve("/state", 1, ANN.name());
    states.publish("/state", "ann", state.build());

    office.purge(purged);

    assertThat(requireNonNull(states.find("/state")).getMapsList()).hasSize(maps);
  }

  @Test
  void aStateMayLoseItsRunsWhileTheLeaderIsReadingItInTheTrash() {
    long first = keepState(TrashedData.CHUNKS_PER_TICK + 10);
    var trashed = new TrashedData(office.catalogue);

    new TreeChanges(office.catalogue.names)
        .remove(Remove.newBuilder().setPath("/state").build(), ANN);
    trashed.tick();
    assertThat(trashed.contains(first)).isTrue();
    new TreeChanges(office.catalogue.names)
        .remove(Remove.newBuilder().setPath("/in").setPurge(true).build(), ANN);
    trashed.tick();
    assertThat(trashed.contains(first)).isFalse();
  }

  @Test
  void orBetweenTwoPagesOfACheck() {
    keepState(FilePages.CHUNKS_PER_PAGE + 10);
    StoreReply first = office.ask(StoreRequest.newBuilder().setFsck(Fsck.getDefaultInstance()));
    assertThat(first.hasMore()).isTrue();

    office.purge("/in");
    StoreReply last = office.ask(StoreRequest.newBuilder().setNextPage(first.getMore()));

    assertThat(last.hasMore()).isFalse();
    assertThat(last.getFsck().getUnreachable()).isZero();
  }

  /** Of the one file {@code /in}. Returns its first run. */
  private long keepState(int runCount) {
    office.put("/in", 1);
    var state = KeptState.newBuilder();
    long content =
        office.catalogue.selection(ANN).input(List.of("/in")).files().manifest(0).start();
    state.addFilesBuilder().setContent(content).setSplits(1);
    Winner.Builder map = state.addMapsBuilder();
    map.getTaskBuilder().addSplits(0);
    List<Long> runs = new ArrayList<>();
    long first = ObjectIds.first(office.catalogue.openLease());
    while (runs.size() < runCount) {
      runs.add(first + runs.size());
      StoredObject run = office.write(runs.getLast(), office.peers);
      office.catalogue.add(run, Purpose.MAP_OUTPUT);
      map.getOutputBuilder().addRunsBuilder().setObject(run.getObject());
    }
    office.catalogue.states().reserve("/state", 1, ANN.name());
    office.catalogue.states().publish("/state", "ann", state.build());
    runs.forEach(office.catalogue::release);
    return first;
  }
}

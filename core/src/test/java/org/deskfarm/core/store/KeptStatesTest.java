package org.deskfarm.core.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.store.FakeOffice.ANN;

import java.util.List;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.params.ParameterizedTest;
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
    FileList files = office.catalogue.select(List.of("/in")).files();
    var state = KeptState.newBuilder();
    for (int file = 0; file < files.count(); file++) {
      state.addFilesBuilder().setContent(files.manifest(file).start()).setSplits(1);
      state.addMapsBuilder().getTaskBuilder().addSplits(file);
    }
    KeptStates states = office.catalogue.states();
    states.reserve("/state", 1, ANN.name());
    states.publish("/state", state.build());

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
}

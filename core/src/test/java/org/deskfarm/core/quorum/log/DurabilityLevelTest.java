package org.deskfarm.core.quorum.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;

class DurabilityLevelTest {
  @Test
  void onlyWhatSavesSomethingWaitsForAThirdPc() {
    var snapshot = SnapshotChange.newBuilder().setPath("/claims").setName("q4");
    assertThat(of(StoreRequest.newBuilder().setChangeSnapshot(snapshot)))
        .isEqualTo(DurabilityLevel.PUT);
    assertThat(of(StoreRequest.newBuilder().setChangeSnapshot(snapshot.setRemove(true))))
        .isEqualTo(DurabilityLevel.CATALOGUE);
    assertThat(of(StoreRequest.newBuilder().setMove(Move.getDefaultInstance())))
        .isEqualTo(DurabilityLevel.CATALOGUE);
  }

  private static DurabilityLevel of(StoreRequest.Builder request) {
    return DurabilityLevel.of(
        Request.newBuilder().setStore(request).build(), Reply.getDefaultInstance());
  }
}

package org.deskfarm.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.deskfarm.core.transfer.PeerChooser;
import org.deskfarm.core.transfer.WritePlan;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Placement;
import org.deskfarm.format.wire.Reply;
import org.junit.jupiter.api.Test;

class PlacementClientTest {
  @Test
  void manyTinyObjectsShareRequests() throws Exception {
    List<Integer> batches = new ArrayList<>();
    var client =
        new PlacementClient(
            request -> {
              batches.add(request.getStore().getPlace().getCount());
              Reply.Builder reply = Reply.newBuilder();
              reply
                  .getStoreBuilder()
                  .getPlacementsBuilder()
                  .addAllPlacements(
                      Collections.nCopies(batches.getLast(), Placement.getDefaultInstance()));
              return reply.build();
            });
    var peers = new PeerChooser("", () -> 0, new Random(1), _ -> false);

    for (int size = 0; size < 300; size++) {
      var plan =
          new WritePlan(
              peers, ObjectRef.getDefaultInstance(), Place.getDefaultInstance(), List.of());
      var _ = client.targets(plan, size, List.of());
    }

    assertThat(batches).hasSizeLessThan(100);
  }
}

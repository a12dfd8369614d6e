package org.deskfarm.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Reply;
import org.junit.jupiter.api.Test;

class StoreTest {
  @Test
  void aCheckAsksThePeersThatANewLeaderWasStillWaitingFor() throws Exception {
    var arrived = new AtomicBoolean();
    Requests newLeader =
        request -> {
          var reply = Reply.newBuilder();
          if (request.getStore().hasFsck()) {
            arrived.set(true);
          } else {
            Presence presence = arrived.get() ? Presence.PRESENT : Presence.AWAY;
            reply.getStatusBuilder().addPeersBuilder().setPresence(presence);
          }
          return reply.build();
        };

    assertThat(Store.presentPeers(newLeader, "/")).hasSize(1);
  }
}

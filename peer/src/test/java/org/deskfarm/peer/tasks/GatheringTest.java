package org.deskfarm.peer.tasks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.WinningMap;
import org.deskfarm.net.Authority;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Transport;
import org.deskfarm.transfer.Transfers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(20)
class GatheringTest {
  @TempDir Path folder;

  @Test
  void anUnforeseenFailureOfAFetchFailsTheReduceInsteadOfHangingIt() throws Exception {
    Requests oneMap =
        _ -> {
          Thread.sleep(10);
          Reply.Builder reply = Reply.newBuilder();
          reply
              .getJobBuilder()
              .getMapOutputsBuilder()
              .setComplete(true)
              .addMaps(WinningMap.newBuilder().setObject(1));
          return reply.build();
        };
    Requests broken =
        _ -> {
          throw new IllegalStateException("unforeseen");
        };
    var credentials = Authority.create().issue(new Identity(Identity.Role.PEER, "pc"));
    try (var loop = new EventLoop();
        var transport = new Transport(credentials, loop);
        var gathering =
            new Gathering(
                1,
                oneMap,
                new Transfers(transport.streams(), broken, ""),
                folder.resolve("pieces"))) {
      assertThatThrownBy(() -> gathering.await(0, _ -> {}))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("unforeseen");
    }
  }
}

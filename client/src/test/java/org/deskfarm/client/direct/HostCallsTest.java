package org.deskfarm.client.direct;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CountDownLatch;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.DirectTask;
import org.deskfarm.net.Authority;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class HostCallsTest {
  @Test
  @Timeout(60)
  void hostsThatAnswerPingsAndNothingElseLeaveTheQueryToAJob() throws Exception {
    Authority authority = Authority.create();
    var over = new CountDownLatch(1);
    try (var loop = new EventLoop();
        var peer = new Transport(authority.issue(new Identity(Identity.Role.PEER, "hung")), loop);
        var user = new Transport(authority.issue(new Identity(Identity.Role.USER, "ann")), loop)) {
      peer.streams().serveWith(_ -> over.await());
      Contact hung =
          Contact.newBuilder()
              .setName("hung")
              .setHost("127.0.0.1")
              .setPort(peer.listen("127.0.0.1", 0))
              .build();
      var calls = new HostCalls(user.streams());
      long deadline = System.nanoTime() + Duration.ofSeconds(2).toNanos();

      assertThatThrownBy(
              () ->
                  calls.run(
                      DirectTask.getDefaultInstance(), Collections.nCopies(3, hung), deadline))
          .isInstanceOf(NeedsJob.class);
    } finally {
      over.countDown();
    }
  }
}

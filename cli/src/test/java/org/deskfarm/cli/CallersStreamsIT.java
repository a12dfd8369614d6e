package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** The Java client writes to a stream as its caller's own code would. */
final class CallersStreamsIT extends OnOneFarm {
  @Test
  void theCallerMayHoldTheStreamsLock() throws Exception {
    farm.ok("put", write("note", "renewed\n"), "/note");
    try (var client = org.deskfarm.client.Deskfarm.connect(farm.profile())) {
      // Connects, so that the wait below is only for the read.
      client.read("/note", OutputStream.nullOutputStream());
      var out = new ByteArrayOutputStream();
      var read =
          new FutureTask<>(
              () -> {
                synchronized (out) {
                  client.read("/note", out);
                  return out.toString(UTF_8);
                }
              });
      Thread caller = Thread.ofPlatform().daemon().start(read);
      assertThat(caller.join(Duration.ofSeconds(10))).as("the read has ended").isTrue();
      assertThat(read.get()).isEqualTo("renewed\n");
    }
  }

  @Test
  void orThatOfAStreamInsideIt() throws Exception {
    farm.ok("put", write("memo", "lapsed\n"), "/memo");
    try (var client = org.deskfarm.client.Deskfarm.connect(farm.profile())) {
      client.read("/memo", OutputStream.nullOutputStream());
      var inner = new ByteArrayOutputStream();
      var read =
          new FutureTask<>(
              () -> {
                synchronized (inner) {
                  client.read("/memo", new DataOutputStream(inner));
                  return inner.size();
                }
              });

      assertThat(Thread.ofPlatform().daemon().start(read).join(Duration.ofSeconds(5)))
          .as("the read has ended")
          .isTrue();
    }
  }
}

package org.deskfarm.peer.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WakefulnessTest {
  @TempDir private Path folder;

  @Test
  void sleepIsBlockedDuringWorkAndOnlyThenEvenAfterARefusal() throws Exception {
    try (var logind = new FakeLogind(folder)) {
      var desk = new LinuxDesk(new Logind(logind.address, 60_000), folder);
      var wakefulness = new Wakefulness(() -> desk, Duration.ofMillis(300));
      Thread thread = Thread.ofPlatform().start(wakefulness);
      logind.say("error");
      assertThatThrownBy(desk::keepAwake).hasMessageContaining("deskfarm.rules");
      wakefulness.sawWork();
      Thread.sleep(100);
      assertThat(logind.inhibitor()).isEmpty();

      logind.say("idle");
      for (int job = 0; job < 2; job++) {
        while (!logind.inhibitor().equals("sleep deskfarm block")) {
          wakefulness.sawWork();
          Thread.sleep(10);
        }
        while (!logind.inhibitor().isEmpty()) {
          Thread.sleep(10);
        }
      }
      thread.interrupt();
      thread.join();
    }
  }
}

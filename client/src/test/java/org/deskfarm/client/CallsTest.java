package org.deskfarm.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class CallsTest {
  @Test
  @Timeout(60)
  void closingEndsACallThatWaitsAndThenDisconnectsOnce() throws Exception {
    var disconnects = new AtomicInteger();
    var calls = new Calls(disconnects::incrementAndGet);
    var begun = new CountDownLatch(1);
    RetryPacer.Call<String> endless =
        () -> {
          begun.countDown();
          Thread.sleep(Long.MAX_VALUE);
          return "";
        };
    var caller =
        new FutureTask<>(
            () -> {
              assertThatThrownBy(() -> calls.run(endless)).isExactlyInstanceOf(IOException.class);
              return Thread.interrupted();
            });
    Thread.startVirtualThread(caller);
    begun.await();
    calls.close();
    assertThat(caller.get()).as("whether the caller is left interrupted").isFalse();
    assertThatThrownBy(() -> calls.run(endless)).hasMessageContaining("closed");
    calls.close();
    assertThat(disconnects).hasValue(1);
  }
}

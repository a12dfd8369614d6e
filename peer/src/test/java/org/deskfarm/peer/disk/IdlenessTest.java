package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdlenessTest {
  private static final Duration PERIOD = Duration.ofMillis(1);

  @Test
  void itWaitsUntilAPeriodPassesWithNoUse() throws Exception {
    var counts = LongStream.of(0, 0, 4, 5, 9, 9, 9).iterator();
    var idleness = new Idleness(counts::nextLong, PERIOD);

    assertThat(idleness.await()).isZero();
    assertThat(idleness.await()).isEqualTo(PERIOD.multipliedBy(3));
    assertThat(idleness.await()).isZero();
  }

  @Test
  void aDiskThatIsNeverIdleStillGetsATurn() throws Exception {
    var idleness = new Idleness(new AtomicLong()::incrementAndGet, PERIOD);

    assertThat(idleness.await()).isEqualTo(PERIOD.multipliedBy(Idleness.MOST_PERIODS));
  }
}

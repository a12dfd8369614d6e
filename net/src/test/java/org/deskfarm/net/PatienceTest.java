package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PatienceTest {
  private final AtomicLong nanos = new AtomicLong();
  private final Patience patience = new Patience(nanos::get);

  @Test
  void falseAlarmsLengthenItAndAreForgottenAgain() {
    assertThat(patience.learned()).hasMillis(1_250);
    for (int i = 0; i < 8; i++) {
      patience.falseAlarm();
    }
    assertThat(patience.learned()).hasMillis(3_250);
    nanos.addAndGet(10_000_000_000L);
    assertThat(patience.learned()).hasMillis(2_250);
  }

  @Test
  void itStaysWithinHalfOfACrowdsUsualPatience() {
    patience.stretch(4);
    for (int i = 0; i < 1_000; i++) {
      patience.falseAlarm();
    }
    assertThat(patience.learned()).isEqualTo(patience.usual().dividedBy(2));
  }
}

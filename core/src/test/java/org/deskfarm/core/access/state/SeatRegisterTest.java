package org.deskfarm.core.access.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.SeatHistory;
import org.deskfarm.format.wire.SeatedPeer;
import org.junit.jupiter.api.Test;

class SeatRegisterTest {
  @Test
  void aLogInTheClearIsNeverForgotten() {
    var register = new SeatRegister();
    register.apply(news(pc().setSealed(true)), 10);
    register.apply(news(pc()), 20);
    assertThat(register.history().getPeersList())
        .containsExactly(pc().setSealed(true).setSinceMillis(10).build());

    register.apply(news(pc().setSealed(false)), 30);
    register.apply(news(pc().setSealed(true)), 40);
    assertThat(new SeatRegister(register.history()).history().getPeersList())
        .containsExactly(pc().setSealed(false).setSinceMillis(30).build());
  }

  @Test
  void itVouchesForNothingBeforeAnUpgradeOrARecovery() {
    var fresh = new SeatRegister(new SeatRegister().history());
    var upgraded = new SeatRegister(SeatHistory.getDefaultInstance());
    fresh.apply(news(pc()), 10);
    upgraded.apply(news(pc()), 10);
    assertThat(fresh.history().getCompleteSinceMillis()).isZero();
    assertThat(upgraded.history().getCompleteSinceMillis()).isEqualTo(10);

    fresh.recovered();
    assertThat(fresh.covers(news(pc()))).isFalse();
    fresh.apply(news(pc()), 20);
    assertThat(fresh.history().getCompleteSinceMillis()).isEqualTo(20);
  }

  private static SeatedPeer.Builder pc() {
    return SeatedPeer.newBuilder().setName("pc");
  }

  private static SeatHistory news(SeatedPeer.Builder peer) {
    return SeatHistory.newBuilder().addPeers(peer).build();
  }
}

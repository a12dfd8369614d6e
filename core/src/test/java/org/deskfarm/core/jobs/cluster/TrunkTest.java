package org.deskfarm.core.jobs.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.TrunkUse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrunkTest {
  private final Trunk trunk = new Trunk(0);
  private long now;

  @Test
  void thoseWhoWantMoreShareWhatTheOthersLeave() {
    trunk.joined(pc("up", 0), 800_000_000);
    assertThat(trunk.allowance("up")).isEqualTo(92_000_000);

    trunk.reported(pc("up", 1), use().setSentBytes(2_000_000).build());
    for (int pc = 2; pc < 5; pc++) {
      trunk.reported(pc("up", pc), use().setSentBytes(1_000).setHeldMillis(900).build());
    }
    assertThat(trunk.allowance("up")).isEqualTo(30_000_000);
    assertThat(trunk.allowance("down")).isEqualTo(92_000_000);

    trunk.left(pc("up", 2));
    trunk.reported(pc("up", 1), TrunkUse.getDefaultInstance());
    assertThat(trunk.allowance("up")).isEqualTo(46_000_000);
  }

  @Test
  void aLinkOfUnknownSpeedIsUnlimitedUntilItHasAQueue() {
    window(10, 1, 5, 1_500_000, 0);
    assertThat(trunk.allowance("up")).isZero();

    window(10, 1, 400, 1_500_000, 0);
    assertThat(trunk.bytesPerSecond()).isCloseTo(Trunk.PAYLOAD_SHARE * 15e6, within(1.0));
  }

  @Test
  void aMeasureRisesOnlyWhileSendersWantMore() {
    window(10, 1, 5, 1_500_000, 0);
    window(10, 1, 400, 1_500_000, 0);
    window(10, 1, 5, 100_000, 0);
    assertThat(trunk.bytesPerSecond()).isLessThan(15e6);

    for (int second = 0; second < 20; second++) {
      window(10, 1, 5, 1_500_000, 900);
    }
    assertThat(trunk.bytesPerSecond()).isGreaterThan(60e6);
  }

  @Test
  void aQueueThatIsNotOursNeverStopsTheJob() {
    window(10, 1, 5, 1_500_000, 0);
    for (int second = 0; second < 3_600; second++) {
      window(10, 1, 400, (long) trunk.bytesPerSecond() / 10, 900);
    }

    assertThat(trunk.bytesPerSecond()).isGreaterThan(5e6);
  }

  @Test
  void aStatedSpeedYieldsOnlyToALastingQueue() {
    trunk.joined(pc("up", 0), 800_000_000);
    window(10, 1, 5, 100_000, 0);
    window(10, 1, 400, 500_000, 0);
    window(10, 1, 5, 1_500_000, 0);
    assertThat(trunk.bytesPerSecond()).isEqualTo(92e6);

    for (int second = 0; second < 4; second++) {
      window(10, 1, 400, 1_500_000, 0);
    }
    assertThat(trunk.bytesPerSecond()).isLessThan(15e6);
  }

  @Test
  void aQueueBesideATrickleSaysNothingOfALinkThatHasCarriedMore() {
    window(10, 1, 5, 20_000_000, 0);
    for (int second = 0; second < 10; second++) {
      window(10, 1, 400, 4_000_000, 0);
    }

    assertThat(trunk.bytesPerSecond()).isInfinite();
  }

  @ParameterizedTest
  @CsvSource({"100e6, 10e6", "100e6, 45e6", "1200e6, 12e6"})
  void aLinkThatSlowsIsSoonNoLongerOverrunAndIsUsedAgainOnceItMends(double fast, double slow) {
    window(10, 1, 5, 100_000, 0);
    queuedWindowsOnALinkOf(fast, 30);
    queuedWindowsOnALinkOf(slow, 30);
    assertThat(trunk.bytesPerSecond()).isBetween(0.8 * slow, 1.1 * slow);
    assertThat(queuedWindowsOnALinkOf(slow, 100)).isLessThan(30);
    queuedWindowsOnALinkOf(fast, 60);
    assertThat(trunk.bytesPerSecond()).isGreaterThan(0.8 * fast);
  }

  @Test
  void aQueueThatIsNotOursSeldomHoldsATrickleBackAndNeverSetsTheSpeed() {
    window(10, 1, 5, 20_000_000, 0);
    int limited = 0;
    for (int second = 0; second < 3_600; second++) {
      boolean held = trunk.allowance("up") > 0;
      limited += held ? 1 : 0;
      // The others' traffic pauses now and then, whatever the peers do.
      window(10, 1, second % 97 < 80 ? 400 : 5, held ? 50_000 : 100_000, held ? 900 : 0);
    }
    assertThat(trunk.bytesPerSecond()).isInfinite();
    assertThat(limited).isLessThan(500);
  }

  /** Ten peers send all that they may. */
  private int queuedWindowsOnALinkOf(double speed, int windows) {
    int queued = 0;
    for (int second = 0; second < windows; second++) {
      long each = trunk.allowance("up");
      boolean overrun = each == 0 || 10 * each > speed;
      queued += overrun ? 1 : 0;
      window(10, 1, overrun ? 400 : 5, overrun ? (long) speed / 10 : each, overrun ? 0 : 900);
    }
    return queued;
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "another building, 10, 1, 70, 1500000",
    "busy PCs, 10, 200, 500, 1500000",
    "a floor that is cut off, 10, 1, 500, 0",
    "one slow port, 1, 1, 500, 1500000"
  })
  void nothingElseIsTakenForAFullTrunk(String cause, int peers, int near, int far, long bytes) {
    window(peers, 1, cause.equals("another building") ? far : 5, bytes, 0);
    for (int second = 0; second < 5; second++) {
      window(peers, near, far, bytes, 0);
    }

    assertThat(trunk.bytesPerSecond()).as(cause).isInfinite();
  }

  private void window(int peers, int nearDelay, int farDelay, long bytes, int heldMillis) {
    TrunkUse.Builder use =
        use()
            .setNearDelayMillis(nearDelay)
            .setFarDelayMillis(farDelay)
            .setReceivedBytes(bytes)
            .setSentBytes(bytes)
            .setHeldMillis(heldMillis);
    for (int pc = 0; pc < peers; pc++) {
      trunk.reported(pc("up", pc), use.build());
    }
    now += Trunk.WINDOW_MILLIS;
    trunk.tick(now);
  }

  private static TrunkUse.Builder use() {
    return TrunkUse.newBuilder().setMillis(1_000);
  }

  private static PeerInfo pc(String floor, int number) {
    return PeerInfo.newBuilder()
        .setContact(Contact.newBuilder().setName("pc" + number).setFloor(floor))
        .build();
  }
}

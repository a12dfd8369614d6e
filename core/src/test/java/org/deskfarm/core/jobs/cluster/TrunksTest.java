package org.deskfarm.core.jobs.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.format.topology.Topology;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.LinkRate;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.TrunkAllowance;
import org.deskfarm.format.wire.TrunkUse;
import org.junit.jupiter.api.Test;

class TrunksTest {
  private static final long FAST = 92_000_000;
  private static final long SLOW = 920_000;

  private Topology topology = Topology.UNSTATED;
  private long now;
  private final Trunks trunks = new Trunks(() -> now, () -> topology);

  @Test
  void aSlowFloorSlowsOnlyWhatEntersOrLeavesIt() {
    Stream.of("1", "2", "annex").forEach(floor -> trunks.joined(pc(floor, 0)));
    narrow("floor", "annex");

    assertThat(allowed("1")).isEqualTo(Map.of("", FAST, "annex", SLOW));
    assertThat(trunks.bytesPerSecond("1", "2")).isEqualTo((double) FAST);
    assertThat(trunks.bytesPerSecond("1", "annex")).isEqualTo((double) SLOW);
  }

  @Test
  void twoFloorsHaveOneLink() {
    Stream.of("1", "2").forEach(floor -> trunks.joined(pc(floor, 0)));
    narrow("floor", "2");

    assertThat(allowed("1")).isEqualTo(Map.of("", SLOW));
  }

  @Test
  void sendersInAllOtherSitesShareTheWayIntoOne() {
    Stream.of("/a/1", "/b/1", "/c/1").forEach(floor -> trunks.joined(pc(floor, 0)));
    narrow("site", "c");
    for (String floor : List.of("/a/1", "/b/1")) {
      report(pc(floor, 0), TrunkUse.newBuilder().setPlace("/c/").setHeldMillis(900));
    }

    assertThat(allowed("/a/1")).isEqualTo(Map.of("", FAST, "/a/", 0L, "/b/", 0L, "/c/", SLOW / 2));
    assertThat(allowed("/c/1")).containsEntry("/c/", SLOW);
  }

  @Test
  void aQueueOnASitesLinkGivesThatAloneASpeed() {
    Stream.of("/a/1", "/a/2", "/b/1").forEach(floor -> trunks.joined(pc(floor, 0)));
    for (int delay : new int[] {30, 400}) {
      for (int pc = 0; pc < 4; pc++) {
        report(
            pc("/b/1", pc),
            TrunkUse.newBuilder()
                .setPlace("/b/")
                .setFarDelayMillis(delay)
                .setReceivedBytes(250_000));
      }
      now += Trunk.WINDOW_MILLIS;
      trunks.tick();
    }

    assertThat(allowed("/a/1")).isEqualTo(Map.of("", FAST, "/a/", 0L, "/b/", SLOW));
  }

  @Test
  void aQueueThatSomeRoundTripsEscapeIsNotOnTheSitesLink() {
    Stream.of("/a/1", "/b/1", "/b/2").forEach(floor -> trunks.joined(pc(floor, 0)));
    narrow("site", "b");

    deliverHalfWithAQueueForAllBut(4);
    assertThat(allowed("/a/1")).containsEntry("/b/", SLOW);

    deliverHalfWithAQueueForAllBut(0);
    assertThat(allowed("/a/1").get("/b/")).isLessThan(SLOW * 3 / 4);
  }

  private void deliverHalfWithAQueueForAllBut(int clear) {
    for (int window = 0; window < 10; window++) {
      for (int pc = 0; pc < 20; pc++) {
        report(
            pc(pc < clear ? "/b/2" : "/b/1", pc),
            TrunkUse.newBuilder()
                .setPlace("/b/")
                .setFarDelayMillis(pc < clear ? 30 : 400)
                .setReceivedBytes(SLOW / 2 / 20));
      }
      now += Trunk.WINDOW_MILLIS;
      trunks.tick();
    }
  }

  @Test
  void thoseAboutToSendShareALinkBeforeTheyHaveReported() {
    expectTenSendersIntoASlowSite();

    assertThat(allowed("/a/1").get("/c/")).isBetween(SLOW / 10, SLOW / 5);
    assertThat(allowed("/c/1")).containsEntry("/c/", SLOW);

    now += 2 * Trunk.WINDOW_MILLIS;
    trunks.tick();
    assertThat(allowed("/a/1")).containsEntry("/c/", SLOW);
  }

  @Test
  void aFewOfThemGetTheLinkThatTheOthersLeaveUnused() {
    expectTenSendersIntoASlowSite();
    long allowed = 0;
    for (int second = 0; second < 30; second++) {
      allowed = allowed("/a/1").getOrDefault("/c/", 0L);
      var use = TrunkUse.newBuilder().setPlace("/c/").setSentBytes(allowed).setHeldMillis(900);
      report(pc("/a/1", 0), use);
      report(pc("/a/1", 1), use);
      now += Trunk.WINDOW_MILLIS;
      for (int pc = 0; pc < 10; pc++) {
        var _ = trunks.expect(pc("/a/1", pc), "/c/");
      }
      trunks.tick();
    }

    assertThat(2 * allowed).isBetween(SLOW * 8 / 10, SLOW);
  }

  @Test
  void whatWasSentTooSoonIsMadeUpFor() {
    expectTenSendersIntoASlowSite();
    for (int pc = 0; pc < 10; pc++) {
      report(
          pc("/a/1", pc),
          TrunkUse.newBuilder().setPlace("/c/").setSentBytes(SLOW / 5).setHeldMillis(900));
    }

    assertThat(allowed("/a/1")).containsEntry("/c/", SLOW / 20);
  }

  @Test
  void bulkDataMakesRoomForMessagesForAWhileButKeepsHalfOfTheLink() {
    Stream.of("/a/1", "/c/1").forEach(floor -> trunks.joined(pc(floor, 0)));
    narrow("site", "c");

    report(pc("/c/1", 0), TrunkUse.newBuilder().setPlace("/c/").setControlBytes(SLOW / 4));
    assertThat(allowed("/c/1")).containsEntry("/c/", SLOW * 3 / 4);
    assertThat(allowed("/a/1")).containsEntry("/c/", SLOW);

    report(pc("/c/1", 0), TrunkUse.newBuilder().setPlace("/c/").setControlBytes(SLOW));
    assertThat(allowed("/c/1")).containsEntry("/c/", SLOW / 2);

    now += 20 * Trunk.WINDOW_MILLIS;
    trunks.tick();
    assertThat(allowed("/c/1")).containsEntry("/c/", SLOW);
  }

  private void expectTenSendersIntoASlowSite() {
    Stream.of("/a/1", "/b/1", "/c/1").forEach(floor -> trunks.joined(pc(floor, 0)));
    narrow("site", "c");
    for (int pc = 0; pc < 10; pc++) {
      var _ = trunks.expect(pc("/a/1", pc), "/c/");
    }
  }

  private void report(PeerInfo peer, TrunkUse.Builder use) {
    trunks.reported(peer, List.of(TrunkUse.getDefaultInstance(), use.setMillis(1_000).build()));
  }

  private void narrow(String tier, String place) {
    topology =
        new Topology(
            List.of(
                LinkRate.newBuilder()
                    .setTier(tier)
                    .setPlace(place)
                    .setBitsPerSecond(8_000_000)
                    .build()));
    trunks.tick();
  }

  private Map<String, Long> allowed(String floor) {
    return trunks.allowances().getOrDefault(floor, List.of()).stream()
        .collect(Collectors.toMap(TrunkAllowance::getPlace, TrunkAllowance::getBytesPerSecond));
  }

  private static PeerInfo pc(String floor, int number) {
    return PeerInfo.newBuilder()
        .setContact(Contact.newBuilder().setName(floor + "-" + number).setFloor(floor))
        .setTrunkBitsPerSecond(800_000_000)
        .build();
  }
}

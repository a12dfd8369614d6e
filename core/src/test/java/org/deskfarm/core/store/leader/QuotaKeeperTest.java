package org.deskfarm.core.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.deskfarm.core.store.state.Usage;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.UserQuota;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuotaKeeperTest {
  private final FakeOffice office = new FakeOffice(7, 1);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyRefusalIsDeservedAndNothingGivesWayNeedlessly(long seed) {
    var random = new Random(seed);
    office.put("/kept", 5);
    Map<Integer, Integer> silent = new TreeMap<>();
    for (int round = 0; round < 20; round++) {
      limit(1_000);
      int size = 1 + random.nextInt(4);
      int lease = office.begin(BeginPut.newBuilder().setPath("/killed" + round)).getLease();
      office.send(lease, 0, size);
      silent.put(lease, size);
      office.skip(StoreLeader.SILENT_PUT_MILLIS);
      int quota = random.nextInt(18);
      limit(quota);

      QuotaKeeper keeper = office.leader().quotas();
      String objection =
          random.nextBoolean()
              ? keeper.objectionToJobs("ann")
              : keeper.objection("ann", Usage.NONE);
      office.run(100);

      List<Integer> freed =
          List.copyOf(silent.keySet()).stream()
              .filter(each -> office.catalogue.puts.find(each) == null)
              .map(silent::remove)
              .toList();
      int used = 5 + silent.values().stream().mapToInt(each -> each).sum();
      assertThat(objection != null).isEqualTo(quota < 5).isEqualTo(used > quota);
      assertThat(freed).allMatch(each -> objection == null && used + each > quota);
    }
  }

  @Test
  void anAbsentPcCountsWithItsOwnRoomUnderTheNextLeaderToo() {
    FakePeer large = office.peers.getLast();
    large.freeBytes *= 30;
    office.run(2 * StoreLeader.CLOCK_STEP_MILLIS);
    long before = survey().now();

    large.leave();
    office.failOver();
    office.run(2 * RoomSurvey.MEMORY_MILLIS);

    assertThat(survey().now()).isEqualTo(before);
  }

  @Test
  void aShortageCountsAgainstJobsOnlyOnceItHasLastedWhoeverLeads() {
    long before = survey().now();
    office.peers.forEach(peer -> peer.freeBytes = 1_000);
    office.run(60_000);
    office.failOver();
    office.run(60_000);
    assertThat(survey().mostOfLate()).isEqualTo(before);

    office.run(RoomSurvey.MEMORY_MILLIS);
    office.failOver();
    office.run(60_000);
    assertThat(survey().mostOfLate()).isBetween(1L, 7_000L);
  }

  private RoomSurvey survey() {
    return office.leader().quotas().survey;
  }

  private void limit(long bytes) {
    office.catalogue.names.quotas.set(
        UserQuota.newBuilder().setUser("ann").setBytes(bytes).build());
  }
}

package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.RequestId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which disks have a change by the time that a client hears of it. */
class AcknowledgementsTest {
  private static final long SLOW_MICROS = 3_000_000;

  @ParameterizedTest
  @CsvSource({"1,2", "1,3", "2,2", "3,1", "3,4", "9,3"})
  void aPutOutlivesEveryDesktopHoweverSlowTheLaptopsAre(int desktops, int laptops) {
    var office = new Office(1, desktops, laptops);
    Client client = office.client();
    office.timeline.runFor(2_000);
    office.laptops().forEach(pc -> pc.disk.syncsTake(() -> SLOW_MICROS));
    client.change();

    assertThat(client.put(20_000)).isTrue();

    requireSurvival(office, office.desktops());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7})
  void whereAllAreMembersAPutOutlivesTheQuickDisks(int desktops) {
    var office = new Office(1, desktops);
    List<Pc> quick = new ArrayList<>(office.followers().subList(0, office.seats().size() / 2));
    quick.add(office.leader());
    office.pcs.stream()
        .filter(pc -> !quick.contains(pc))
        .forEach(pc -> pc.disk.syncsTake(() -> SLOW_MICROS));

    assertThat(office.client().put(20_000)).isTrue();

    requireSurvival(office, quick);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aKeeperWithNoRoomForAWholeCopyHoldsNobodyUp(int pieces) {
    var office = new Office(1, 3, 1);
    Pc laptop = office.laptops().getFirst();
    laptop.wipe();
    laptop.disk.hasRoomFor(pieces);
    laptop.start();
    Client client = office.client();

    for (int second = 0; second < 90; second++) {
      office.timeline.runFor(1_000);
      assertThat(client.await(true, 3_000)).isPresent();
    }
  }

  @Test
  void twoOfFourSeatsAreNoMajority() {
    var office = new Office(1, 5, 3);
    Pc fifth = office.followers().getFirst();
    fifth.wipe();
    fifth.start();
    assertThat(office.timeline.runUntil(() -> office.seats().size() == 4, 5_000)).isTrue();
    fifth.crash();
    office.timeline.runFor(2_000);
    assertThat(office.seats()).hasSize(4);
    office.followers().subList(0, 2).forEach(pc -> pc.disk.syncsTake(() -> SLOW_MICROS));

    assertThat(office.client().await(true, 2_000)).isEmpty();
    office.client().change();
  }

  @Test
  void withOneOfThreeOffAPutWaitsButOtherRequestsDoNot() {
    var office = new Office(1, 3);
    Pc off = office.followers().getFirst();
    off.cutPower();

    assertThat(office.client().put(60_000)).isFalse();
    assertThat(office.client().opensForPut(10_000)).isFalse();
    assertThat(office.client().await(true, 100)).isPresent();
    assertThat(office.client().await(false, 100)).isPresent();
    off.start();
    assertThat(office.client().put(5_000)).isTrue();
    assertThat(office.client().opensForPut(5_000)).isTrue();
  }

  @Test
  void aJobIsCalledCommittedOnlyOnceThreePcsHaveHadThat() {
    var office = new Office(1, 3);
    Pc off = office.followers().getFirst();
    off.cutPower();
    office
        .leader()
        .tally
        .log
        .append(LogRecord.newBuilder().setJob(JobRecord.getDefaultInstance()).build(), _ -> {});
    office.timeline.runFor(100);

    assertThat(office.client().hearsOfCommit(60_000)).isFalse();
    off.start();
    assertThat(office.client().hearsOfCommit(5_000)).isTrue();

    office.pcs.forEach(Pc::cutPower);
    office.pcs.subList(1, 3).forEach(Pc::start);
    assertThat(office.client().hearsOfCommit(10_000)).isTrue();

    var join = LogRecord.newBuilder().setRequest(RequestId.getDefaultInstance());
    office.leader().tally.log.append(join.setJob(JobRecord.getDefaultInstance()).build(), _ -> {});
    office.timeline.runFor(100);
    assertThat(office.client().hearsOfCommit(1_000)).as("after a submit has joined it").isTrue();
  }

  @Test
  void aStandbyThatIsOneOfOnlyThreePcsKeepsItsLogWhenItLeaves() {
    var office = new Office(1, 2, 1);
    assertThat(office.client().put(5_000)).isTrue();
    Pc standby = office.members().getLast();
    standby.leave();
    office.timeline.runFor(2_000);

    requireSurvival(office, office.pcs.stream().filter(pc -> !pc.equals(standby)).toList());
  }

  /** The power fails, these disks are destroyed, and the office is recovered from the rest. */
  private static void requireSurvival(Office office, List<Pc> destroyed) {
    long acknowledged = office.acknowledged;
    office.pcs.forEach(Pc::cutPower);
    // A power cut alone may spare what was not synced.
    office.pcs.forEach(pc -> pc.disk = pc.disk.image());
    office.pcs.forEach(pc -> pc.disk.syncsTake(() -> 1_000));
    destroyed.forEach(Pc::wipe);
    office.pcs.forEach(Pc::start);
    Client admin = office.admin();
    office.timeline.runFor(3_000);
    assertThat(admin.survey().leader()).isNull();
    assertThat(admin.recover()).isTrue();
    assertThat(admin.change()).isEqualTo(acknowledged + 1);
  }
}

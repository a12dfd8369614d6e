package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bits that flip in the state that a seat holds in memory. */
class DamageTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 12})
  void anyMemberWithDamageIsReplacedAndNoOther(int peers) {
    for (int victim = 0; victim < Math.min(peers, 9); victim++) {
      var office = new Office(victim, peers);
      office.client().keepBusy(20);
      List<Pc> members = office.members();
      List<Tally> states = members.stream().map(pc -> pc.tally).toList();
      Tally damaged = states.get(victim);

      damaged.damagedRest = 1;
      office.timeline.runFor(7_000);
      office.awaitFullSeats();

      assertThat(office.members()).noneMatch(pc -> pc.tally == damaged);
      assertThat(members.stream().map(pc -> pc.tally).filter(state -> state != damaged))
          .containsAll(states.stream().filter(state -> state != damaged).toList());
      office.client().change();
      office.assertOneHistory();
    }
  }

  @Test
  void aLeaderWhoseTotalsAreWrongDeletesNothingAndSoonGoes() {
    var office = new Office(1, 5);
    Client client = office.client();
    List<String> done = new ArrayList<>();
    Tally leading = office.leader().tally;
    client.change();
    leading.log.whenAgreed(() -> done.add("sound"));
    office.timeline.runFor(300);

    leading.damagedTotals = 8;
    client.change();
    leading.log.whenAgreed(() -> done.add("damaged"));
    office.timeline.runFor(2_000);

    assertThat(done).containsExactly("sound");
    assertThat(office.leader().tally).isNotSameAs(leading);
    assertThat(client.change()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepersAreNotSentALeadersDamagedSnapshot(boolean newKeepers) {
    var office = new Office(1, 3, 3);
    if (newKeepers) {
      office.laptops().forEach(Pc::wipe);
    }
    Tally damaged = office.leader().tally;
    damaged.damagedAtSnapshot = true;
    Client client = office.client();
    while (damaged.damagedRest == 0) {
      client.change();
    }
    office.laptops().forEach(Pc::start);
    office.timeline.runFor(10);
    client.change();
    office.timeline.runFor(60_000);
    assertThat(office.leader().tally).isNotSameAs(damaged);

    office.pcs.forEach(Pc::cutPower);
    office.desktops().forEach(Pc::wipe);
    office.pcs.forEach(Pc::start);
    Client admin = office.admin();
    office.timeline.runFor(3_000);
    assertThat(admin.survey().leader()).isNull();
    assertThat(admin.recover()).isTrue();
    admin.change();

    assertThat(office.leader().tally.damagedRest).as("the recovered state's damage").isZero();
  }

  @Test
  void newKeepersGetCopiesEvenFromSeatsThatAllDiffer() {
    var office = new Office(1, 3, 3);
    office.laptops().forEach(Pc::wipe);
    office.seats().get(0).tally.damagedRest = 1;
    office.seats().get(1).tally.damagedRest = 2;
    Client client = office.client();
    for (int snapshots = office.snapshots; office.snapshots < snapshots + 3; ) {
      client.change();
    }

    office.laptops().forEach(Pc::start);
    office.timeline.runFor(100);

    assertThat(client.put(10_000)).isTrue();
    assertThat(office.laptops()).anyMatch(pc -> pc.disk.holdsCopy());
  }

  @Test
  void seatsThatAllDifferKeepTheirLogs() {
    var office = new Office(1, 3);
    office.client().keepBusy(20);
    List<Tally> states = office.seats().stream().map(pc -> pc.tally).toList();
    states.get(0).damagedRest = 1;
    states.get(1).damagedRest = 2;

    office.timeline.runFor(20_000);

    assertThat(office.seats().stream().map(pc -> pc.tally)).isEqualTo(states);
  }
}

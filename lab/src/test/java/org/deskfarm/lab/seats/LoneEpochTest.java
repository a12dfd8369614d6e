package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.quorum.recovery.Recovery.Outcome;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery on the only PC that is on, and the old seats that may be used after all. */
class LoneEpochTest {
  enum Mishap {
    POWER_CUT,
    SLEEP,
    CUT_OFF
  }

  private Office office;
  private VirtualSeatDisk profile;
  private Client admin;
  private Pc founder;
  private List<Pc> others;
  private boolean asleep;

  @ParameterizedTest
  @EnumSource
  void aFounderThatWasNotHeardUndoesNothingOnItsReturn(Mishap mishap) {
    int unheard = 0;
    for (int micros = 0; micros <= 20_000; micros += micros < 4_000 ? 500 : 4_000) {
      for (boolean dark : List.of(false, true)) {
        if (recover(mishap, micros) == Outcome.FOUNDED) {
          continue;
        }
        unheard++;
        others.forEach(Pc::start);
        assertThat(office.client().change()).isEqualTo(2);
        office.timeline.runFor(2_000);
        if (dark) {
          others.forEach(Pc::cutPower);
        }

        comeBack();
        office.timeline.runFor(5_000);
        others.forEach(Pc::start);
        office.timeline.runFor(40_000);

        assertThat(admin.change()).isEqualTo(3);
        assertThat(office.seating().getEpoch()).isOne();
      }
    }
    assertThat(unheard).isGreaterThan(8);
  }

  @ParameterizedTest
  @EnumSource
  void anEpochThatNobodyUsedGivesWayToOldSeatsThatWork(Mishap mishap) {
    assertThat(recover(mishap, 2_000_000)).isEqualTo(Outcome.FOUNDED);
    office.timeline.runFor(10_000);
    others.forEach(Pc::start);
    office.client().change();
    office.timeline.runFor(30_000);

    comeBack();
    office.timeline.runFor(60_000);

    assertThat(office.client().change()).isEqualTo(3);
    assertThat(founder.disk.logsSetAside()).hasSize(2);
    assertThat(admin.survey().leader()).isNotNull();
    assertThat(admin.change()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProfileThatMetAnEpochWhichGaveWayNeedsNoWordFromItsFounder(boolean darkNight) {
    assertThat(recover(Mishap.POWER_CUT, 2_000_000)).isEqualTo(Outcome.FOUNDED);
    office.timeline.runFor(10_000);
    admin.loop.kill();
    admin.port.close(true);
    others.forEach(Pc::start);
    office.client().change();
    comeBack();
    office.timeline.runFor(10_000);
    founder.cutPower();
    if (darkNight) {
      others.forEach(Pc::cutPower);
      others.stream().filter(pc -> !pc.equals(others.getFirst())).forEach(Pc::start);
    }

    Client later = new Client(office, Identity.Role.ADMIN, profile);

    assertThat(later.directory.seen().getEpoch()).isGreaterThan(1);
    assertThat(later.change()).isEqualTo(3);
  }

  @Test
  void aSecondRecoveryPrefersWhatTheOldSeatsDidMeanwhile() {
    assertThat(recover(Mishap.POWER_CUT, 2_000)).isEqualTo(Outcome.UNKNOWN);
    others.forEach(Pc::start);
    office.client().change();
    office.timeline.runFor(2_000);
    office.members().stream().skip(1).forEach(Pc::wipe);
    comeBack();

    admin.survey();
    assertThat(admin.recover()).isTrue();

    assertThat(admin.change()).isEqualTo(3);
  }

  @Test
  void anUnheardEpochSaysSoAndIsStillACatalogue() {
    assertThat(recover(Mishap.POWER_CUT, 2_000)).isEqualTo(Outcome.UNKNOWN);
    comeBack();
    office.timeline.runFor(10_000);

    assertThat(admin.await(admin.directory::rollCall).reasons().get(founder.name()))
        .contains("admin recover");
    admin.survey();
    assertThat(admin.recover()).isTrue();
    assertThat(admin.change()).isEqualTo(2);
  }

  @Test
  void anEpochThatWasHeardWaitsForOthersAndOutlivesARestart() {
    assertThat(recover(Mishap.POWER_CUT, 90_000_000)).isEqualTo(Outcome.FOUNDED);
    office.timeline.runFor(60_000);
    assertThat(office.client().await(false, 5_000)).isPresent();
    office.timeline.runFor(60_000);
    comeBack();
    assertThat(admin.await(false, 10_000)).isPresent();
    admin.put(1_000);

    founder.cutPower();
    founder.start();

    assertThat(office.client().change()).isEqualTo(3);
  }

  private Outcome recover(Mishap mishap, int afterMicros) {
    office = new Office(1, 5);
    asleep = false;
    profile = office.newDisk(false);
    admin = new Client(office, Identity.Role.ADMIN, profile);
    admin.change();
    founder = office.pcs.get(2);
    others = office.pcs.stream().filter(pc -> !pc.equals(founder)).toList();
    others.forEach(Pc::crash);
    admin.survey();
    Survey frozen = admin.await(admin.recovery::freeze);
    office.timeline.atMicros(office.timeline.micros() + afterMicros, () -> suffer(mishap));
    return admin.refound(frozen, frozen.best().orElseThrow());
  }

  private void suffer(Mishap mishap) {
    switch (mishap) {
      case POWER_CUT -> founder.cutPower();
      case SLEEP -> {
        asleep = true;
        founder.loop.freeze(true);
      }
      case CUT_OFF ->
          office.network.reachability(
              (from, to) -> from.equals(founder.port) == to.equals(founder.port));
    }
  }

  private void comeBack() {
    if (asleep) {
      founder.loop.thaw();
    }
    founder.start();
    office.network.reachability((_, _) -> true);
  }
}

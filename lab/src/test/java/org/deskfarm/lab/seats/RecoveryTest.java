package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.seats.Recovery;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  private final Office office = new Office(1, 16);
  private final VirtualSeatDisk adminDisk = office.newDisk(false);
  private final Client admin = new Client(office, Identity.Role.ADMIN, adminDisk);

  @Test
  void aWorkingCoordinatorIsReported() {
    assertThat(admin.await(admin.recovery::survey).leader()).isEqualTo(office.leader().name());
  }

  @Test
  void oneSurvivingSeatRestoresEverything() {
    admin.change();
    admin.change();
    office.timeline.runFor(100);
    Pc survivor = office.followers().getLast();
    office.members().stream().filter(pc -> !pc.equals(survivor)).forEach(Pc::wipe);
    office.pcs.forEach(Pc::start);

    Recovery.Survey survey = admin.await(admin.recovery::survey);
    assertThat(survey.leader()).isNull();
    assertThat(survey.best().peer().getName()).isEqualTo(survivor.name());
    assertThat(survey.certainLoss()).isFalse();
    recover(survey.best());

    assertThat(admin.change()).isEqualTo(3);
    office.awaitFullSeats();
  }

  @Test
  void aCrowdsNewLeaderMakesItsFirstCopyOnlyAfterTheirCalls() {
    office.claimedSize = 4_000;
    office.timeline.runFor(1_000);
    office.leader().crash();
    admin.change();
    int before = office.snapshots;
    office.timeline.runFor(30_000);
    assertThat(office.snapshots).isEqualTo(before);
    office.timeline.runFor(10_000);
    assertThat(office.snapshots).isGreaterThan(before);
  }

  @Test
  void aCopyRestoresAllButTheLastSecondsAndTheOldSeatsYieldToIt() {
    admin.change();
    office.timeline.runFor(6_000);
    admin.change();
    List<Pc> away = office.members();
    away.forEach(Pc::crash);

    Recovery.Survey survey = admin.await(admin.recovery::survey);
    assertThat(survey.best().sealed()).isTrue();
    assertThat(survey.certainLoss()).isTrue();
    assertThat(survey.silentMembers()).hasSize(9);
    recover(survey.best());
    office.acknowledged = 1;
    assertThat(admin.change()).isEqualTo(2);
    assertThat(admin.change()).isEqualTo(3);

    away.forEach(Pc::start);
    office.timeline.runFor(10_000);
    office.awaitFullSeats();
    assertThat(office.client().change()).isEqualTo(4);
    assertThat(office.pcs.stream().filter(pc -> pc.disk.holdsLog())).hasSize(9);
  }

  @Test
  void aUserCanNeitherSurveyNorRefound() {
    Recovery.Source source = admin.await(admin.recovery::survey).best();
    Client user = office.client();
    assertThat(user.await(user.recovery::survey).answers()).isZero();
    assertThat(user.<Boolean>await(done -> user.recovery.refound(source, List.of(), done)))
        .isFalse();
  }

  private void recover(Recovery.Source source) {
    List<ByteString> state =
        source.sealed()
            ? admin
                .<Optional<CatalogueCopy>>await(done -> admin.recovery.fetch(source, done))
                .orElseThrow()
                .getPartsList()
            : List.of();
    assertThat(admin.<Boolean>await(done -> admin.recovery.refound(source, state, done))).isTrue();
  }
}

package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.seats.Recovery;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final Office office = new Office(1, 16);
  private final Client admin = new Client(office, Identity.Role.ADMIN, office.newDisk(false));

  @Test
  void aWorkingCoordinatorIsReported() {
    assertThat(survey().leader()).isEqualTo(office.leader().name());
  }

  @Test
  void oneSurvivingSeatRestoresEverything() {
    admin.change();
    admin.change();
    office.timeline.runFor(100);
    Pc survivor = office.followers().getLast();
    office.members().stream().filter(pc -> !pc.equals(survivor)).forEach(Pc::wipe);
    office.pcs.forEach(Pc::start);

    Recovery.Survey survey = survey();
    assertThat(survey.leader()).isNull();
    assertThat(survey.sources().getFirst().peer().getName()).isEqualTo(survivor.name());
    assertThat(survey.lacksCommits(survey.sources().getFirst())).isFalse();
    recover(survey);

    assertThat(admin.change()).isEqualTo(3);
    office.awaitFullSeats();
  }

  @Test
  void aCopyRestoresTheVeryLastChangeAndTheOldSeatsYieldToIt() {
    admin.change();
    office.timeline.runFor(6_000);
    admin.change();
    List<Pc> away = office.members();
    away.forEach(Pc::crash);

    Recovery.Survey survey = survey();
    assertThat(survey.sources().getFirst().sealed()).isTrue();
    assertThat(survey.silentHolders()).hasSize(11);
    recover(survey);
    assertThat(admin.change()).isEqualTo(3);

    away.forEach(Pc::start);
    office.timeline.runFor(10_000);
    office.awaitFullSeats();
    assertThat(office.client().change()).isEqualTo(4);
    assertThat(office.pcs.stream().filter(pc -> pc.disk.holdsLog())).hasSize(11);
  }

  /**
   * Through snapshots, new leaders and keepers that come and go, on a network that loses messages.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void whatWasAcknowledgedOutlivesEveryMemberAndAPowerCutAtAnyMoment(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    office.network.weather(
        new VirtualNetwork.Weather(250, 0.0005 * (seed % 2), 0.01, 0.01, 20_000));
    List<Client> clients = Stream.generate(() -> office.client().keepBusy(0)).limit(3).toList();
    for (int fault = 0; fault < 2 * seed; fault++) {
      Pc victim = fault % 3 == 0 ? office.leader() : office.pcs.get(random.nextInt(office.size()));
      if (random.nextBoolean()) {
        victim.wipe();
      } else {
        victim.crash();
      }
      office.timeline.runFor(random.nextLong(1_500));
      victim.start();
      office.timeline.runFor(random.nextLong(1_500));
    }
    long earlier = office.acknowledged;
    assertThat(office.timeline.runUntil(() -> office.acknowledged > earlier, 10_000)).isTrue();
    List<Pc> members = office.members();
    clients.forEach(client -> client.loop.kill());
    office.pcs.forEach(Pc::cutPower);
    members.forEach(Pc::wipe);
    office.network.weather(VirtualNetwork.Weather.FAIR);
    office.pcs.forEach(Pc::start);
    long acknowledged = office.acknowledged;

    recover(survey());

    assertThat(admin.change()).isGreaterThan(acknowledged);
  }

  @Test
  void aNewLeaderContinuesTheCopiesWithoutASnapshot() {
    admin.change();
    int before = office.snapshots;
    office.leader().crash();
    admin.change();
    office.members().forEach(Pc::crash);
    assertThat(office.snapshots).isEqualTo(before);

    recover(survey());
    assertThat(admin.change()).isEqualTo(3);
  }

  @Test
  void keepersThatSleepHoldNobodyUpForLong() {
    admin.change();
    List<Pc> keepers = office.pcs.stream().filter(pc -> !office.members().contains(pc)).toList();
    keepers.subList(0, 2).forEach(pc -> pc.freezeFor(600_000));
    long start = office.timeline.millis();
    admin.change();
    assertThat(office.timeline.millis() - start).isLessThan(10);

    keepers.forEach(pc -> pc.freezeFor(600_000));
    assertThat(admin.await(true, 1_200)).isPresent();
    start = office.timeline.millis();
    admin.change();
    assertThat(office.timeline.millis() - start).isLessThan(10);
  }

  @Test
  void peersThatMayHoldNoSeatTakeTheirShareOfTheCopiesThoughTheyCameLast() {
    var large = new Office(1, 36);
    large.timeline.runFor(3_000);
    List<String> kept = large.seating().getKeepersList().stream().map(Contact::getName).toList();
    List<Pc> laptops =
        large.pcs.stream()
            .filter(pc -> !large.members().contains(pc) && !kept.contains(pc.name()))
            .toList();
    laptops.forEach(pc -> pc.info = pc.info.toBuilder().setMayHoldSeat(false).build());
    large.timeline.runFor(60_000);

    assertThat(large.seating().getKeepersList()).hasSize(12);
    assertThat(laptops.stream().filter(pc -> pc.disk.holdsCopy())).hasSizeGreaterThanOrEqualTo(6);
  }

  @Test
  void aUserCanNeitherSurveyNorRefound() {
    Recovery.Source source = survey().sources().getFirst();
    Client user = office.client();
    assertThat(user.await(user.recovery::survey).answers()).isZero();
    assertThat(
            user.<Boolean>await(
                done ->
                    user.recovery.refound(
                        source, source.peer(), CatalogueCopy.getDefaultInstance(), done)))
        .isFalse();
  }

  @Test
  @KnownBug(
      slug = "recovery_times_out_on_long_copy",
      rank = Rank.HANG_OR_CRASH,
      summary =
          "Over a link with some delay, `admin recover` from a keeper's long copy times out at"
              + " every try.",
      failsWith = "Expecting value to be true")
  void aLongCopyIsRecoveredOverALinkWithSomeDelay() {
    for (int change = 0; change < 2_000; change++) {
      admin.change();
    }
    office.members().forEach(Pc::wipe);
    office.network.weather(new VirtualNetwork.Weather(20_000, 0, 0, 0, 0));

    recover(survey());

    assertThat(admin.change()).isEqualTo(2_001);
  }

  private Recovery.Survey survey() {
    return admin.survey();
  }

  private void recover(Recovery.Survey survey) {
    assertThat(admin.recover(survey)).isTrue();
  }
}

package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.recovery.Recovery;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;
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
  void soIsOneWhoseLeaderOnlyTheAdministratorCannotReach() {
    Set<VirtualNetwork.Port> apart = Set.of(admin.port, office.leader().port);
    office.network.reachability((from, to) -> !apart.contains(from) || !apart.contains(to));

    assertThat(survey().leader()).isEqualTo(office.leader().name());
  }

  @Test
  void seatsThatReturnDuringARecoveryAcknowledgeNothingThatItThenUndoes() {
    admin.change();
    List<Pc> away = office.followers().subList(0, 6);
    office.pcs.stream().filter(pc -> !office.seats().contains(pc)).forEach(Pc::crash);
    away.forEach(Pc::crash);
    survey();
    Survey frozen = admin.await(admin.recovery::freeze);
    away.subList(0, 4).forEach(Pc::start);

    assertThat(office.client().await(true, 20_000)).isEmpty();

    assertThat(admin.refound(frozen, frozen.best().orElseThrow()))
        .isEqualTo(Recovery.Outcome.FOUNDED);
    assertThat(admin.change()).isEqualTo(2);
  }

  @Test
  void aRecordThatStopsEverySeatIsLeftOut() {
    admin.change();
    Replica.Log log = office.leader().tally.log;
    long fatal = log.position().getIndex() + 1;
    log.append(LogRecord.newBuilder().setUser(Tally.POISONER).build(), _ -> {});
    for (int restart = 0; restart < 8; restart++) {
      office.timeline.runFor(5_000);
      office.pcs.forEach(Pc::start);
    }

    assertThat(survey().fatalEntries().values()).isNotEmpty().containsOnly(fatal);
    Survey frozen = admin.await(admin.recovery::freeze);
    assertThat(frozen.committedFrom(fatal, frozen.best().orElseThrow())).isFalse();
    assertThat(admin.refound(frozen, frozen.best().orElseThrow(), fatal))
        .isEqualTo(Recovery.Outcome.FOUNDED);
    assertThat(admin.change()).isEqualTo(2);
    office.awaitFullSeats();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void aSeatThatIsKilledAgainAndAgainInASoundEntryVotesAgainByItself(int kills) {
    var small = new Office(1, 3);
    small.client().change();
    Pc unlucky = small.followers().getFirst();
    small.followers().getLast().crash();
    unlucky.crash();
    for (int kill = 0; kill < kills; kill++) {
      unlucky.disk.mount(new VirtualLoop(small.timeline)).replaying(2);
    }
    unlucky.start();

    assertThat(small.client().await(true, 150_000)).isPresent();
    small.timeline.runFor(1_000);
    assertThat(small.admin().survey().fatalEntries()).isEmpty();
    assertThat(small.seating().getEpoch()).isOne();
  }

  @Test
  void anEntryInASnapshotCannotBeLeftOut() {
    admin.change();
    office.followers().forEach(Pc::crash);
    office.timeline.runFor(5_000);
    survey();
    admin.recover();
    admin.change();
    long entry = office.leader().tally.log.position().getIndex();

    Survey survey = survey();
    Survey.Source log = survey.only(source -> !source.sealed()).best().orElseThrow();

    assertThat(survey.canOmit(1, log)).isFalse();
    assertThat(survey.canOmit(entry, log)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 100, 490, 510, 900, 1_100})
  void ofTwoRecoveriesAtOnceOnlyOneSucceeds(int apartMillis) {
    admin.change();
    List<Pc> survivors = office.followers().subList(0, 2);
    office.pcs.stream().filter(pc -> !survivors.contains(pc)).forEach(Pc::crash);
    office.timeline.runFor(5_000);
    List<Recovery.Outcome> outcomes = new ArrayList<>();
    for (Pc survivor : survivors) {
      Client one = office.admin();
      survivors.forEach(pc -> one.directory.found(pc.info.getContact()));
      one.loop.after(
          survivors.indexOf(survivor) * (long) apartMillis,
          () -> one.recovery.survey(_ -> recoverFrom(one.recovery, survivor, outcomes::add)));
    }

    office.timeline.runFor(120_000);

    assertThat(outcomes)
        .containsExactlyInAnyOrder(Recovery.Outcome.FOUNDED, Recovery.Outcome.OVERTAKEN);
    office.assertOneHistory();
  }

  private static void recoverFrom(Recovery recovery, Pc pc, Consumer<Recovery.Outcome> done) {
    recovery.freeze(
        survey -> {
          if (survey.leader() != null) {
            done.accept(Recovery.Outcome.OVERTAKEN);
            return;
          }
          Survey.Source log =
              survey
                  .only(source -> !source.sealed() && source.peer().getName().equals(pc.name()))
                  .best()
                  .orElseThrow();
          recovery.refound(log, log.peer(), CatalogueCopy.getDefaultInstance(), 0, done);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPeerThatIsNamedOrSaidToBeAKeeperIsAskedHoweverManyOthersAreHeardOf(boolean named) {
    Pc last = office.pcs.getLast();
    office.pcs.forEach(Pc::wipe);
    last.start();
    var receiver = new Network.InTurn(admin.directory, admin.recovery);
    if (named) {
      receiver.found(last.info.getContact());
    } else {
      var hint = Seating.newBuilder().addKeepers(last.info.getContact());
      receiver.receive(admin.port.to(stranger(0)), Message.newBuilder().setSeating(hint).build());
    }
    office.timeline.runFor(100);
    IntStream.range(0, 200).mapToObj(RecoveryTest::stranger).forEach(admin.directory::found);

    assertThat(survey().holdings()).containsKey(last.name());
  }

  private static Contact stranger(int number) {
    return Contact.newBuilder().setName("x" + number).setHost("x" + number).setPort(1).build();
  }

  @Test
  void aFreezeLapsesOnceTheCommandHasEnded() {
    admin.change();
    survey();
    admin.await(admin.recovery::freeze);
    admin.loop.kill();

    assertThat(office.client().change()).isEqualTo(2);
  }

  /** It falls asleep with the order, or with the confirmation, on its way. */
  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void aFounderThatSleptThroughTheCommandFoundsNothingWhenItWakes(int micros) {
    admin.change();
    Pc sleeper = office.followers().getFirst();
    List<Pc> others = office.pcs.stream().filter(pc -> !pc.equals(sleeper)).toList();
    others.forEach(Pc::crash);
    survey();
    Survey frozen = admin.await(admin.recovery::freeze);
    office.timeline.atMicros(office.timeline.micros() + micros, () -> sleeper.loop.freeze(false));
    assertThat(admin.refound(frozen, frozen.best().orElseThrow()))
        .isEqualTo(micros == 0 ? Recovery.Outcome.UNANSWERED : Recovery.Outcome.UNKNOWN);
    others.forEach(Pc::start);
    assertThat(office.client().change()).isEqualTo(2);

    sleeper.loop.thaw();
    office.timeline.runFor(60_000);

    assertThat(office.client().change()).isEqualTo(3);
    assertThat(office.seating().getEpoch()).isOne();
  }

  @Test
  void oneSurvivingSeatRestoresEverything() {
    admin.change();
    admin.change();
    office.timeline.runFor(100);
    Pc survivor = office.followers().getLast();
    office.members().stream().filter(pc -> !pc.equals(survivor)).forEach(Pc::wipe);
    office.pcs.forEach(Pc::start);

    Survey survey = survey();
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

    Survey survey = survey();
    assertThat(survey.sources().getFirst().sealed()).isTrue();
    assertThat(survey.silentHolders()).hasSize(11);
    recover(survey);
    assertThat(admin.change()).isEqualTo(3);

    away.forEach(Pc::start);
    office.timeline.runFor(10_000);
    office.awaitFullSeats();
    assertThat(office.client().change()).isEqualTo(4);
    assertThat(office.pcs.stream().filter(pc -> pc.disk.holdsLog())).hasSize(11);
    assertThat(away).allMatch(pc -> pc.disk.logsSetAside().size() == 1);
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
    Survey.Source source = survey().sources().getFirst();
    Client user = office.client();
    assertThat(user.await(user.recovery::survey).answers()).isZero();
    assertThat(
            user.<Recovery.Outcome>await(
                done ->
                    user.recovery.refound(
                        source, source.peer(), CatalogueCopy.getDefaultInstance(), 0, done)))
        .isNotEqualTo(Recovery.Outcome.FOUNDED);
  }

  @Test
  void aLongCopyIsRecoveredOverALinkWithSomeDelay() {
    for (int change = 0; change < 2_000; change++) {
      admin.change();
    }
    office.members().forEach(Pc::wipe);
    office.network.weather(new VirtualNetwork.Weather(20_000, 0, 0, 0, 0));

    recover(survey());

    assertThat(admin.change()).isEqualTo(2_001);
  }

  private Survey survey() {
    return admin.survey();
  }

  private void recover(Survey survey) {
    assertThat(survey.leader()).isNull();
    assertThat(admin.recover()).isTrue();
  }
}

package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The seats stay safe, and spread, while they move. */
class SeatMovesTest {
  @Test
  void twoSoundPcsOfThreeCarryOnWheneverTheThirdIsLostDuringAMove() {
    loseTheThirdDuringAMove(Pc::crash);
  }

  @Test
  void theyCarryOnAlsoIfTheMoverHadAPowerCut() {
    loseTheThirdDuringAMove(Pc::cutPower);
  }

  @Test
  @KnownBug(
      slug = "readdressed_seat_and_lost_disk_stop_office",
      rank = Rank.HANG_OR_CRASH,
      summary =
          "Three desktops need `admin recover` if one loses its disk in the moment that another,"
              + " which has lost its bookmark, returns at a new address.",
      failsWith = "an answer from the two sound PCs")
  void theyCarryOnAlsoIfTheMoverLostItsBookmark() {
    loseTheThirdDuringAMove(
        mover -> {
          mover.cutPower();
          mover.disk.loseBookmark();
        });
  }

  @Test
  void aSeatThatWasMovedSaysWhatSettlesItAndThenVotes() {
    var office = new Office(1, 3);
    Pc moved = office.followers().getFirst();
    office.followers().getLast().crash();
    moved.cutPower();
    moved.disk = moved.disk.fileCopy();
    moved.start();
    Client client = office.client();
    assertThat(client.await(client.directory::rollCall).reasons().get(moved.name()))
        .contains("deskfarm peer moved");

    moved.disk.declareMoved();
    moved.crash();
    moved.start();

    assertThat(client.await(false, 60_000)).as("an answer from the majority").isPresent();
  }

  @Test
  void seatsMoveToOptimisedPcsUnlessThoseAreAwayMoreThanMost() {
    var office = new Office(1, 48);
    List<Pc> members = office.members();
    List<Pc> outsiders = office.pcs.stream().filter(pc -> !members.contains(pc)).toList();
    List<Pc> followers = office.followers();
    Client client = office.client().keepBusy(20);
    office.timeline.runFor(1_000);
    long start = office.timeline.millis();

    List<PeerInfo> steadiestFirst = office.leader().tally.leadership.candidates();
    office.pcs.stream()
        .filter(pc -> steadiestFirst.indexOf(pc.info) >= 24)
        .filter(outsiders::contains)
        .forEach(SeatMovesTest::optimise);
    office.timeline.runFor(40_000);
    assertThat(office.followers()).isEqualTo(followers);

    outsiders.forEach(SeatMovesTest::optimise);
    office.timeline.runFor(90_000);
    assertThat(office.followers())
        .hasSize(8)
        .filteredOn(pc -> pc.info.getOptimised())
        .hasSizeGreaterThan(5);
    assertThat(Trials.longestGap(client, start, office.timeline.millis())).isLessThan(500);
  }

  private static void optimise(Pc pc) {
    pc.info = pc.info.toBuilder().setOptimised(true).build();
  }

  @ParameterizedTest
  @CsvSource({"100, 5", "400, 6", "600, 7"})
  void aLargerOfficeOutlivesTheLossOfMoreSeatsAtOnce(int eligible, int lost) {
    var office = new Office(1, 32);
    office.absentDesktops = eligible - office.size();
    office.timeline.runFor(5_000);
    Client client = office.client();
    client.change();
    Stream.concat(Stream.of(office.leader()), office.followers().stream())
        .limit(lost)
        .toList()
        .forEach(Pc::cutPower);

    assertThat(client.await(true, 5_000)).isPresent();
  }

  @Test
  void aSuccessorSoonReplacesTheSeatsThatFellAsleepWithItsLeader() {
    var office = new Office(1, 24);
    office.claimedSize = 4_000;
    Client client = office.client();
    office.timeline.runFor(10_000);
    List<Pc> followers = office.followers();
    office.leader().freezeFor(90_000);
    followers.subList(5, 8).forEach(pc -> pc.freezeFor(90_000));
    office.timeline.runUntil(() -> office.reigns > 1, 5_000);
    office.timeline.runFor(1_000);
    followers.get(4).freezeFor(90_000);

    assertThat(client.await(true, 5_000)).isPresent();
  }

  private static void loseTheThirdDuringAMove(Consumer<Pc> stop) {
    for (int millis = 0; millis < 10; millis++) {
      var office = new Office(1, 3);
      office.client().change();
      Pc mover = office.followers().getFirst();
      Pc lost = office.followers().getLast();
      stop.accept(mover);
      mover.moveTo("elsewhere");
      mover.start();
      // The move may pass through two seats, which is the worst moment.
      office.timeline.runUntil(() -> office.seats().size() < 3, 30_000);
      office.timeline.runFor(millis);

      lost.wipe();

      assertThat(office.client().await(false, 60_000))
          .as("an answer from the two sound PCs")
          .isPresent();
    }
  }

  @Test
  void noMoveCountsOnASeatThatIsBeingRevoked() {
    var office = new Office(1, 4);
    Pc revoked = office.followers().getFirst();
    Pc napper = office.followers().getLast();
    long changedAt = office.leader().disk.seatsChangedAt();
    Pc leader = office.leader();
    office.revoked.add(revoked.name());
    napper.freezeFor(3_000);
    office.timeline.runUntil(() -> leader.disk.seatsChangedAt() > changedAt, 2_000);

    revoked.crash();

    assertThat(office.client().await(true, 30_000)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoSeatsOfThreeCarryOnWhenTheThirdIsRevoked(int place) {
    for (int lingers : List.of(0, 50, 150, 1_000)) {
      var office = new Office(1, 3, 2);
      Pc revoked = office.seats().get(place);
      office.revoked.add(revoked.name());
      office.timeline.runFor(lingers);

      revoked.crash();

      assertThat(office.client().await(true, 30_000)).isPresent();
    }
  }

  @Test
  void aSeatThatIsNoLongerWantedKeepsItsLogIfAStandbyIs() {
    var office = new Office(1, 3);
    Pc revoked = office.followers().getFirst();
    Pc spare = office.followers().getLast();
    office.revoked.add(revoked.name());
    revoked.crash();

    assertThat(office.timeline.runUntil(() -> !spare.disk.holdsLog(), 10_000)).isFalse();
    assertThat(office.seats()).hasSize(1);
  }

  @Test
  void aSeatWhoseDiskTakesNothingIsKnownNotToWork() {
    var office = new Office(1, 3);
    Pc full = office.followers().getFirst();
    full.disk.syncsTake(() -> 3_600_000_000L);
    Client client = office.client();
    client.await(true, 15_000);
    office.timeline.runFor(15_000);

    Replica.Voters voters = office.leader().tally.log.voters();
    assertThat(voters.retiring()).containsExactly(full.name());
    assertThat(voters.working()).hasSize(2).doesNotContain(full.name());
    assertThat(client.await(client.directory::rollCall).reasons().get(full.name()))
        .contains("disk is full");
  }

  /** The delay stands for a loaded leader, whose messages wait their turn. */
  @ParameterizedTest
  @ValueSource(ints = {600, 800})
  void aLeaderStaysAndFillsSeatsThoughEveryMessageIsLate(int millis) {
    var office = new Office(1, 20);
    Stream.generate(office::client).limit(20).forEach(client -> client.keepBusy(0));
    for (int step = 1; step <= 20; step++) {
      office.network.weather(new VirtualNetwork.Weather(50L * millis * step, 0, 0, 0, 0));
      office.timeline.runFor(500);
    }
    List<Pc> leavers = office.followers().subList(0, 2);

    leavers.forEach(Pc::crash);

    BooleanSupplier replaced =
        () -> office.seats().size() == 9 && Collections.disjoint(office.seats(), leavers);
    assertThat(office.timeline.runUntil(replaced, 60_000)).isTrue();
    assertThat(office.reigns).isOne();
  }

  @Test
  void aLargeOfficeKeepsItsMajorityThoughFiveSeatsFallAsleepWithinASecond() {
    var office = new Office(1, 24);
    office.claimedSize = 1_000;
    office.timeline.runFor(5_000);

    for (Pc seat : office.followers().subList(0, 5)) {
      seat.freezeFor(90_000);
      office.timeline.runFor(250);
    }

    assertThat(office.client().await(true, 10_000)).isPresent();
  }

  @Test
  void seatsThatKeepPausingSoonStopMoving() {
    var office = new Office(1, 24);
    office.claimedSize = 1_000;
    int moves = 0;

    for (int pause = 0; pause < 40; pause++) {
      office.timeline.runFor(1_000);
      Pc slow = office.followers().get(pause % 8);
      slow.freezeFor(900);
      office.timeline.runFor(2_000);
      moves += office.seats().contains(slow) ? 0 : 1;
    }

    assertThat(moves).isLessThanOrEqualTo(1);
  }

  @Test
  void seatsSpreadToAFloorThatIsSwitchedOnLater() {
    var office = new Office(1, 1);
    for (int number = 1; number < 16; number++) {
      var contact =
          Contact.newBuilder()
              .setName("" + number)
              .setHost("pc" + number)
              .setPort(1)
              .setFloor(number < 9 ? "1" : "2");
      var info =
          PeerInfo.newBuilder()
              .setContact(contact)
              .setMachine("pc" + number)
              .setSwitchName("switch" + number)
              .setMayHoldSeat(true);
      office.pcs.add(new Pc(office, info.build(), office.newDisk(false)));
      office.pcs.getLast().start();
      office.timeline.runFor(1_000);
    }

    office.timeline.runFor(15_000);

    assertThat(
            office.seating().getSeatsList().stream()
                .filter(seat -> seat.getFloor().equals("2"))
                .count())
        .as("seats on the second floor")
        .isGreaterThanOrEqualTo(4);
  }

  @Test
  void pcsWhoseDisksTakeNothingDoNotKeepTheSeatsFromShrinking() {
    var office = new Office(1, 9);
    Client client = office.client().keepBusy(500);
    List<Pc> others = office.pcs.stream().filter(pc -> !pc.equals(office.leader())).toList();
    for (Pc full : others.subList(0, 2)) {
      full.disk.syncsTake(() -> 3_600_000_000L);
      office.timeline.runFor(4_000);
    }
    office.timeline.runFor(30_000);

    for (Pc leaver : others.subList(2, 6)) {
      leaver.leave();
      office.timeline.runFor(6_000);
    }

    client.loop.kill();
    assertThat(office.client().put(5_000)).isTrue();
  }
}

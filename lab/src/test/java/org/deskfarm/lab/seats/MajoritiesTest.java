package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** What goes wrong with half of the seats or more, at one instant. */
class MajoritiesTest {
  @Test
  void theFloorWithFewerSeatsMayGoDark() {
    var office = new Office(1, 16);

    floor(office, false).forEach(Pc::cutPower);

    assertThat(office.client().await(true, 60_000)).isPresent();
  }

  @Test
  @KnownBug(
      slug = "dark_floor_stops_office",
      rank = Rank.HANG_OR_CRASH,
      summary =
          "An office on two floors stops, reads included, while the floor that has most of the"
              + " seats is without power.",
      failsWith = "an answer from the other floor")
  void soMayTheOther() {
    var office = new Office(1, 16);

    floor(office, true).forEach(Pc::cutPower);

    assertThat(office.client().await(true, 60_000))
        .as("an answer from the other floor")
        .isPresent();
  }

  @Test
  void anOfficeThatADarkFloorStoppedGoesOnWhenItReturns() {
    var office = new Office(1, 16);
    long count = office.client().change();
    List<Pc> dark = floor(office, true);
    dark.forEach(Pc::cutPower);
    office.timeline.runFor(60_000);

    dark.forEach(Pc::start);

    assertThat(office.client().change()).isEqualTo(count + 1);
  }

  @Test
  @KnownBug(
      slug = "four_lost_during_seat_move_stop_office",
      rank = Rank.HANG_OR_CRASH,
      summary =
          "Nine seats outlast the loss of four, but not in the moment that one of them moves. The"
              + " office then stops until one of the four returns.",
      failsWith = "an answer from five of the nine")
  void fourOfNineMayLosePowerWhileASeatMoves() {
    var office = new Office(1, 16);
    Pc moving = office.followers().getFirst();
    moving.info = moving.info.toBuilder().setQuarantined(true).build();
    assertThat(office.timeline.runUntil(() -> office.seats().size() == 8, 60_000)).isTrue();

    Stream.concat(Stream.of(office.leader()), office.followers().stream().limit(3))
        .toList()
        .forEach(Pc::cutPower);

    assertThat(office.client().await(true, 60_000))
        .as("an answer from five of the nine")
        .isPresent();
  }

  @Test
  @KnownBug(
      slug = "wrong_clocks_outvote_right_ones",
      rank = Rank.FALSE_REPORT,
      summary =
          "While most of the coordinating PCs' clocks are wrong, new files and jobs get wrong"
              + " dates.",
      failsWith = "the change's date")
  void mostOfTheClocksMayBeWrong() {
    var office = new Office(1, 5);
    office.followers().stream().limit(3).forEach(pc -> pc.loop.shiftWallClock(200 * 86_400_000L));
    office.timeline.runFor(1_000);

    office.client().change();

    assertThat(office.lastRecordMillis)
        .as("the change's date")
        .isCloseTo(VirtualLoop.trueTime(office.timeline), within(1_000L));
  }

  /** The PCs of the floor that has most of the seats, or of the other. */
  private static List<Pc> floor(Office office, boolean most) {
    List<Pc> first = office.pcs.subList(0, office.size() / 2);
    boolean firstHasMost =
        office.seats().stream().filter(first::contains).count() > office.seats().size() / 2;
    return firstHasMost == most ? first : office.pcs.subList(first.size(), office.size());
  }
}

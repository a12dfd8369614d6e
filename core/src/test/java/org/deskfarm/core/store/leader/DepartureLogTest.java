package org.deskfarm.core.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.Departure;
import org.junit.jupiter.api.Test;

/** What a new leader knows of the peers that left before its time. */
class DepartureLogTest {
  private final FakeOffice office = new FakeOffice(8, 1);

  @Test
  void itKnowsWhoMayBeAsleepUntilTheyAreBack() {
    office.peer("1").leave();
    office.peer("2").asleep = true;
    office.peer("2").delayMillis = 1_000_000;
    office.peer("2").up = false;
    office.run(4_000);

    office.failOver();
    office.run(100);

    assertThat(office.leader().departure("1")).isEqualTo(Departure.CLOSED);
    assertThat(office.leader().departure("2")).isEqualTo(Departure.SILENT);
    office.peer("1").join();
    office.run(100);
    office.failOver();
    assertThat(office.leader().departure("1")).isEqualTo(Departure.NOT_KNOWN);
  }

  @Test
  void itIsSettledAsSoonAsTheOthersAreBack() {
    office.peer("1").leave();
    office.run(200);

    office.failOver();
    assertThat(office.term.sessionManager.settled()).isFalse();
    office.run(100);

    assertThat(office.term.sessionManager.settled()).isTrue();
  }

  @Test
  void itWaitsForOneThatNobodySawLeave() {
    office.peer("1").up = false;

    office.failOver();
    office.run(1_900);
    assertThat(office.term.sessionManager.settled()).isFalse();
    office.run(200);

    assertThat(office.term.sessionManager.settled()).isTrue();
  }
}

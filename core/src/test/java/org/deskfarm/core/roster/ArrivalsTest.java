package org.deskfarm.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.quorum.log.FakeLog;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.wire.Seating;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalsTest {
  @Test
  void aSeatThatIsNotWaitedForIsStillNamedAsMissing() {
    var loop = new FakeLoop(1);
    var log =
        new FakeLog(loop) {
          @Override
          public Replica.Voters voters() {
            return new Replica.Voters(List.of("a", "b", "sleeper"), List.of("a", "b"), List.of());
          }
        };
    var arrivals = new Arrivals(loop, log);
    arrivals.expect(List.of("a", "b", "sleeper"), 3);
    arrivals.accountedFor("a");
    assertThat(arrivals.takeMissing(1)).isEmpty();

    arrivals.accountedFor("b");
    assertThat(arrivals.takeMissing(2)).containsExactly("sleeper");
    assertThat(arrivals.takeMissing(2)).isEmpty();
  }

  @Test
  void theRushIsOverOnceOnlyTheLastLeaderIsAwaited() {
    var loop = new FakeLoop(1);
    var log = new FakeLog(loop);
    log.seating = Seating.newBuilder().setSize(1_000).build();
    var arrivals = new Arrivals(loop, log);
    arrivals.expect(List.of("a", "b", "fallen"), 3);

    arrivals.accountedFor("a");
    assertThat(arrivals.rushing(1)).isTrue();
    arrivals.accountedFor("b");
    assertThat(arrivals.rushing(2)).isFalse();
    assertThat(arrivals.over(2)).isFalse();
  }

  @Test
  void peersThatReturnFromAbsencesDoNotProlongTheWait() {
    var loop = new FakeLoop(1);
    var log = new FakeLog(loop);
    log.seating = Seating.newBuilder().setSize(1_000).build();
    var arrivals = new Arrivals(loop, log);
    arrivals.expect(IntStream.range(0, 800).mapToObj(Integer::toString).toList(), 1_000);
    int present = 0;
    while (present < 500) {
      loop.run(2);
      arrivals.calls(Integer.toString(present));
      arrivals.joined(++present);
    }
    assertThat(arrivals.over(present)).isFalse();

    for (int peer = 800; peer < 830; peer++) {
      loop.run(100);
      arrivals.calls(Integer.toString(peer));
      arrivals.joined(++present);
    }

    assertThat(arrivals.over(present)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"14, 3000, true", "14, 130000, false", "20, 3000, false"})
  void anOfficeThatHasJustLostHalfIsNotTakenToBeStartingUp(int left, long ago, boolean settled) {
    var office = new FakeOffice(24, 1);
    office.peers.subList(0, left).forEach(FakePeer::leave);
    office.run(ago);
    office.failOver();
    office.run(1_000);

    assertThat(office.term.sessionManager.settled()).isEqualTo(settled);
  }

  @Test
  void theRushEndsSoonAfterTheLastArrivalThoughAbsenceProvesNothingYet() {
    var loop = new FakeLoop(1);
    var log =
        new FakeLog(loop) {
          @Override
          public Seating seating() {
            return Seating.newBuilder().setSize(100).build();
          }
        };
    var arrivals = new Arrivals(loop, log);
    for (int present = 1; present <= 70; present++) {
      loop.run(5);
      arrivals.joined(present);
      assertThat(arrivals.rushing(present)).isTrue();
    }

    loop.run(400);

    assertThat(arrivals.rushing(70)).isFalse();
    assertThat(arrivals.over(70)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1000, 700, true", "10000, 7000, true", "10000, 4000, false"})
  void onceMostHaveComeTheWaitForTheRestDoesNotGrowWithTheOffice(
      int peers, int come, boolean over) {
    var loop = new FakeLoop(1);
    var log = new FakeLog(loop);
    log.seating = Seating.newBuilder().setSize(peers).build();
    var arrivals = new Arrivals(loop, log);
    arrivals.expect(IntStream.range(0, peers).mapToObj(Integer::toString).toList(), peers);
    loop.run(700);
    assertThat(arrivals.rushing(0)).as("the first are still on their way").isTrue();
    for (int present = 1; present <= come; present++) {
      arrivals.calls(Integer.toString(present));
      arrivals.joined(present);
    }
    loop.run(900);
    assertThat(arrivals.over(come)).isFalse();
    loop.run(500);
    assertThat(arrivals.over(come)).isEqualTo(over);
  }
}

package org.deskfarm.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.core.quorum.log.FakeLog;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.Seating;
import org.junit.jupiter.api.Test;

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
    assertThat(arrivals.thinning()).isFalse();

    for (int peer = 800; peer < 830; peer++) {
      loop.run(100);
      arrivals.calls(Integer.toString(peer));
      arrivals.joined(++present);
    }

    assertThat(arrivals.thinning()).isTrue();
    assertThat(arrivals.over(present)).isTrue();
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
}

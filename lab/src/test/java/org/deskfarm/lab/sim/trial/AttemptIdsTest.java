package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.deskfarm.format.ObjectIds;
import org.junit.jupiter.api.Test;

class AttemptIdsTest {
  /** A restored job keeps its key, so an id that came again would repeat a key and a nonce. */
  @Test
  void twoLeadersThatOpenTheSameLeaseNumberTheirAttemptsApart() {
    List<Long> attempts = LongStream.of(1, 2).mapToObj(AttemptIdsTest::firstAttempt).toList();

    assertThat(ObjectIds.lease(attempts.getFirst())).isEqualTo(ObjectIds.lease(attempts.getLast()));
    assertThat(attempts).map(id -> id % ObjectIds.PER_ATTEMPT).doesNotHaveDuplicates();
  }

  private static long firstAttempt(long seed) {
    var scene = new Scene(seed, 3);
    scene.submit(scene.generator(2_000, 1));
    return scene.awaitAttempt(_ -> true).task.getAttempt();
  }
}

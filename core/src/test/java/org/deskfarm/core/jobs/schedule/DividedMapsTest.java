package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskName;
import org.junit.jupiter.api.Test;

class DividedMapsTest {
  private static final long LARGE = 5_000_000_000L;

  private final DividedMaps maps = new DividedMaps(SubmitJob.getDefaultInstance());

  @Test
  void aLargeMapIsDividedOnlyOnce() {
    assertThat(maps.mayDivide(map(LARGE, 0), 100)).isTrue();

    maps.divided(map(LARGE, 0));

    assertThat(maps.mayDivide(map(LARGE, 0), 100)).isFalse();
  }

  @Test
  void aMapThatWouldComeBackWholeKeepsItsBackup() {
    var ofAskedSize = new DividedMaps(SubmitJob.newBuilder().setMaps(10).build());

    assertThat(maps.mayDivide(map(LARGE, 7), 100)).as("a rerun").isFalse();
    assertThat(maps.mayDivide(map(LARGE / 100, 0), 100)).as("a small one").isFalse();
    assertThat(maps.mayDivide(map(LARGE, 0), 1)).as("on the only peer").isFalse();
    assertThat(ofAskedSize.mayDivide(map(LARGE, 0), 100)).isFalse();
  }

  private static Attempt map(long weight, long replaces) {
    TaskName task = TaskName.newBuilder().addSplits(3).addSplits(9).build();
    var attempt = new Attempt(1, 1, 0, task, null, replaces, 0);
    attempt.weight = weight;
    return attempt;
  }
}

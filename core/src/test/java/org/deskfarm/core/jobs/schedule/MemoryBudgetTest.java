package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.core.jobs.schedule.MemoryBudget.Claim;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long MB = 1_000_000;

  private final List<Claim> waiting =
      List.of(
          new Claim(1, 0, 100 * MB),
          new Claim(2, 5, 100 * MB),
          new Claim(3, 0, 10 * MB),
          new Claim(4, -1, 0));

  @Test
  void largeJobsBeginByPriorityWithoutOvertakingAndSmallOnesNeverWait() {
    assertThat(MemoryBudget.grant(waiting, 0, 200 * MB).jobs()).containsExactly(2L, 4L);
    assertThat(MemoryBudget.grant(waiting, 0, 260 * MB).jobs()).containsExactly(2L, 1L, 3L, 4L);
  }

  @Test
  void oneJobAlwaysBeginsAndRoomIsKeptForTheLargestThatWaits() {
    assertThat(MemoryBudget.grant(waiting, 0, 0).jobs()).containsExactly(2L, 4L);

    MemoryBudget.Grant grant = MemoryBudget.grant(waiting, 20 * MB, 110 * MB);
    assertThat(grant.jobs()).containsExactly(4L);
    assertThat(grant.reservedBytes()).isEqualTo(100 * MB);
  }
}

package org.deskfarm.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairQueueTest {
  @ParameterizedTest
  @CsvSource({
    "PUT, 1, 3, false, LAST_COPY",
    "PUT, 1, 1, true, LAST_COPY",
    "PUT, 0, 0, true, LAST_COPY",
    "MAP_OUTPUT, 1, 3, false, LAST_MAP_OUTPUT",
    "PUT, 2, 2, false, LOST_COPY",
    "PUT, 1, 2, true, LOST_COPY",
    "PUT, 1, 4, true, COVERED_LAST_COPY",
    "PUT, 3, 3, false, PROTECTION",
    "OUTPUT, 3, 3, false, OUTPUT_PROTECTION",
    "PUT, 5, 5, false, SURPLUS",
    "MAP_OUTPUT, 5, 5, false,",
    "PUT, 4, 6, false,",
    "PUT, 2, 4, false,",
    "PUT, 0, 4, true,",
    "PUT, 0, 2, false,"
  })
  void needFollowsClosenessToLoss(
      Kind kind, int present, int copies, boolean rebuildable, RepairQueue.@Nullable Need need) {
    assertThat(new RepairQueue.Health(kind, present, copies, 4, rebuildable).need())
        .isEqualTo(need);
  }

  @Test
  void anObjectIsInOneLineAndWhatAJobAwaitsGoesFirst() {
    var queue = new RepairQueue();
    var last = RepairQueue.Need.LAST_COPY;
    queue.put(1, last, false);
    queue.put(2, RepairQueue.Need.LOST_COPY, false);
    queue.put(2, last, false);
    queue.put(3, last, true);
    queue.put(1, last, false);
    assertThat(queue.size()).isEqualTo(3);
    assertThat(List.of(queue.take(last), queue.take(last), queue.take(last)))
        .containsExactly(3L, 1L, 2L);
  }
}

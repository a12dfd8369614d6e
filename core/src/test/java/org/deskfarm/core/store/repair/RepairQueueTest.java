package org.deskfarm.core.store.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.deskfarm.core.store.placement.Demand;
import org.deskfarm.core.store.placement.Health;
import org.deskfarm.core.store.placement.Need;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairQueueTest {
  @ParameterizedTest
  @CsvSource({
    "PUT, STORED, 1, 3, NONE, LAST_COPY",
    "PUT, TRASH, 1, 1, AMPLE, LAST_COPY",
    "PUT, STORED, 0, 0, AMPLE, LAST_COPY",
    "MAP_OUTPUT, RUNNING_JOB, 1, 3, NONE, LAST_MAP_OUTPUT",
    "OUTPUT, RESULT, 1, 4, THIN, THIN_COVER",
    "OUTPUT, RESULT, 1, 4, WORN, THIN_COVER",
    "PUT, RECENT_PUT, 1, 4, WORN, COVERED_LAST_COPY",
    "OUTPUT, RESULT, 2, 4, NONE, THIN_COVER",
    "OUTPUT, RESULT, 0, 4, BARE, THIN_COVER",
    "PUT, STORED, 2, 2, NONE, LOST_COPY",
    "PUT, TRASH, 1, 2, AMPLE, LOST_COPY",
    "PUT, STORED, 1, 4, THIN, COVERED_LAST_COPY",
    "PUT, STORED, 3, 3, NONE, EXTRA_COPY",
    "OUTPUT, RESULT, 2, 3, NONE, EXTRA_COPY",
    "PUT, STORED, 5, 5, NONE, SURPLUS",
    "MAP_OUTPUT, RUNNING_JOB, 5, 5, NONE,",
    "PUT, RUNNING_JOB, 1, 4, THIN,",
    "OUTPUT, RESULT, 1, 4, AMPLE,",
    "PUT, TRASH, 1, 4, AMPLE,",
    "PUT, TRASH, 3, 3, NONE,",
    "PUT, STORED, 4, 6, NONE,",
    "PUT, STORED, 2, 4, NONE,",
    "PUT, STORED, 0, 4, BARE,",
    "PUT, STORED, 0, 2, NONE,"
  })
  void needFollowsClosenessToLossAndDemand(
      ObjectPurpose kind,
      Demand demand,
      int present,
      int copies,
      Health.Cover cover,
      @Nullable Need need) {
    assertThat(new Health(kind, demand, present, copies, 3, 4, cover).need(true)).isEqualTo(need);
  }

  @Test
  void anObjectIsInOneLineAndWhatAJobAwaitsGoesFirst() {
    var queue = new RepairQueue();
    RepairQueue.Line last = queue.line(Need.LAST_COPY, Demand.STORED);
    queue.put(4, queue.line(Need.LOST_COPY, Demand.RUNNING_JOB));
    queue.put(1, last);
    queue.put(2, queue.line(Need.LOST_COPY, Demand.STORED));
    queue.put(2, last);
    queue.put(3, queue.line(Need.LAST_COPY, Demand.RUNNING_JOB));
    queue.put(1, last);
    assertThat(queue.size()).isEqualTo(4);
    var order = new ArrayList<Long>();
    for (RepairQueue.Line line : queue.lines()) {
      while (line.size() > 0) {
        order.add(queue.take(line));
      }
    }
    assertThat(order).containsExactly(3L, 1L, 2L, 4L);
  }
}

package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.Asks.begun;
import static org.deskfarm.core.coordinator.Asks.commit;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.CommitPut;
import org.junit.jupiter.api.Test;

/** A seat does one thing at a time, so no step of a put should grow with the put. */
class LongCommitTest {
  private static final int FILES_PER_PART = 1_000;

  @Test
  void theLastPartOfALargePutIsNoMoreWorkThanThatOfASmallOne() {
    long small = bytesAllocatedByLastPart(2);

    assertThat(bytesAllocatedByLastPart(40)).as("the work of the last step").isLessThan(4 * small);
  }

  /** Unlike time, this doesn't depend on the machine's load. */
  private static long bytesAllocatedByLastPart(int parts) {
    var seat = new LoneSeat(2_000_000_000);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    CommitPut.Builder put = begun(seat, ANN, "/in", List.of());
    long before = 0;
    for (int part = 0; part < parts; part++) {
      put.clearFiles().setEarlierParts(part).setPart(part < parts - 1);
      IntStream.range(part * FILES_PER_PART, (part + 1) * FILES_PER_PART)
          .forEach(file -> put.addFilesBuilder().setName("" + file));
      before = threads.getCurrentThreadAllocatedBytes();
      seat.have(ANN, commit(put));
    }
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}

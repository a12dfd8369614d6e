package org.deskfarm.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.deskfarm.engine.worker.MemoryTest.Finding;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.junit.jupiter.api.Test;

class SelfCheckTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  private final byte[] block = new byte[4096];

  @Test
  void soundMemoryPasses() {
    assertThat(new MemoryTest(8 << 20).run()).isEqualTo(Finding.SOUND);
  }

  @Test
  void aBitThatIsWrongOnceIsNotStuck() {
    block[77] = 4;
    assertThat(new MemoryTest(block, () -> {}).run()).isEqualTo(Finding.FLIPPED);
  }

  @Test
  void aBitThatIsStuckEitherWayIsFound() {
    assertThat(new MemoryTest(block, () -> block[77] |= 4).run()).isEqualTo(Finding.STUCK);
    block[77] = 0;
    assertThat(new MemoryTest(block, () -> block[77] &= ~4).run()).isEqualTo(Finding.STUCK);
  }

  @Test
  void codeThatKeepsWritingAWholeByteIsNotAStuckBit() {
    assertThat(new MemoryTest(block, () -> block[77] = 'a').run()).isEqualTo(Finding.FLIPPED);
  }

  @Test
  void aFailedCheckHasTheRestOfTheHeapTested() {
    var check = new SelfCheck(() -> Finding.SOUND, () -> Finding.STUCK);
    var corrupted = TaskResult.newBuilder();
    corrupted.getFailureBuilder().setBlame(Blame.CORRUPTION);

    assertThat(check.vouchFor(corrupted.build(), 1, 0).getFailure().getStuckBit()).isTrue();
  }

  @Test
  void noResultLeavesAWorkerOnceItsMemoryHasFailed() {
    Queue<Finding> findings = new ArrayDeque<>(List.of(Finding.SOUND, Finding.STUCK));
    var check = new SelfCheck(findings::remove, () -> Finding.SOUND);
    var output = TaskResult.newBuilder().setOutput(TaskOutput.getDefaultInstance()).build();

    assertThat(check.vouchFor(output, 1, SECOND)).isEqualTo(output);
    for (long taskNanos : new long[] {SECOND, 0}) {
      TaskResult result = check.vouchFor(output, 2, taskNanos);
      assertThat(result.hasOutput()).isFalse();
      assertThat(result.getFailure().getBlame()).isEqualTo(Blame.CORRUPTION);
      assertThat(result.getFailure().getStuckBit()).isTrue();
    }
  }
}

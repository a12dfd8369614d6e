package org.deskfarm.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.KeySample;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BandedScriptsTest {
  @TempDir Path folder;

  @Test
  void aSplitsHashIsTheSameInEveryBandAndBesideAnyOtherSplits() throws IOException {
    ScriptJob job = new ScriptJob(folder).input("/in/a", lines(3000), 16_384).mapper("cat");
    job.combiner("uniq");

    List<Long> together = job.run(map(job, 0, 3, 0).build()).getSplitHashesList();
    List<Long> lastTwo = job.run(map(job, 1, 3, 1).build()).getSplitHashesList();

    assertThat(together).hasSize(3).doesNotHaveDuplicates().doesNotContain(0L);
    assertThat(lastTwo).isEqualTo(together.subList(1, 3));
  }

  @Test
  void aSampleReadsAFewMegabytesAndEndsTheScriptsInputCleanly() throws IOException {
    ScriptJob job = new ScriptJob(folder).input("/in/a", lines(600_000), 1 << 20).mapper("sort");
    Workload.Builder map = map(job, 0, 11, 0);
    map.getTaskBuilder().getMapBuilder().clearBands().setSampleKeys(100);

    KeySample sample = job.run(map.build()).getSample();

    assertThat(sample.getInputBytes()).isBetween(3_000_000L, 5_000_000L);
    assertThat(sample.getEmittedBytes()).isBetween(10_000L, sample.getInputBytes());
    assertThat(sample.getKeysList().stream().map(key -> key.getKey().byteAt(5)).distinct())
        .hasSizeGreaterThanOrEqualTo(5);
  }

  private static String lines(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "key %07d\tvalue %d\n".formatted(i, i % 7))
        .collect(Collectors.joining());
  }

  /** A map of some consecutive splits, for one of two ranges. */
  private static Workload.Builder map(ScriptJob job, int from, int to, int range)
      throws IOException {
    List<Workload> maps = job.workloads.maps(job.program.build(), 2).subList(from, to);
    Workload.Builder map = maps.getFirst().toBuilder().clearExtents();
    var task = map.getTaskBuilder().getMapBuilder().clear();
    task.addBands(Band.newBuilder().setNumber(range).setFirstRange(range).setRanges(1));
    for (Workload one : maps) {
      task.addAllSplits(one.getTask().getMap().getSplitsList());
      map.addAllExtents(one.getExtentsList());
    }
    return map;
  }
}

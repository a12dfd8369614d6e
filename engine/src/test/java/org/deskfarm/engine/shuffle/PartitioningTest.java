package org.deskfarm.engine.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.TEXT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.KeySample;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.Test;

/** Which partition, range and band a record goes to. */
class PartitioningTest extends ShuffleFixture {
  @Test
  void mapsForOneBandEachAgreeOnEverySplit() throws IOException {
    partitions = 5;
    memory = 100_000;
    List<List<Object>> first = numbered(9000, 900);
    List<List<Object>> last = numbered(300, 7);
    bands = List.of(band(0, 0, 2), band(1, 2, 3));
    TaskOutput both = mapSplits(List.of(first, List.of(), last));
    bands = List.of(band(1, 2, 3));
    TaskOutput upper = mapSplits(List.of(first, List.of(), last));
    bands = List.of(band(0, 0, 2));
    TaskOutput lower = mapSplits(List.of(last, first));

    assertThat(upper.getSplitHashesList()).hasSize(3).isEqualTo(both.getSplitHashesList());
    assertThat(lower.getSplitHashesList())
        .containsExactly(both.getSplitHashes(2), both.getSplitHashes(0));
    assertThat(digest(upper) + digest(lower)).isEqualTo(digest(both));
    assertThat((double) upper.getEmittedBytes() / both.getEmittedBytes()).isBetween(0.7, 1.4);
    bands = List.of(band(0, 0, 2), band(1, 2, 3));
    assertReduces(List.of(upper, lower), Stream.concat(first.stream(), last.stream()).toList());
  }

  @Test
  void aSampleIsFairByBytesAndStoresNothing() throws IOException {
    Workload.Builder workload = workloads.generator(PROGRAM, 1, 0, 1).toBuilder();
    workload.getTaskBuilder().getMapBuilder().setSampleKeys(500);
    var writer = ShuffleWriter.plain(layout, workload.build(), new TaskContext(AMPLE));
    for (int i = 0; i < 20_000; i++) {
      // The long keys are a tenth of the records, and half of the bytes.
      emit(List.of(i % 10 == 0 ? "z".repeat(84) : "aaaa", (long) i), writer.sink());
    }
    KeySample sample = writer.finish(7).getSample();

    assertThat(sample.getKeysList()).hasSize(500).isSortedAccordingTo(KeyRanges.ORDER);
    assertThat(sample.getKeysList().stream().filter(key -> key.getKey().size() > 50).count())
        .isBetween(200L, 300L);
    assertThat(sample.getInputBytes()).isEqualTo(7);
    assertThat(Path.of(workload.getScratch())).isEmptyDirectory();
  }

  /** Maps of one job may run on different builds, so these can never change. */
  @Test
  void partitionsAreTheSameEverywhere() {
    var textFirst = new RecordLayout(List.of(TEXT, NUMBER), 2, 2);
    Rows rows = new Rows(textFirst);
    List<Integer> found = new ArrayList<>();
    for (String key : List.of("", "a", "café", "a key of more than eight bytes")) {
      rows.setText(0, 0, key.getBytes(ISO_8859_1), 0, key.length());
      rows.setNumber(0, 1, -key.length());
      long[] partition = new long[1];
      long[] hashes = {RowHash.extend(RowHash.SEED, rows, 0, 0)};
      new Partitioner(textFirst, 400).choose(rows, hashes, 0, 1, partition);
      found.add((int) partition[0]);
    }
    assertThat(found).containsExactly(99, 242, 273, 247);
  }

  /** Kept state holds sums of these hashes. This one is 0.5.0's. */
  @Test
  void textsOfEachLengthHashAsTheyDid() {
    Rows rows = new Rows(new RecordLayout(List.of(TEXT), 1, 1));
    byte[] text = new byte[40];
    new Random(1).nextBytes(text);
    long sum = 0;
    for (int length = 0; length <= text.length; length++) {
      rows.clear();
      rows.setText(0, 0, text, 0, length);
      sum += RowHash.extend(RowHash.SEED, rows, 0, 0);
    }
    assertThat(sum).isEqualTo(-8137189996298405480L);
  }

  @Test
  void regularKeysSpreadEvenly() throws IOException {
    layout = new RecordLayout(List.of(NUMBER), 1, 1);
    partitions = 16;
    TaskOutput output =
        map(IntStream.range(0, 32_000).mapToObj(i -> List.<Object>of((long) i << 32)).toList());
    for (int partition = 0; partition < partitions; partition++) {
      assertThat(reduce(partition, List.of(output)).size()).isBetween(1800, 2200);
    }
  }
}

package org.deskfarm.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void rowsWhoseRangesKeepGrowingComeBackAndSortAsTheirWordsDo() {
    for (int trial = 0; trial < 300; trial++) {
      RecordLayout layout = numbers(random.nextInt(1, 6));
      var buckets =
          new Buckets(layout, 1, 1, new MapMemory(trial % 5 == 0 ? 50_000 : 1 << 20, false));
      List<long[]> added = new ArrayList<>();
      long centre = new long[] {0, Long.MAX_VALUE, Long.MIN_VALUE, random.nextLong()}[trial % 4];
      for (int shift = 63; shift >= 0; shift -= random.nextInt(1, 80)) {
        Rows batch = batch(layout, centre, shift, trial % 3 == 0);
        added.addAll(listed(batch.columns, layout.fields(), batch.size));
        buckets.add(batch, new long[batch.size]);
      }
      RowPacking packing = Objects.requireNonNull(buckets.packing());
      var words = new Rows(numbers(packing.words()));
      buckets.take(0, added.size(), 1, words, new Rows(layout));
      long[][] columns = new long[layout.fields()][words.size];
      packing.unpack(words.columns, words.size, 0, layout.fields(), columns);

      assertThat(listed(columns, layout.fields(), words.size)).containsExactlyElementsOf(added);
      for (int row = 1; row < words.size; row++) {
        assertThat(Integer.signum(words.compare(row, words, row - 1, 0, words.width)))
            .isEqualTo(Integer.signum(Arrays.compare(added.get(row), added.get(row - 1))));
      }
    }
  }

  private Rows batch(RecordLayout layout, long centre, int shift, boolean oneSided) {
    var rows = new Rows(layout);
    int count = random.nextInt(1, 40);
    rows.reserveRows(count);
    for (; rows.size < count; rows.size++) {
      for (int field = 0; field < rows.width; field++) {
        long step = random.nextBoolean() ? 0 : random.nextLong() >> shift;
        rows.setNumber(rows.size, field, centre + (oneSided ? -Math.abs(step) : step));
      }
    }
    return rows;
  }

  private static RecordLayout numbers(int fields) {
    return new RecordLayout(
        Collections.nCopies(fields, RecordLayout.Type.NUMBER), 1, (fields + 1) / 2);
  }

  private static List<long[]> listed(long[][] columns, int fields, int count) {
    List<long[]> rows = new ArrayList<>();
    for (int row = 0; row < count; row++) {
      int at = row;
      rows.add(Arrays.stream(columns, 0, fields).mapToLong(column -> column[at]).toArray());
    }
    return rows;
  }
}

package org.deskfarm.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.TEXT;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSorterTest {
  private static final int[] BITS = {0, 1, 3, 12, 31, 47, 63, 64};

  @Test
  void tiesOfEverySizeAreOrderedByAllTheirFields() {
    for (int seed = 0; seed < 400; seed++) {
      Rows rows = tiedRows(new Random(seed));
      int[] order = IntStream.range(0, rows.size).toArray();
      int from = seed % 3;

      new RowSorter(rows).sort(order, from, rows.size);

      assertThat(IntStream.range(from + 1, rows.size).filter(i -> falls(rows, order, i)).count())
          .as("seed %d", seed)
          .isZero();
      assertThat(IntStream.of(order).distinct().count()).as("seed %d", seed).isEqualTo(rows.size);
    }
  }

  private static boolean falls(Rows rows, int[] order, int at) {
    return rows.compare(order[at - 1], rows, order[at], 0, rows.width) > 0;
  }

  private static Rows tiedRows(Random random) {
    List<RecordLayout.Type> types =
        IntStream.range(0, 2 + random.nextInt(4))
            .mapToObj(_ -> random.nextInt(6) == 0 ? TEXT : NUMBER)
            .toList();
    var rows = new Rows(new RecordLayout(types, 1, 1 + random.nextInt(2)));
    int count = 30 + random.nextInt(3000);
    long[] keys = random.longs(Math.ceilDiv(count, 1 + random.nextInt(30))).toArray();
    rows.reserveRows(count);
    for (int field = 0; field < rows.width; field++) {
      int bits = BITS[random.nextInt(BITS.length)];
      for (int row = 0; row < count; row++) {
        long drawn = field == 0 ? keys[random.nextInt(keys.length)] : random.nextLong();
        long value = bits == 0 ? 7 : drawn >> -bits;
        if (rows.isText[field]) {
          rows.setText(row, field, new byte[] {(byte) value, (byte) (value >> 8)}, 0, 2);
        } else {
          rows.setNumber(row, field, value);
        }
      }
    }
    rows.size = count;
    return rows;
  }
}

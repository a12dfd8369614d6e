package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ObjectRowsTest {
  private static final int ROWS = 600;
  private static final long[] SIZES = {
    0, 65_535, 65_536, (1 << 29) - 2, (1 << 29) - 1, 1 << 29, Long.MAX_VALUE
  };
  private static final int[] HOLDS = {-1, 0, 1, 65_534, 65_535, 65_536, Integer.MAX_VALUE};
  private static final int[] PEERS = {0, 1, 2, 3, 4, 5, 40_000, 65_534};

  private static final class PlainRow {
    final List<Integer> holders = new ArrayList<>();
    long size;
    int holds;
    byte kind;
  }

  @Test
  void noChangeTouchesAnotherValue() {
    var random = new Random(1);
    var rows = new ObjectRows();
    List<PlainRow> model = Stream.generate(PlainRow::new).limit(ROWS).toList();
    for (int step = 0; step < 30_000; step++) {
      int row = random.nextInt(Math.min(ROWS, 1 + step / 20));
      rows.makeRoom(row + 1);
      PlainRow plain = model.get(row);
      assertThat(rows.size(row)).isEqualTo(plain.size);
      assertThat(rows.holds(row)).isEqualTo(plain.holds);
      assertThat(rows.kind(row)).isEqualTo(plain.kind);
      assertThat(IntStream.range(0, rows.copies(row)).map(copy -> rows.holder(row, copy)))
          .containsExactlyElementsOf(plain.holders);
      change(rows, row, plain, random);
    }
  }

  private static void change(ObjectRows rows, int row, PlainRow plain, Random random) {
    switch (random.nextInt(5)) {
      case 0 -> {
        plain.size = SIZES[random.nextInt(SIZES.length)];
        rows.setSize(row, plain.size);
      }
      case 1 -> {
        plain.holds = HOLDS[random.nextInt(HOLDS.length)];
        rows.setHolds(row, plain.holds);
      }
      case 2 -> {
        plain.kind = (byte) random.nextInt(8);
        rows.setKind(row, plain.kind);
      }
      default -> {
        Integer peer = PEERS[random.nextInt(PEERS.length)];
        boolean held = plain.holders.remove(/* element */ peer);
        assertThat(rows.heldBy(row, peer)).isEqualTo(held);
        assertThat(rows.dropHolder(row, peer)).isEqualTo(held);
        if (!held) {
          plain.holders.add(peer);
          rows.addHolder(row, peer);
        }
      }
    }
  }
}

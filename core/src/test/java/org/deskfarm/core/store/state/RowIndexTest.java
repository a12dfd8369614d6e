package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowIndexTest {
  /** Few ids, so that the row that was last found is often freed or reused. */
  @Test
  void findsWhatAMapWouldWhileRowsComeAndGo() {
    var random = new Random(1);
    var index = new RowIndex();
    Map<Long, Integer> rows = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      long id = random.nextInt(12);
      int row = rows.getOrDefault(id, RowIndex.NONE);
      assertThat(index.find(id)).isEqualTo(row);
      if (row != RowIndex.NONE && random.nextBoolean()) {
        index.remove(row);
        rows.remove(id);
      } else if (row == RowIndex.NONE && id != 0) {
        rows.put(id, index.insert(id));
      }
    }
  }
}

package org.deskfarm.core.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Field;
import java.util.stream.IntStream;
import org.deskfarm.core.env.DamagedState;
import org.junit.jupiter.api.Test;

final class DamagedSplitsTest extends OnAJobLog {
  @Test
  void aFlippedBitInAFilesFirstSplitStopsTheSeat() throws ReflectiveOperationException {
    IntStream.range(0, 6).forEach(file -> put(ANN, "/in/" + file, 1));
    long job = submit(ANN, job("/in", "/out").setWholeFileBytes(CHUNK_BYTES));
    assertThat(splits(job)).hasSize(6);
    int[] starts = (int[]) field(field(input(job), "fileStarts"), "values");

    for (int file = starts.length - 1; file >= 0; file--) {
      for (int bit = 0; bit < Integer.SIZE; bit++) {
        starts[file] ^= 1 << bit;
        assertThatThrownBy(() -> splits(job)).isInstanceOf(DamagedState.class);
        starts[file] ^= 1 << bit;
      }
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}

package org.deskfarm.engine.shuffle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.TEXT;

import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.job.LocalWorkloads;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flips a bit in any array that a map or a reduce holds. The job fails, or else it is right. */
class BitFlipTest {
  private static final RecordLayout LAYOUT = new RecordLayout(List.of(NUMBER, TEXT, NUMBER), 1, 2);
  private static final Program PROGRAM = Program.getDefaultInstance();
  private static final int PARTITIONS = 2;
  private static final int MAPS = 2;
  private static final int RECORDS = 16 * RecordSink.MAX_WAITING;
  private static final int MEMORY_BYTES = 8 << 20;
  private static final int TRIALS = 150;

  private final SplittableRandom random = new SplittableRandom(1);
  private LocalWorkloads workloads;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noFlipChangesAnAnswer(boolean folds, @TempDir Path folder) throws Exception {
    workloads = new LocalWorkloads(folder);
    String right = run(folds, -1);
    int caught = 0;
    for (int trial = 0; trial < TRIALS; trial++) {
      try {
        assertThat(run(folds, random.nextInt(MAPS + PARTITIONS))).isEqualTo(right);
      } catch (TaskException e) {
        assertThat(e.failure().getBlame()).isEqualTo(Blame.CORRUPTION);
        caught++;
      } catch (IndexOutOfBoundsException flippedPosition) {
        // The attempt fails all the same.
      }
    }
    assertThat(caught).isGreaterThan(TRIALS / 10);
  }

  /** Returns each key's total. One task, by its number, gets a flip. */
  private String run(boolean folds, int flipped) throws Exception {
    List<MapOutput> runs = new ArrayList<>();
    for (int map = 0; map < MAPS; map++) {
      runs.addAll(map(map, folds, map == flipped).getRunsList());
    }
    var totals = new StringBuilder();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      Workload reduce = workloads.reduce(PROGRAM, PARTITIONS, partition, runs);
      reduce(reduce, MAPS + partition == flipped, totals);
    }
    return totals.toString();
  }

  private TaskOutput.Builder map(int index, boolean folds, boolean flip)
      throws IOException, IllegalAccessException {
    Workload workload = workloads.generator(PROGRAM, PARTITIONS, index, MAPS);
    var context = new TaskContext(MEMORY_BYTES);
    ShuffleWriter writer =
        folds
            ? ShuffleWriter.folding(LAYOUT, workload, context, BitFlipTest::adding)
            : ShuffleWriter.plain(LAYOUT, workload, context);
    var values = new SplittableRandom(index);
    for (int record = 0; record < RECORDS; record++) {
      // No record is waiting to be hashed just then.
      if (flip && record == RECORDS - RecordSink.MAX_WAITING) {
        flipIn(writer);
      }
      byte[] text = ("key " + values.nextInt(8)).getBytes(UTF_8);
      writer.sink().setNumber(0, values.nextInt(500));
      writer.sink().setText(1, text, 0, text.length);
      writer.sink().setNumber(2, values.nextLong() >> values.nextInt(20, 64));
      writer.sink().emit();
    }
    return writer.finish(0);
  }

  private void reduce(Workload workload, boolean flip, StringBuilder totals)
      throws IllegalAccessException {
    try (var reader = new ShuffleReader(LAYOUT, workload, new TaskContext(MEMORY_BYTES))) {
      RecordCursor cursor = reader.open();
      long total = 0;
      for (int read = 1; cursor.next(); read++) {
        if (cursor.startsGroup()) {
          totals.append(total).append('\n').append(cursor.number(0));
          totals.append(new String(cursor.bytes(), cursor.offset(1), cursor.length(1), UTF_8));
          total = 0;
        }
        total += cursor.number(2);
        // The cursor has shown all that it has hashed just then.
        if (flip && read == 256) {
          flipIn(cursor);
        }
      }
      totals.append(total);
    }
  }

  private static RecordSink.Fold adding(Rows rows) {
    return (total, next) -> rows.setNumber(total, 2, rows.cell(total, 2) + rows.cell(next, 2));
  }

  /** Each byte is as likely as any other. */
  private void flipIn(Object root) throws IllegalAccessException {
    List<Object> arrays = new ArrayList<>();
    collect(root, Collections.newSetFromMap(new IdentityHashMap<>()), arrays);
    int at = random.nextInt(arrays.stream().mapToInt(BitFlipTest::bytes).sum());
    for (Object array : arrays) {
      if (at >= 0 && at < bytes(array)) {
        switch (array) {
          case long[] longs -> longs[at / Long.BYTES] ^= 1L << random.nextInt(Long.SIZE);
          case int[] ints -> ints[at / Integer.BYTES] ^= 1 << random.nextInt(Integer.SIZE);
          default -> ((byte[]) array)[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
      }
      at -= bytes(array);
    }
  }

  private static int bytes(Object array) {
    int each = array instanceof long[] ? Long.BYTES : array instanceof int[] ? Integer.BYTES : 1;
    return Array.getLength(array) * each;
  }

  private static void collect(Object object, Set<Object> seen, List<Object> arrays)
      throws IllegalAccessException {
    if (object == null || !seen.add(object)) {
      return;
    }
    if (object instanceof long[] || object instanceof int[] || object instanceof byte[]) {
      arrays.add(object);
    } else if (object instanceof Object[] elements) {
      collect(Arrays.asList(elements), seen, arrays);
    } else if (object instanceof Collection<?> elements) {
      for (Object element : elements) {
        collect(element, seen, arrays);
      }
    } else if (object.getClass().getPackageName().equals(Rows.class.getPackageName())) {
      for (Field field : object.getClass().getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          collect(field.get(object), seen, arrays);
        }
      }
    }
  }
}

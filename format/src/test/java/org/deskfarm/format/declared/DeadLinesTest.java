package org.deskfarm.format.declared;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.deskfarm.format.ObjectIds;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bit that flips in a vector, at any time, gives the right lines or an exception. */
final class DeadLinesTest {
  @ParameterizedTest
  @ValueSource(strings = {"nothing", "stored", "packed", "block"})
  void aFlippedBitIsNeverUsed(String where) throws Exception {
    var random = new Random(1);
    int noticed = 0;
    for (int trial = 0; trial < 500; trial++) {
      long[] lines = random.longs(6_000, 1, 100_000).distinct().sorted().toArray();
      long digest = DeadLines.digest(Arrays.stream(lines).map(ObjectIds::hash).sum());
      byte[] vector = DeadLines.pack(lines);
      long from = random.nextInt(100_000);
      LongStream.Builder given = LongStream.builder();
      try {
        if (where.equals("stored")) {
          flip(vector, vector.length, random);
        }
        var dead = new DeadLines(vector, digest);
        long line = dead.firstFrom(from);
        if (where.equals("packed")) {
          flip(((ByteBuffer) field(dead, where)).array(), vector.length, random);
        } else if (where.equals("block")) {
          long[] block = (long[]) field(dead, where);
          block[random.nextInt(block.length)] ^= 1L << random.nextInt(4);
        }
        for (; line != DeadLines.NONE_LEFT; line = dead.firstFrom(line + 1)) {
          given.add(line);
        }
      } catch (RuntimeException _) {
        noticed++;
        continue;
      }
      assertThat(given.build().toArray())
          .isEqualTo(Arrays.stream(lines).filter(line -> line >= from).toArray());
    }
    assertThat(noticed == 0).isEqualTo(where.equals("nothing"));
  }

  private static void flip(byte[] bytes, int length, Random random) {
    bytes[random.nextInt(length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  private static Object field(DeadLines dead, String name) throws ReflectiveOperationException {
    Field field = DeadLines.class.getDeclaredField(name);
    field.setAccessible(true);
    return field.get(dead);
  }
}

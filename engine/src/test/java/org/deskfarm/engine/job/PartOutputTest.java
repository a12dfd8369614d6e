package org.deskfarm.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.deskfarm.api.Output;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.scan.LineDigest;
import org.deskfarm.format.text.Cut;
import org.deskfarm.format.text.Head;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whether or not its numbers are spelled on the way, a part holds the text that was written. */
class PartOutputTest {
  private static final List<String> PREFIXES =
      List.of("", "", "", "", "", "P", "INV-", "-", " ", "é", "\"", "a,", "7", "policy no ");
  private static final List<String> ODD_TEXTS =
      List.of("total,7\n", "\"two\nlines\",1\n", "\"open\n", "no end", "\r\n", "\n", "1,2\r");

  @TempDir Path folder;

  @Test
  void anyMixOfRowsAndTextReadsBackAsWritten() throws IOException {
    int withTables = 0;
    for (int seed = 0; seed < 200; seed++) {
      Path scratch = Files.createDirectory(folder.resolve("mix" + seed));
      var part = part(scratch);
      var plain = new Plain();
      writeMix(new Random(seed), part);
      writeMix(new Random(seed), plain);

      TaskOutput.Builder output = part.finish();

      check(output, scratch, plain.text());
      withTables += output.getChunksList().stream().anyMatch(Chunk::hasLinesDigest) ? 1 : 0;
    }
    assertThat(withTables).isGreaterThan(40);
  }

  @Test
  void rowsOfNumbersAreCutIntoChunksThatRepeatTheHead() throws IOException {
    var part = part(folder);
    var plain = new Plain();
    for (Output out : List.of(part, plain)) {
      out.append("policy,amount").endLine();
      for (long row = 0; row < 1_400_000; row++) {
        out.append('P').appendPadded(row, 16).comma().append(-row * row * 1000).endLine();
      }
      out.append("the end");
    }

    TaskOutput.Builder output = part.finish();

    check(output, folder, plain.text());
    assertThat(output.getChunksList())
        .map(Chunk::hasLinesDigest)
        .containsExactly(true, true, true, false);
  }

  @Test
  void aFlipInRowsThatWaitFailsTheTask() throws Exception {
    var random = new Random(1);
    for (int trial = 0; trial < 100; trial++) {
      var part = part(Files.createDirectory(folder.resolve("flip" + trial)));
      for (int row = 0; row < 3000; row++) {
        part.append(row).comma().append(random.nextInt(5)).endLine();
      }
      long[][] columns =
          (long[][]) field(field(field(field(part, "part"), "tables"), "rows"), "columns");
      columns[random.nextInt(2)][random.nextInt(2000)] ^= 1L << random.nextInt(Long.SIZE);

      assertThat(catchThrowableOfType(TaskException.class, part::finish).failure().getBlame())
          .isEqualTo(Blame.CORRUPTION);
    }
  }

  private static void writeMix(Random random, Output out) {
    for (int stretch = random.nextInt(6); stretch >= 0; stretch--) {
      if (random.nextInt(3) == 0) {
        out.append(pick(random, ODD_TEXTS).repeat(random.nextInt(8) == 0 ? 30_000 : 1));
      }
      int columns = 1 + random.nextInt(random.nextInt(10) == 0 ? 600 : 5);
      String delimiter = pick(random, List.of(",", ",", "\t", ";", "|", " "));
      String[] prefixes = new String[columns];
      Arrays.setAll(prefixes, _ -> random.nextInt(3) == 0 ? pick(random, PREFIXES) : "");
      int[] digits = random.ints(columns, -20, 18).map(drawn -> Math.max(1, drawn)).toArray();
      int shortest = pick(random, List.of(10, 11, 11, 30, 60));
      for (int row = random.nextInt(40_000 / columns); row > 0; row--) {
        for (int column = 0; column < columns; column++) {
          out.append(column == 0 ? "" : delimiter).append(prefixes[column]);
          long number = random.nextLong() >> random.nextInt(shortest, Long.SIZE);
          if (random.nextInt(20_000) == 0) {
            out.appendUnsigned(number).append(Long.MIN_VALUE);
          } else {
            out.appendPadded(number, digits[column]);
          }
        }
        out.endLine();
      }
    }
  }

  private static void check(TaskOutput.Builder output, Path scratch, byte[] expected)
      throws IOException {
    int offset = 0;
    for (Chunk chunk : output.getChunksList()) {
      byte[] body = section(chunk, scratch, Cut.BODY_SECTION);
      assertThat(Arrays.equals(body, 0, body.length, expected, offset, offset + chunk.getLength()))
          .isTrue();
      assertThat(chunk.getOffset()).isEqualTo(offset);
      assertThat(chunk.getLine()).isEqualTo(1 + lines(expected, offset));
      if (chunk.hasLinesDigest()) {
        assertThat(chunk.getLinesDigest()).isEqualTo(LineDigest.of(body));
      } else {
        assertThat(chunk.getChecksum()).isEqualTo(ReadBack.checksum(body, 0, body.length));
      }
      assertThat(section(chunk, scratch, Cut.HEAD_SECTION))
          .isEqualTo(offset == 0 ? new byte[0] : Head.of(expected, expected.length));
      offset += body.length;
    }
    assertThat(offset).isEqualTo(expected.length);
    assertThat(output.getLinesDigest()).isEqualTo(LineDigest.of(expected));
    boolean whole = offset > 0 && expected[offset - 1] == '\n';
    assertThat(output.getWholeLines()).isEqualTo(whole ? lines(expected, offset) : 0);
  }

  private static long lines(byte[] text, int length) {
    return new String(text, 0, length, UTF_8).lines().count();
  }

  private static byte[] section(Chunk chunk, Path scratch, int section) throws IOException {
    byte[] sealed = Files.readAllBytes(scratch.resolve(ObjectIds.name(chunk.getObject().getId())));
    var text = new ByteArrayOutputStream();
    ReadBack.decode(
        chunk.getObject(),
        StoredFile.KEY.toByteArray(),
        section,
        ByteSource.of(ByteBuffer.wrap(sealed)),
        text::write);
    return text.toByteArray();
  }

  private static PartOutput part(Path scratch) {
    var task = Task.newBuilder().setAttempt(ObjectIds.first(7)).setKey(StoredFile.KEY);
    return new PartOutput(
        Workload.newBuilder().setScratch(scratch.toString()).setTask(task).build(),
        new TaskContext(1 << 20));
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  /** Spells each number at once. */
  private static final class Plain extends Output {
    private final ByteArrayOutputStream text = new ByteArrayOutputStream();

    @Override
    protected void deliver(byte[] bytes, int offset, int length) {
      text.write(bytes, offset, length);
    }

    byte[] text() {
      flush();
      return text.toByteArray();
    }
  }
}

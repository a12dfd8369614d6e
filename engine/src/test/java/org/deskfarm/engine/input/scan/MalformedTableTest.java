package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.engine.Mutations;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.table.Cells;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableColumn;
import org.deskfarm.format.table.TableWriter;
import org.junit.jupiter.api.Test;

/** Bytes that passed their checksum but that no sound writer made: a result, or a clear error. */
class MalformedTableTest {
  private static final long MOST_ALLOCATED = 1 << 20;

  /** It has each kind of column, and runs of each form. */
  private static final byte[] TEXT =
      IntStream.range(0, 70)
          .mapToObj(
              i ->
                  "7,%d,%d,\"P-%04d\",2024-02-%02d,%s,\"n\n%x\",%s,%dMAY2024\r\n"
                      .formatted(
                          i * 31 % 17 - 8,
                          i % 9 == 0 ? 1L << i % 50 : 0,
                          i,
                          i % 28,
                          i % 3 == 0 ? "open" : "",
                          i * 7919,
                          i % 5 == 0 ? "NA" : i / 4.0,
                          i))
          .collect(Collectors.joining())
          .getBytes(ISO_8859_1);

  private final byte[] sound = encode();

  @Test
  void aTableThatIsCutShortIsRefused() {
    for (int size = 0; size < sound.length; size++) {
      byte[] cut = Arrays.copyOf(sound, size);
      assertThatThrownBy(() -> decode(new Table(), cut, TEXT.length))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aChangedTableGivesRowsOrAClearError() {
    Mutations.tryEach(
        sound,
        MOST_ALLOCATED,
        MalformedException.class,
        bytes -> decode(new Table(), bytes, TEXT.length));
  }

  @Test
  void aReaderThatRefusedATableStillReadsTheNext() {
    var table = new Table();
    Mutations.tryEach(
        sound,
        MOST_ALLOCATED,
        MalformedException.class,
        bytes -> {
          try {
            decode(table, bytes, TEXT.length);
          } finally {
            assertThat(Arrays.equals(decode(table, sound, TEXT.length), TEXT)).isTrue();
          }
        });
  }

  @Test
  void aChangedRunGivesValuesOrAClearError() {
    var random = new Random(1);
    // Values of one width, and then of many.
    for (int widths : new int[] {1, 50}) {
      long[] values =
          random.longs(100, 0, 1L << 50).map(v -> v >> random.nextInt(widths)).toArray();
      ByteBuffer run = ByteBuffer.allocate(ColumnCodec.maxBytes(values.length));
      new ColumnCodec().write(values, values.length, run);
      Mutations.tryEach(
          Arrays.copyOf(run.array(), run.position()),
          MOST_ALLOCATED,
          MalformedException.class,
          bytes -> {
            byte[] padded = Arrays.copyOf(bytes, bytes.length + ColumnCodec.SLACK);
            ColumnCodec.read(ByteBuffer.wrap(padded, 0, bytes.length), values.length, values);
          });
    }
  }

  @Test
  void aSealedTableWithTheWrongLengthIsADamagedObject() throws IOException {
    byte[] key = "seals the malformed table alone.".getBytes(ISO_8859_1);
    var stored = new ByteArrayOutputStream();
    var writer = new ObjectWriter(1, key, Channels.newChannel(stored));
    writer.writeTable(sound, sound.length, TEXT.length - 1);
    writer.endSection();
    writer.finish();
    var source = ByteSource.of(ByteBuffer.wrap(stored.toByteArray()));

    assertThatThrownBy(SectionReader.ofObject(1, key, 0, source, stored.size())::readAll)
        .isInstanceOf(DamagedObjectException.class)
        .hasMessageContaining("not as long as its frame says");
  }

  private static byte[] encode() {
    try (var writer = new TableWriter((byte) ',')) {
      assertThat(writer.encode(TEXT, 0, TEXT.length)).isEqualTo(TEXT.length);
      return Arrays.copyOf(writer.bytes(), writer.size());
    }
  }

  /** Asks for everything that a job or a {@code get} can. */
  private static byte[] decode(Table table, byte[] stored, int textLength) {
    System.arraycopy(stored, 0, table.buffer(stored.length), 0, stored.length);
    table.load(stored.length, textLength);
    table.linesBefore(table.rows() - 1);
    for (int index = 0; index < table.columnCount(); index++) {
      TableColumn column = table.column(index);
      column.figures();
      column.dates();
      column.serials("P-".getBytes(ISO_8859_1), 4);
      Cells cells = column.cells();
      for (int row = 0; row < table.rows(); row++) {
        var _ = ByteBuffer.wrap(cells.bytes(), cells.start(row), cells.end(row) - cells.start(row));
      }
    }
    byte[] text = new byte[textLength];
    table.spell(text, 0);
    return text;
  }
}

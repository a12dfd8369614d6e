package org.deskfarm.format.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.SplittableRandom;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableWriter;
import org.junit.jupiter.api.Test;

class TableGroupsTest {
  private static final long ID = 7;
  private static final byte[] KEY = new byte[32];
  private static final int ROWS = 1500;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();
  private final ByteArrayOutputStream stored = new ByteArrayOutputStream();
  private final ObjectWriter writer = new ObjectWriter(ID, KEY, Channels.newChannel(stored));
  private long sum;
  private long bytesRead;

  @Test
  void anyMixOfTablesAndTextComesBack() throws IOException {
    for (int stretch = 0; stretch < 30; stretch++) {
      addTables(random.nextInt(8), ",x".repeat(random.nextInt(2)));
      if (random.nextBoolean()) {
        writer.write(new byte[] {'?', '\n'}, 0, 2);
        text.write(new byte[] {'?', '\n'});
      }
    }
    addTables(5, ",x,x");
    byte[] object = finish();

    var verifier = ObjectVerifier.ofObject(ID);
    verifier.update(ByteBuffer.wrap(object));
    verifier.finish();
    assertThat(open(object).readAll()).isEqualTo(text.toByteArray());
  }

  @Test
  void aColumnThatIsNotAskedForIsNotRead() throws IOException {
    addTables(40, "");
    byte[] object = finish();

    assertThat(addUp(object)).isEqualTo(sum);
    assertThat(bytesRead).isLessThan(object.length / 5);
  }

  @Test
  void aChangedByteIsNoticedByEachReaderThatItCouldMislead() throws IOException {
    addTables(6, "");
    byte[] object = finish();
    int noticed = 0;
    for (int at = ObjectHeader.BYTES; at < object.length - 40; at += 1 + at / 40) {
      byte[] changed = object.clone();
      changed[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      try {
        assertThat(addUp(changed)).isEqualTo(sum);
      } catch (DamagedObjectException | UncheckedIOException e) {
        noticed++;
      }
      assertThatThrownBy(() -> open(changed).readAll()).isInstanceOf(DamagedObjectException.class);
    }
    assertThat(noticed).isGreaterThan(100);
  }

  @Test
  void aFailureToFetchAColumnCannotBeSwallowed() throws IOException {
    addTables(6, "");
    byte[] object = finish();
    object[object.length / 2] ^= 1;
    var table = new Table();
    assertThat(open(object).readTable(table, _ -> true)).isTrue();

    assertThatThrownBy(() -> table.column(1)).hasCauseInstanceOf(DamagedObjectException.class);
    assertThatThrownBy(table::isIntact).hasCauseInstanceOf(DamagedObjectException.class);
  }

  private void addTables(int count, String moreFields) throws IOException {
    try (var tables = new TableWriter((byte) ',')) {
      for (int table = 0; table < count; table++) {
        var rows = new StringBuilder();
        for (int row = 0; row < ROWS; row++) {
          int number = random.nextInt(1000);
          sum += number;
          rows.append(number).append(",a").append(Long.toString(random.nextLong(), 36));
          rows.append(moreFields).append('\n');
        }
        byte[] bytes = rows.toString().getBytes(UTF_8);
        assertThat(tables.encode(bytes, 0, bytes.length)).isEqualTo(bytes.length);
        writer.writeTable(tables.bytes(), tables.size(), bytes.length);
        text.write(bytes);
      }
    }
  }

  private byte[] finish() throws IOException {
    writer.endSection();
    var _ = writer.finish();
    return stored.toByteArray();
  }

  private SectionReader open(byte[] object) throws IOException {
    ByteSource whole = ByteSource.of(ByteBuffer.wrap(object));
    ByteSource counted =
        (position, into, offset, length) -> {
          bytesRead += length;
          return whole.read(position, into, offset, length);
        };
    return SectionReader.ofObject(ID, KEY, 0, counted, object.length);
  }

  private long addUp(byte[] object) throws IOException {
    SectionReader reader = open(object);
    var table = new Table();
    long total = 0;
    while (reader.readTable(table, _ -> true)) {
      long[] numbers = requireNonNull(table.column(0).figures()).values();
      for (int row = 0; row < table.rows(); row++) {
        total += numbers[row];
      }
      assertThat(table.isIntact()).isTrue();
    }
    assertThat(reader.readAll()).isEmpty();
    return total;
  }
}

package org.deskfarm.engine.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.RecordLayout.Type.TEXT;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.engine.Mutations;
import org.deskfarm.format.column.MalformedException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pieces that no sound writer made: records, or a clear error. */
class MalformedPieceTest {
  private static final RecordLayout LAYOUT =
      new RecordLayout(List.of(NUMBER, TEXT, NUMBER, TEXT), 1, 2);
  private static final int ROWS = 100;
  private static final long MOST_ALLOCATED = 2 << 20;

  private byte[] sound;

  @BeforeEach
  void writeAPiece() throws IOException {
    var rows = new Rows(LAYOUT);
    rows.reserveRows(ROWS);
    for (int row = 0; row < ROWS; row++) {
      byte[] text = "k".repeat(row % 3).getBytes(ISO_8859_1);
      rows.setNumber(row, 0, row / 3);
      rows.setText(row, 1, text, 0, text.length);
      rows.setNumber(row, 2, row % 9 == 0 ? 1L << row % 50 : 0);
      rows.setText(row, 3, text, 0, text.length / 2);
    }
    int[] order = IntStream.range(0, ROWS).toArray();
    var writer =
        new PieceWriter(
            LAYOUT,
            (bytes, from, length) -> sound = Arrays.copyOfRange(bytes, from, from + length));
    writer.start(PieceHeader.of(1, 0, rows, order, 0, ROWS));
    writer.write(rows, order, 0, ROWS - 20);
    writer.write(rows, order, ROWS - 20, ROWS);
    writer.end(writer.hash());
    assertThat(mergeWithSound(sound)).isEqualTo(2 * ROWS);
  }

  @Test
  void aPieceThatIsCutShortIsRefused() {
    for (int size = 0; size < sound.length; size++) {
      byte[] cut = Arrays.copyOf(sound, size);
      assertThatThrownBy(() -> mergeWithSound(cut)).hasMessageEndingWith("it is cut short");
    }
  }

  @Test
  void aChangedPieceGivesRecordsOrAClearError() {
    Mutations.tryEach(sound, MOST_ALLOCATED, MalformedException.class, this::mergeWithSound);
  }

  @Test
  void soDoesOneWithATableOfSerialNumbers() throws IOException {
    var rows = new Rows(LAYOUT);
    rows.reserveRows(ROWS);
    for (; rows.size < ROWS; rows.size++) {
      rows.setNumber(rows.size, 0, rows.size);
      rows.setNumber(rows.size, 2, 1_000L * Math.floorMod(RowHash.finish(rows.size), ROWS));
    }
    var piece = new ByteArrayOutputStream();
    var writer = new PieceWriter(LAYOUT, piece::write);
    var all = new SerialEncoder.Stretch(0, 1_000 * ROWS);
    writer.use(List.of(requireNonNull(SerialEncoder.of(2, 1_000, List.of(all)))));
    writer.start(new PieceHeader(1, 0, ROWS, 0));
    writer.write(rows);
    writer.end(writer.hash());

    assertThat(piece.toByteArray()).startsWith(PieceHeader.SERIAL_VERSION);
    Mutations.tryEach(
        piece.toByteArray(), MOST_ALLOCATED, MalformedException.class, this::mergeWithSound);
  }

  private long mergeWithSound(byte[] piece) throws IOException {
    var merger = new Merger(LAYOUT, List.of(open(piece), open(sound)));
    long records = 0;
    while (merger.nextBatch()) {
      records += merger.count;
    }
    return records;
  }

  private static PieceReader open(byte[] piece) throws IOException {
    return new PieceReader(LAYOUT, new HeldFrames(new ArrayDeque<>(List.of(piece))));
  }
}

package org.deskfarm.engine.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.shuffle.Layout.Type.NUMBER;
import static org.deskfarm.engine.shuffle.Layout.Type.TEXT;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.engine.Mutations;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.object.SectionReader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pieces that are sealed properly but that no sound writer made: records, or a clear error. */
class MalformedPieceTest {
  private static final Layout LAYOUT = new Layout(List.of(NUMBER, TEXT, NUMBER, TEXT), 1, 2);
  private static final byte[] KEY = "seals the malformed pieces alone".getBytes(ISO_8859_1);
  private static final int ROWS = PieceHeader.BLOCK_ROWS + 20;
  private static final long MOST_ALLOCATED = 2 << 20;

  /** The cipher refuses to seal twice under one id. */
  private static long lastId;

  private byte[] sound;

  @BeforeEach
  void writeAPiece(@TempDir Path folder) throws IOException {
    var rows = new Rows(LAYOUT);
    rows.reserveRows(ROWS);
    for (int row = 0; row < ROWS; row++) {
      byte[] text = "k".repeat(row % 3).getBytes(ISO_8859_1);
      rows.setNumber(row, 0, row / 3);
      rows.setText(row, 1, text, 0, text.length);
      rows.setNumber(row, 2, row % 9 == 0 ? 1L << row % 50 : 0);
      rows.setText(row, 3, text, 0, text.length / 2);
    }
    try (var writer = new PieceWriter(LAYOUT, ++lastId, KEY, folder.resolve("piece"))) {
      writer.writePiece(rows, IntStream.range(0, ROWS).toArray(), 0, ROWS);
      writer.finish();
    }
    sound = openLast(Files.readAllBytes(folder.resolve("piece"))).readAll();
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
    Mutations.tryEach(sound, MOST_ALLOCATED, IOException.class, this::mergeWithSound);
  }

  private long mergeWithSound(byte[] piece) throws IOException {
    var merger = new Merger(LAYOUT, List.of(seal(piece), seal(sound)));
    long records = 0;
    while (merger.nextBatch()) {
      records += merger.batch.size;
    }
    return records;
  }

  private static PieceReader seal(byte[] piece) throws IOException {
    var stored = new ByteArrayOutputStream();
    var writer = new ObjectWriter(++lastId, KEY, Channels.newChannel(stored)).compress(false);
    writer.writeFrame(piece, 0, piece.length);
    writer.endSection();
    writer.finish();
    return new PieceReader(LAYOUT, openLast(stored.toByteArray()));
  }

  private static SectionReader openLast(byte[] object) throws IOException {
    return SectionReader.ofObject(
        lastId, KEY, 0, ByteSource.of(ByteBuffer.wrap(object)), object.length);
  }
}

package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.column.Bits;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.StripCodec;
import org.deskfarm.format.scan.Words;
import org.jspecify.annotations.Nullable;

/**
 * Encodes sorted records as pieces, one after another. It hashes them after it has encoded them,
 * and seals no piece whose records are not those that its caller expects.
 */
final class PieceWriter {
  /** Takes a piece's frames. */
  interface Frames {
    void write(byte[] bytes, int offset, int length) throws IOException;
  }

  /** A merge holds one frame of each piece, and each frame costs a read and a key set-up. */
  private static final int FRAME_BYTES = 32 << 10;

  /** A compressor finds more in a larger frame. */
  private static final int TEXT_FRAME_BYTES = 64 << 10;

  private static final int MOST_FIXED_BYTES = 40;
  private static final int MOST_NUMBER_BYTES = 10;
  private static final int ROWS_PER_TRIAL = 65_536;

  private static final int[] IN_PLACE = IntStream.range(0, PieceHeader.BLOCK_ROWS).toArray();

  private static final class Serial {
    final SerialEncoder encoder;
    final long[] codes = new long[PieceHeader.BLOCK_ROWS];

    // As of the latest block.
    boolean suited = true;
    boolean coded;

    Serial(SerialEncoder encoder) {
      this.encoder = encoder;
    }
  }

  private final RecordLayout layout;
  private final Frames frames;
  private final int frameBytes;
  private final Rows gathered;
  private final StripCodec[] codecs;
  private final long[] working = new long[PieceHeader.BLOCK_ROWS];
  private byte[] frame = new byte[MOST_FIXED_BYTES];
  private Partitioner partitioner;
  private List<Serial> serials = List.of();

  /** Those whose tables the current piece has. */
  private final List<Serial> tabled = new ArrayList<>();

  private List<Prediction> predictions = List.of();
  private long rowsUntilTrial;
  private int size;
  private int stripRows;
  private long rowsLeft;
  private long hash;

  PieceWriter(RecordLayout layout, Frames frames) {
    this.layout = layout;
    this.frames = frames;
    partitioner = new Partitioner(layout, 1);
    frameBytes = layout.hasText() ? TEXT_FRAME_BYTES : FRAME_BYTES;
    gathered = new Rows(layout);
    codecs = new StripCodec[layout.fields()];
    Arrays.setAll(codecs, _ -> new StripCodec());
  }

  /** Offers these to the pieces that follow. */
  void use(List<SerialEncoder> encoders) {
    serials = encoders.stream().map(Serial::new).toList();
  }

  void start(PieceHeader header) {
    partitioner = new Partitioner(layout, header.partitions());
    stripRows = header.stripRows();
    rowsLeft = header.rows();
    hash = 0;
    tabled.clear();
    for (Serial serial : serials) {
      if (serial.suited && serial.encoder.repaysTable(header.rows())) {
        tabled.add(serial);
      }
    }
    putNumber(tabled.isEmpty() ? PieceHeader.VERSION : PieceHeader.SERIAL_VERSION);
    putNumber(header.partitions());
    putNumber(header.partition());
    putNumber(header.rows());
    putNumber(header.largestText());
    if (!tabled.isEmpty()) {
      putNumber(tabled.size());
      tabled.forEach(serial -> writeTable(serial.encoder.table));
    }
  }

  /** Adds the rows that {@code order} lists from one position up to another. */
  void write(Rows rows, int[] order, int start, int to) throws IOException {
    for (int from = start; from < to; from += gathered.size) {
      int blocks = Math.ceilDiv(to - from, PieceHeader.BLOCK_ROWS);
      gathered.gather(rows, order, from, Math.ceilDiv(to - from, blocks));
      write(gathered);
    }
  }

  /** Adds all of some rows: at least one, and no more than a block holds. */
  void write(Rows rows) throws IOException {
    writeBlock(rows);
    hash += RowHash.sum(rows, working);
    rowsLeft -= rows.size;
  }

  /** The sum of the hashes of the piece's records so far. */
  long hash() {
    return hash;
  }

  void end(long expectedHash) throws IOException {
    if (rowsLeft != 0 || hash != expectedHash) {
      throw ShuffleFaults.corruption(
          "Records changed between being read or emitted and being written");
    }
    reserve(Long.BYTES);
    Words.put(frame, size, hash);
    size += Long.BYTES;
    endFrame();
  }

  private void writeBlock(Rows block) throws IOException {
    endFrameIfFull();
    reserve(MOST_FIXED_BYTES + block.width * (MOST_FIXED_BYTES + StripCodec.MAX_HEADER_BYTES));
    putNumber(block.size);
    writePredictions(block);
    encodeSerials(block);
    for (int field = 0; field < block.width; field++) {
      size = codecs[field].start(stored(block, field), block.size, frame, size);
    }
    for (int from = 0; from < block.size; ) {
      int most = Math.min(block.size - from, stripRows);
      int count = block.rowsWithText(IN_PLACE, from, most, PieceHeader.STRIP_TEXT_BYTES);
      writeStrip(block, from, from + count);
      from += count;
    }
  }

  private void writePredictions(Rows block) {
    if (rowsUntilTrial <= 0 && block.size >= Prediction.SMALLEST_SAMPLE) {
      List<Prediction> found = Prediction.find(layout, block);
      if (found.size() != predictions.size()) {
        Arrays.setAll(codecs, _ -> new StripCodec());
      }
      predictions = found;
      rowsUntilTrial = ROWS_PER_TRIAL;
    }
    rowsUntilTrial -= block.size;
    putNumber(predictions.size());
    for (Prediction prediction : predictions) {
      putNumber(prediction.field());
      putNumber(prediction.source());
      putNumber(prediction.slope());
    }
  }

  private void writeTable(SerialTable table) {
    reserve(MOST_FIXED_BYTES + table.bases.length * MOST_NUMBER_BYTES);
    putNumber(table.field);
    putNumber(table.stride);
    putNumber(table.countBits);
    putNumber(table.bases.length);
    long previous = 0;
    for (long base : table.bases) {
      putNumber(base - previous);
      previous = base;
    }
  }

  /** Says which of the piece's tables the block uses. */
  private void encodeSerials(Rows block) {
    for (Serial serial : serials) {
      serial.suited =
          predictionOf(serial.encoder.table.field) == null && serial.encoder.suits(block);
    }
    int used = 0;
    for (int i = 0; i < tabled.size(); i++) {
      Serial serial = tabled.get(i);
      serial.coded = serial.suited && serial.encoder.encode(block, serial.codes);
      used |= serial.coded ? 1 << i : 0;
    }
    if (!tabled.isEmpty()) {
      putNumber(used);
    }
  }

  private @Nullable Prediction predictionOf(int field) {
    for (Prediction prediction : predictions) {
      if (prediction.field() == field) {
        return prediction;
      }
    }
    return null;
  }

  private void writeStrip(Rows block, int from, int to) throws IOException {
    endFrameIfFull();
    reserve(MOST_FIXED_BYTES + block.width * ((to - from) * StripCodec.MAX_VALUE_BYTES + 1));
    if (block.textFields.length > 0) {
      frame[size++] = (byte) (to - from - 1);
    }
    int bit = size * Byte.SIZE;
    for (StripCodec codec : codecs) {
      bit = codec.write(from, to, frame, bit);
    }
    size = Bits.nextByte(bit);
    if (block.textFields.length > 0) {
      writeTexts(block, from, to);
    }
  }

  private void writeTexts(Rows block, int from, int to) throws IOException {
    reserve(PieceHeader.STRIP_TEXT_BYTES + Rows.COPY_SLACK);
    for (int row = from; row < to - 1; row++) {
      size = block.copyTexts(row, frame, size);
    }
    // Only a strip's last row can be long, and it may run on into other frames.
    for (int field : block.textFields) {
      long cell = block.cell(to - 1, field);
      for (int done = 0; done < Rows.length(cell); ) {
        endFrameIfFull();
        int count = Math.min(Rows.length(cell) - done, frameBytes - size);
        reserve(count);
        System.arraycopy(block.text, Rows.offset(cell) + done, frame, size, count);
        size += count;
        done += count;
      }
    }
  }

  /** A text's column is its lengths. */
  private long[] stored(Rows block, int field) {
    Prediction prediction = predictionOf(field);
    if (prediction != null) {
      return prediction.subtract(block, working);
    }
    for (Serial serial : tabled) {
      if (serial.coded && serial.encoder.table.field == field) {
        return serial.codes;
      }
    }
    long[] cells = block.columns[field];
    if (!block.isText[field]) {
      return field == 0 ? partitioner.shorten(block, working) : cells;
    }
    for (int row = 0; row < block.size; row++) {
      working[row] = cells[row] & 0xffffffffL;
    }
    return working;
  }

  /** Seven bits to a byte, the lowest first. */
  private void putNumber(long number) {
    long rest = number;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      frame[size++] = (byte) (rest | 0x80);
    }
    frame[size++] = (byte) rest;
  }

  private void reserve(int bytes) {
    int needed = size + bytes + ColumnCodec.SLACK;
    if (frame.length < needed) {
      frame = Arrays.copyOf(frame, Math.max(needed, 2 * frame.length));
    }
  }

  private void endFrameIfFull() throws IOException {
    if (size >= frameBytes) {
      endFrame();
    }
  }

  private void endFrame() throws IOException {
    frames.write(frame, 0, size);
    size = 0;
  }
}

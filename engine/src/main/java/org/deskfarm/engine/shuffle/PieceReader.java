package org.deskfarm.engine.shuffle;

import java.io.IOException;
import org.deskfarm.format.column.Bits;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.column.StripCodec;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.scan.Words;

/**
 * Decodes a piece a strip at a time. It holds one frame, and no decoded row. A piece that
 * contradicts its own layout gives a {@link MalformedException}.
 */
final class PieceReader {
  /** Gives a piece's frames, as a {@link SectionReader} does. */
  interface Frames {
    int nextLength() throws IOException;

    void read(byte[] into) throws IOException;

    static Frames of(SectionReader section) {
      return new Frames() {
        @Override
        public int nextLength() throws IOException {
          return section.nextLength();
        }

        @Override
        public void read(byte[] into) throws IOException {
          section.read(into, 0);
        }
      };
    }
  }

  /** Roughly the objects and the cipher key behind an open piece. */
  private static final int READER_BYTES = 600;

  private static final String CUT_SHORT = "it is cut short";

  final PieceHeader header;

  private final Frames frames;
  private final Partitioner partitioner;
  private final long[] columns;
  private final int stripRows;
  private final SerialTable[] tables;

  /** By the current block, as bits. */
  private int tablesUsed;

  private byte[] frame = {};
  private Prediction[] predictions = {};
  private int position;
  private int limit;
  private long rowsLeft;
  private int rowsLeftInBlock;
  private long sealedHash;

  PieceReader(RecordLayout layout, Frames frames) throws IOException {
    this.frames = frames;
    columns = new long[layout.fields() * StripCodec.STATE_WORDS];
    fill();
    long version = number(Integer.MAX_VALUE);
    MalformedException.unless(
        version == PieceHeader.VERSION || version == PieceHeader.SERIAL_VERSION,
        "it is in another format");
    header =
        new PieceHeader(
            (int) number(Integer.MAX_VALUE),
            (int) number(Integer.MAX_VALUE),
            number(Long.MAX_VALUE),
            (int) number(RecordSink.MAX_RECORD_BYTES));
    MalformedException.unless(header.partitions() > 0, "its job has no partitions");
    tables =
        new SerialTable
            [version == PieceHeader.VERSION ? 0 : (int) number(SerialTable.MOST_IN_A_PIECE)];
    for (int i = 0; i < tables.length; i++) {
      tables[i] = readTable(layout);
    }
    partitioner = new Partitioner(layout, header.partitions());
    stripRows = header.stripRows();
    rowsLeft = header.rows();
    if (rowsLeft == 0) {
      readEnd();
    }
  }

  /** The most rows that one strip has. */
  int stripRows() {
    return (int) Math.min(stripRows, header.rows());
  }

  /** The most that merging this piece holds at once: a frame, and its part of the decoded rows. */
  long memoryBytes() {
    long text =
        Math.min(
            (long) stripRows() * header.largestText(),
            PieceHeader.STRIP_TEXT_BYTES + header.largestText());
    int fields = columns.length / StripCodec.STATE_WORDS;
    long words = columns.length;
    for (SerialTable table : tables) {
      words += table.bases.length;
    }
    return READER_BYTES
        + words * Long.BYTES
        + frame.length
        + Merger.bytesFor(stripRows(), fields, text);
  }

  /** False only once the section's sealed end has been read. */
  boolean hasMore() {
    return rowsLeft > 0;
  }

  /** The sum of the records' hashes, as the writer had them. It is known at the end. */
  long sealedHash() {
    return sealedHash;
  }

  /** Appends the next strip, and any more of its block that stay within so many rows. */
  void read(Rows rows, int mostRows) throws IOException {
    try {
      if (rowsLeftInBlock == 0) {
        readBlockHeader(rows);
      }
      int from = rows.size;
      do {
        readStrip(rows);
      } while (rowsLeftInBlock > 0
          && rows.size - from + Math.min(stripRows, rowsLeftInBlock) <= mostRows
          && rows.textFields.length == 0);
      restore(rows, from);
    } catch (IndexOutOfBoundsException beyondTheFrame) {
      throw new MalformedException(CUT_SHORT);
    }
    if (rowsLeft == 0) {
      readEnd();
    }
  }

  private SerialTable readTable(RecordLayout layout) {
    int field = (int) number(layout.fields() - 1);
    MalformedException.unless(
        layout.types().get(field) == RecordLayout.Type.NUMBER,
        "a text is stored as a serial number");
    var table =
        new SerialTable(
            field,
            word(),
            (int) number(Bits.WIDEST + 1),
            new long[(int) number(SerialTable.MOST_BASES)]);
    long base = 0;
    for (int i = 0; i < table.bases.length; i++) {
      base += word();
      table.bases[i] = base;
    }
    return table;
  }

  private void readBlockHeader(Rows rows) throws IOException {
    int fields = rows.width;
    fill();
    rowsLeftInBlock = (int) number(Math.min(rowsLeft, PieceHeader.BLOCK_ROWS));
    MalformedException.unless(rowsLeftInBlock > 0, "a block is empty");
    predictions = new Prediction[(int) number(fields)];
    for (int i = 0; i < predictions.length; i++) {
      predictions[i] = new Prediction((int) number(fields - 1), (int) number(fields - 1), word());
      MalformedException.unless(
          !rows.isText[predictions[i].field()], "a text is predicted from a number");
    }
    tablesUsed = tables.length == 0 ? 0 : (int) number((1L << tables.length) - 1);
    for (int field = 0; field < fields; field++) {
      position = StripCodec.readHeader(frame, position, columns, field);
      MalformedException.unless(position <= limit, CUT_SHORT);
    }
  }

  private void readStrip(Rows rows) throws IOException {
    // A strip of no bytes may lie at a frame's end, but the piece's hash always follows.
    fill();
    int count = Math.min(rowsLeftInBlock, stripRows);
    if (rows.textFields.length > 0) {
      int stated = Byte.toUnsignedInt(frame[position++]) + 1;
      MalformedException.unless(stated <= count, "a strip is longer than its block allows");
      count = stated;
    }
    rows.reserveRows(count);
    int bit = position * Byte.SIZE;
    for (int field = 0; field < rows.width; field++) {
      bit =
          StripCodec.read(
              frame, bit, columns, field, rows.columns[field], rows.size, rows.size + count);
    }
    position = Bits.nextByte(bit);
    MalformedException.unless(position <= limit, CUT_SHORT);
    if (rows.textFields.length > 0) {
      for (int field : rows.textFields) {
        StripCodec.undo(columns, field, rows.columns[field], rows.size, rows.size + count);
      }
      readTexts(rows, count);
    }
    rows.size += count;
    rowsLeftInBlock -= count;
    rowsLeft -= count;
  }

  /** Turns codes into numbers. These loops gain from being long, since they use vectors. */
  private void restore(Rows rows, int from) {
    for (int field = 0; field < rows.width; field++) {
      if (!rows.isText[field]) {
        StripCodec.undo(columns, field, rows.columns[field], from, rows.size);
      }
    }
    partitioner.restore(rows, from, rows.size, header.partition());
    for (int i = 0; i < tables.length; i++) {
      if ((tablesUsed >> i & 1) != 0) {
        tables[i].decode(rows, from, rows.size);
      }
    }
    for (Prediction prediction : predictions) {
      prediction.add(rows, from, rows.size);
    }
  }

  private void readTexts(Rows rows, int count) throws IOException {
    long total = rows.placeTexts(count);
    MalformedException.unless(
        total <= PieceHeader.STRIP_TEXT_BYTES + header.largestText(),
        "a strip has more text than its header allows");
    rows.reserveText((int) total);
    for (int left = (int) total; left > 0; ) {
      fill();
      int length = Math.min(left, limit - position);
      System.arraycopy(frame, position, rows.text, rows.textSize, length);
      position += length;
      rows.textSize += length;
      left -= length;
    }
  }

  private void readEnd() throws IOException {
    fill();
    MalformedException.unless(limit - position >= Long.BYTES, CUT_SHORT);
    MalformedException.unless(
        limit - position == Long.BYTES && frames.nextLength() < 0,
        "it holds more than its header says");
    sealedHash = Words.at(frame, position);
    SpareFrames.giveBack(frame);
    frame = new byte[0];
  }

  private long number(long most) {
    long number = word();
    MalformedException.unless(number >= 0 && number <= most, "it states an impossible size");
    return number;
  }

  private long word() {
    long number = 0;
    int shift = 0;
    do {
      MalformedException.unless(position < limit, CUT_SHORT);
      number |= (frame[position] & 0x7fL) << shift;
      shift += 7;
    } while (frame[position++] < 0);
    return number;
  }

  private void fill() throws IOException {
    if (position == limit) {
      limit = frames.nextLength();
      MalformedException.unless(limit > 0, CUT_SHORT);
      if (frame.length < limit + ColumnCodec.SLACK) {
        SpareFrames.giveBack(frame);
        frame = SpareFrames.take(limit + ColumnCodec.SLACK);
      }
      frames.read(frame);
      position = 0;
    }
  }
}

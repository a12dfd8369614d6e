package org.deskfarm.format.table;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.IntStream;
import org.deskfarm.format.column.ColumnCodec;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.column.Sums;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.Words;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link Table}. It is decoded when it is first asked for, into arrays that are
 * reused for the next table.
 */
public final class TableColumn {
  // How a column is stored.
  static final byte NUMERALS = 0;
  static final byte CODES = 1;
  static final byte TEXTS = 2;
  static final byte DECIMALS = 3;
  static final byte TEMPLATES = 4;

  /** Added to a kind that has a {@link Form}. */
  static final byte HAS_BLANKS = 8;

  private static final String WRONG_COUNT = "a column has the wrong number of texts";
  private static final String WRONG_LENGTH = "a column's text is not as long as its fields";

  /** Those that are idle. Making one takes longer than unpacking a few codes' texts. */
  private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private final Table table;
  private final Cells cells = new Cells();
  private final Cells entries = new Cells();
  private final Cells oneCell = new Cells();
  private final long[][] parts = new long[Template.MOST_PARTS][0];
  private final long[][] oneRow = new long[Template.MOST_PARTS][1];
  private ByteBuffer stored = ByteBuffer.allocate(0);
  private long[] lengths = {};
  private int rows;
  private byte kind;
  private @Nullable Form form;
  private boolean hasCells;
  private int distinctTexts;

  /** How many parts have been decoded, and the sum of their values. */
  private int decoded;

  private long sumOfValues;

  // The spelling of a blank, and for each row whether it is one.
  private boolean hasBlanks;
  private long blank;
  private int blankLength;
  private long[] blankFlags = {};

  /** The same as the table shows its rows, once they are needed. */
  private long @Nullable [] shownBlanks;

  /** The rows that aren't blank. */
  private int filled;

  TableColumn(Table table) {
    this.table = table;
  }

  void load(ByteBuffer stored, int rows) {
    this.stored = stored;
    this.rows = rows;
    kind = stored.get();
    hasBlanks = (kind & HAS_BLANKS) != 0;
    filled = hasBlanks ? readBlanks() : rows;
    form =
        switch (kind) {
          case NUMERALS, NUMERALS | HAS_BLANKS -> Numeral.read(stored);
          case DECIMALS, DECIMALS | HAS_BLANKS -> Decimal.read(stored);
          case TEMPLATES, TEMPLATES | HAS_BLANKS -> Template.read(stored);
          case CODES, TEXTS -> null;
          default -> throw new MalformedException("a column is of no known kind");
        };
    decoded = 0;
    sumOfValues = 0;
    hasCells = false;
    shownBlanks = null;
    distinctTexts = 0;
  }

  /** The column's values, if every field is a plain number or blank. */
  public @Nullable Figures figures() {
    if (form instanceof Decimal decimal) {
      return new Figures(part(0), decimal.mark(), decimal.scale(), decimal.leastDecimals());
    }
    return form instanceof Numeral numeral && numeral.isBare() && !numeral.isDate()
        ? new Figures(part(0), (byte) 0, 0, 0)
        : null;
  }

  /** Each row's value as {@code Digits.date} gives it, if every field is YYYY-MM-DD or blank. */
  public long @Nullable [] dates() {
    return form instanceof Numeral numeral && numeral.isBare() && numeral.isDate() ? part(0) : null;
  }

  /** Each row's number, if every field is this prefix and then just so many digits, or blank. */
  public long @Nullable [] serials(byte[] prefix, int digits) {
    if (!(form instanceof Numeral numeral && numeral.isPaddedAfter(prefix, digits))) {
      return null;
    }
    long[] numbers = part(0);
    long largest = Math.powExact(10L, digits) - 1;
    if (!hasBlanks) {
      return Sums.within(numbers, rows, 0, largest) ? numbers : null;
    }
    long outside = 0;
    for (int row = 0; row < rows; row++) {
      long number = isBlank(row) ? 0 : numbers[row];
      outside |= number | (largest - number);
    }
    return outside < 0 ? null : numbers;
  }

  /** Whether a field of {@link #figures} may have been written as 007 is. */
  public boolean mayHaveLeadingZeros() {
    if (!(form instanceof Numeral numeral) || !numeral.isBare() || numeral.leastDigits() < 2) {
      return false;
    }
    long unpadded = Math.powExact(10L, numeral.leastDigits() - 1);
    long[] numbers = part(0);
    boolean padded = false;
    for (int row = 0; row < rows; row++) {
      padded |= numbers[row] < unpadded && numbers[row] > -unpadded;
    }
    return padded;
  }

  /** True only if every field starts with a digit or a minus, quotes aside. */
  public boolean holdsOnlyFigures() {
    return !hasBlanks
        && (form instanceof Decimal || (form instanceof Numeral numeral && numeral.isBare()));
  }

  /**
   * Null unless the fields are stored as {@link #part parts} that are numbers and words. Two fields
   * with the same layout and the same parts have the same text, in any table.
   */
  public @Nullable String layout() {
    return switch (form) {
      case Template template -> template.layout();
      case Numeral numeral when numeral.isBare() && !numeral.isDate() -> "" + numeral.leastDigits();
      case null, default -> null;
    };
  }

  /** How many {@link #part parts} each field has, or 0 if it has no form. */
  public int parts() {
    return form == null ? 0 : form.parts();
  }

  /** How many parts lie between two places in a field. */
  public int partsIn(byte[] field, int start, int end) {
    return Template.partsIn(field, start, end);
  }

  /** One part of each row's field. A blank has {@code Digits.NOT_PLAIN}. */
  public long[] part(int index) {
    for (; decoded <= index; decoded++) {
      parts[decoded] = atLeast(parts[decoded], rows);
      long[] run = parts[decoded];
      ColumnCodec.read(stored, filled, run);
      if (form instanceof Template template) {
        template.resolve(decoded, run, filled);
      }
      for (int row = rows - 1, next = filled - 1; next < row; row--) {
        long flag = blankFlags[row];
        run[row] = (run[Math.max(next, 0)] & (flag - 1)) | (Digits.NOT_PLAIN & -flag);
        next -= 1 - (int) flag;
      }
      table.fillHoles(run);
      sumOfValues += Sums.check(run, rows);
    }
    return parts[index];
  }

  /** If the column stores each distinct text once, which of them each row has. */
  public long @Nullable [] codes() {
    if (kind != CODES) {
      return null;
    }
    long[] codes = part(0);
    if (distinctTexts == 0) {
      int count = readTexts(entries);
      MalformedException.unless(Sums.within(codes, rows, 0, count - 1), "a code has no text");
      distinctTexts = count;
    }
    return codes;
  }

  /** After {@link #codes}: the texts, by code. */
  public Cells entries() {
    return entries;
  }

  /** After {@link #codes}: how many they are. */
  public int distinctTexts() {
    return distinctTexts;
  }

  /** Whether any one field can be had without the rest: by {@link #spellOne}, or as a blank. */
  public boolean hasForm() {
    return form != null;
  }

  public boolean hasBlanks() {
    return hasBlanks;
  }

  public boolean isBlank(int row) {
    return hasBlanks && shownBlanks()[row] != 0;
  }

  private long[] shownBlanks() {
    if (shownBlanks == null) {
      shownBlanks = table.hasHoles() ? Arrays.copyOf(blankFlags, rows) : blankFlags;
      table.fillHoles(shownBlanks);
    }
    return shownBlanks;
  }

  /** Whether a blank has no text, quotes aside, rather than a word such as NULL. */
  public boolean blanksAreEmpty() {
    return blankLength == 0 || (blankLength == 2 && (byte) blank == '"');
  }

  /** -1 if only rows that are left out are filled. */
  public int firstFilled() {
    return IntStream.range(0, table.rows()).filter(row -> !isBlank(row)).findFirst().orElse(-1);
  }

  /** One field that has a form and isn't blank, as row 0 of cells that the next call reuses. */
  public Cells spellOne(int row) {
    Form known = Objects.requireNonNull(form);
    for (int part = 0; part < known.parts(); part++) {
      oneRow[part][0] = part(part)[row];
    }
    spell(known, oneRow, 1, oneCell);
    return oneCell;
  }

  public Cells cells() {
    if (!hasCells) {
      if (form != null) {
        var _ = part(form.parts() - 1);
        spell(form, parts, rows, cells);
        spellBlanks();
      } else if (kind == CODES) {
        lookUp(Objects.requireNonNull(codes()));
      } else {
        MalformedException.unless(readTexts(cells) == rows, WRONG_COUNT);
        table.fillHoles(cells.starts);
        table.fillHoles(cells.ends);
      }
      hasCells = true;
    }
    return cells;
  }

  /** Null unless every field follows one, or is blank. */
  @Nullable Numeral numeral() {
    return form instanceof Numeral numeral ? numeral : null;
  }

  /** How a blank is spelled, lowest byte first. */
  long blank() {
    return blank;
  }

  int blankLength() {
    return blankLength;
  }

  /** Null unless every field is a number, after a prefix of ASCII characters other than NUL. */
  @Nullable Numeral asciiNumeral() {
    return !hasBlanks && form instanceof Numeral numeral && !numeral.isDate() && numeral.isAscii()
        ? numeral
        : null;
  }

  boolean isIntact() {
    long sum = 0;
    for (int part = 0; part < decoded; part++) {
      sum += Sums.check(parts[part], rows);
    }
    return sumOfValues == sum && (!hasBlanks || sum(blankFlags) == rows - filled);
  }

  private long sum(long[] run) {
    long sum = 0;
    for (int row = 0; row < rows; row++) {
      sum += run[row];
    }
    return sum;
  }

  /** Returns how many rows aren't blank. */
  private int readBlanks() {
    MalformedException.unless(stored.remaining() > Long.BYTES, Table.CUT_SHORT);
    blank = stored.getLong();
    blankLength = Byte.toUnsignedInt(stored.get());
    blankFlags = atLeast(blankFlags, rows);
    ColumnCodec.read(stored, rows, blankFlags);
    long all = 0;
    for (int row = 0; row < rows; row++) {
      all |= blankFlags[row];
    }
    long count = sum(blankFlags);
    MalformedException.unless(
        all == 1 && count < rows && blankLength <= Long.BYTES, "a column has impossible blanks");
    return rows - (int) count;
  }

  private static void spell(Form form, long[][] parts, int rows, Cells into) {
    into.reserveRows(rows);
    into.reserveBytes(rows * form.slot());
    form.spell(parts, rows, into);
  }

  /** Over what the form made of them. */
  private void spellBlanks() {
    for (int row = 0; row < rows && hasBlanks; row++) {
      if (isBlank(row)) {
        cells.starts[row] = cells.ends[row] - blankLength;
        Words.put(
            cells.bytes,
            cells.ends[row] - Long.BYTES,
            blank << (Long.SIZE - Byte.SIZE * blankLength));
      }
    }
  }

  private void lookUp(long[] codes) {
    cells.reserveRows(rows);
    cells.bytes = entries.bytes;
    for (int row = 0; row < rows; row++) {
      cells.starts[row] = entries.start((int) codes[row]);
      cells.ends[row] = entries.end((int) codes[row]);
    }
  }

  /** Returns how many there are. */
  private int readTexts(Cells into) {
    MalformedException.unless(stored.remaining() >= Integer.BYTES, Table.CUT_SHORT);
    int count = stored.getInt();
    MalformedException.unless(count > 0 && count <= rows, WRONG_COUNT);
    lengths = atLeast(lengths, count);
    ColumnCodec.read(stored, count, lengths);
    into.reserveRows(count);
    long end = Cells.MARGIN;
    for (int i = 0; i < count; i++) {
      into.starts[i] = (int) end;
      end += Integer.toUnsignedLong((int) lengths[i]);
      into.ends[i] = (int) end;
    }
    table.claimText(end - Cells.MARGIN);
    unpack(into, (int) end - Cells.MARGIN);
    return count;
  }

  private void unpack(Cells into, int total) {
    into.reserveBytes(total);
    ZstdDecompressCtx idle = DECOMPRESSORS.pollFirst();
    ZstdDecompressCtx zstd = idle != null ? idle : new ZstdDecompressCtx();
    try {
      long unpacked =
          zstd.decompressByteArray(
              into.bytes,
              Cells.MARGIN,
              total,
              stored.array(),
              stored.position(),
              stored.remaining());
      MalformedException.unless(unpacked == total, WRONG_LENGTH);
    } catch (ZstdException e) {
      throw new MalformedException("a column's text does not decompress: " + e.getMessage());
    } finally {
      DECOMPRESSORS.addFirst(zstd);
    }
  }

  private static long[] atLeast(long[] array, int length) {
    return array.length < length ? new long[length + length / 8] : array;
  }
}

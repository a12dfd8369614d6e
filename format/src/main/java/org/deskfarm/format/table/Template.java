package org.deskfarm.format.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.Words;
import org.jspecify.annotations.Nullable;

/**
 * Numbers and words between fixed bytes, as dates and times are written: {@code 5/31/2024}, {@code
 * 31MAY2024} or {@code 2024-05-31T13:45:00Z}. It doesn't know which part is the month, and needn't.
 */
final class Template implements Form {
  static final int MOST_PARTS = 10;

  private static final int FEWEST_PARTS = 3;
  private static final int MOST_WORDS = 32;
  private static final int LONGEST_NUMBER = 9;

  /** In place of a least number of digits: the part is a word of two to eight letters. */
  private static final int WORD = 0;

  /** The bytes before each part, and then those after the last: up to a word of each. */
  private final long[] literals;

  private final int[] literalLengths;
  private final int[] leastDigits;

  /** A word is stored as its place here. */
  private final long[] words = new long[MOST_WORDS];

  private int wordCount;

  private Template(int parts) {
    literals = new long[parts + 1];
    literalLengths = new int[parts + 1];
    leastDigits = new int[parts];
  }

  /** Reads a column into {@code parts}, or returns null if no one template fits all its fields. */
  static @Nullable Template parse(Cells cells, int rows, long[][] parts) {
    Template template = of(cells.bytes, cells.start(0), cells.end(0));
    return template != null && template.parseRows(cells, rows, parts) ? template : null;
  }

  static Template read(ByteBuffer in) {
    MalformedException.unless(in.remaining() >= 2, Table.CUT_SHORT);
    int parts = in.get();
    int wordCount = in.get();
    MalformedException.unless(
        parts > 0 && parts <= MOST_PARTS && wordCount >= 0 && wordCount <= MOST_WORDS,
        "a column's template has impossible counts");
    MalformedException.unless(
        in.remaining() >= (parts + 1) * (Long.BYTES + 1) + parts + wordCount * Long.BYTES,
        Table.CUT_SHORT);
    var template = new Template(parts);
    for (int part = 0; part <= parts; part++) {
      template.literals[part] = in.getLong();
      template.literalLengths[part] = atMost(Long.BYTES, in.get());
    }
    Arrays.setAll(template.leastDigits, _ -> atMost(LONGEST_NUMBER, in.get()));
    for (; template.wordCount < wordCount; template.wordCount++) {
      template.words[template.wordCount] = in.getLong();
    }
    return template;
  }

  /** How many parts a field has between two places. */
  static int partsIn(byte[] bytes, int start, int end) {
    return bounds(bytes, start, end).size() / 2;
  }

  @Override
  public byte kind() {
    return TableColumn.TEMPLATES;
  }

  @Override
  public int parts() {
    return leastDigits.length;
  }

  @Override
  public int slot() {
    return Digits.MOST + Arrays.stream(literalLengths).sum() + parts() * LONGEST_NUMBER;
  }

  @Override
  public void write(ByteBuffer out) {
    out.put((byte) parts()).put((byte) wordCount);
    for (int part = 0; part <= parts(); part++) {
      out.putLong(literals[part]).put((byte) literalLengths[part]);
    }
    Arrays.stream(leastDigits).forEach(digits -> out.put((byte) digits));
    Arrays.stream(words, 0, wordCount).forEach(out::putLong);
  }

  /** Equal for two templates that spell the same {@link #resolve resolved} parts alike. */
  String layout() {
    var layout = new StringBuilder();
    byte[] literal = new byte[Long.BYTES];
    for (int part = 0; part <= parts(); part++) {
      Words.put(literal, 0, literals[part]);
      layout.append(new String(literal, 0, literalLengths[part], ISO_8859_1));
      layout.append(part < parts() ? (char) ('0' + leastDigits[part]) : ' ');
    }
    return layout.toString();
  }

  /** Turns a stored run of words' places into the words, which {@link #spell} expects. */
  void resolve(int part, long[] run, int rows) {
    for (int row = 0; row < rows && leastDigits[part] == WORD; row++) {
      MalformedException.unless(run[row] >= 0 && run[row] < wordCount, "a code has no word");
      run[row] = words[(int) run[row]];
    }
  }

  /** Each field is built from its end, one part at a time for all rows, by writing whole words. */
  @Override
  public void spell(long[][] parts, int rows, Cells into) {
    byte[] bytes = into.bytes;
    int[] starts = into.starts;
    int slot = slot();
    for (int row = 0; row < rows; row++) {
      starts[row] = Cells.MARGIN + (row + 1) * slot;
      into.ends[row] = starts[row];
    }
    for (int part = parts(); part >= 0; part--) {
      if (part < parts()) {
        spellPart(parts[part], leastDigits[part], rows, into);
      }
      int length = literalLengths[part];
      long literal = literals[part] << (Long.SIZE - Byte.SIZE * length);
      for (int row = 0; row < rows && length > 0; row++) {
        Words.put(bytes, starts[row] - Long.BYTES, literal);
        starts[row] -= length;
      }
    }
  }

  private static void spellPart(long[] run, int leastDigits, int rows, Cells into) {
    byte[] bytes = into.bytes;
    int[] starts = into.starts;
    for (int row = 0; row < rows; row++) {
      if (leastDigits == WORD) {
        int unused = Long.numberOfLeadingZeros(run[row]) / Byte.SIZE;
        Words.put(bytes, starts[row] - Long.BYTES, run[row] << (Byte.SIZE * unused));
        starts[row] -= Long.BYTES - unused;
      } else {
        starts[row] -=
            Math.clamp(Digits.spell(run[row], bytes, starts[row]), leastDigits, LONGEST_NUMBER);
      }
    }
  }

  /** The template that one field suggests. Its least digits are yet to be found. */
  private static @Nullable Template of(byte[] bytes, int start, int end) {
    if (end - start > MOST_PARTS * Long.BYTES) {
      return null;
    }
    List<Integer> bounds = bounds(bytes, start, end);
    int parts = bounds.size() / 2;
    if (parts < FEWEST_PARTS || parts > MOST_PARTS) {
      return null;
    }
    var template = new Template(parts);
    int numbers = 0;
    for (int part = 0; part <= parts; part++) {
      int from = part == 0 ? start : bounds.get(2 * part - 1);
      int length = (part == parts ? end : bounds.get(2 * part)) - from;
      if (length > Long.BYTES) {
        return null;
      }
      template.literals[part] = Words.first(Words.at(bytes, from), length);
      template.literalLengths[part] = length;
      if (part < parts && isDigit(bytes[from + length])) {
        template.leastDigits[part] = LONGEST_NUMBER;
        numbers++;
      }
    }
    // Prose has words alone, and suits zstd better.
    return numbers >= 2 ? template : null;
  }

  /** Where each part starts and ends. A letter on its own, like the T before a time, is fixed. */
  private static List<Integer> bounds(byte[] bytes, int start, int end) {
    List<Integer> bounds = new ArrayList<>();
    for (int at = start; at < end; ) {
      boolean digits = isDigit(bytes[at]);
      int next = endOfPart(bytes, at, end, digits);
      if (next - at > (digits ? 0 : 1)) {
        bounds.addAll(List.of(at, next));
      }
      at = Math.max(next, at + 1);
    }
    return bounds;
  }

  private boolean parseRows(Cells cells, int rows, long[][] parts) {
    byte[] bytes = cells.bytes;
    int[] longestPadded = new int[parts()];
    for (int row = 0; row < rows; row++) {
      int at = cells.start(row);
      int end = cells.end(row);
      for (int part = 0; part < longestPadded.length; part++) {
        if (!hasLiteral(bytes, at, end, part)) {
          return false;
        }
        at += literalLengths[part];
        boolean digits = leastDigits[part] != WORD;
        int next = endOfPart(bytes, at, end, digits);
        int length = next - at;
        if (digits && length > 0 && length <= LONGEST_NUMBER) {
          parts[part][row] = Digits.number(bytes, at, next);
          leastDigits[part] = Math.min(leastDigits[part], length);
          longestPadded[part] = Math.max(longestPadded[part], bytes[at] == '0' ? length : 0);
        } else if (digits || length < 2 || length > Long.BYTES) {
          return false;
        } else if ((parts[part][row] = codeOf(Words.first(Words.at(bytes, at), length))) < 0) {
          return false;
        }
        at = next;
      }
      if (!hasLiteral(bytes, at, end, parts()) || at + literalLengths[parts()] != end) {
        return false;
      }
    }
    for (int part = 0; part < longestPadded.length; part++) {
      if (longestPadded[part] > leastDigits[part]) {
        return false;
      }
    }
    return true;
  }

  private boolean hasLiteral(byte[] bytes, int at, int end, int part) {
    int length = literalLengths[part];
    return at + length <= end && Words.first(Words.at(bytes, at), length) == literals[part];
  }

  /** -1 if there are too many words. */
  private int codeOf(long word) {
    for (int code = 0; code < wordCount; code++) {
      if (words[code] == word) {
        return code;
      }
    }
    if (wordCount == MOST_WORDS) {
      return -1;
    }
    words[wordCount] = word;
    return wordCount++;
  }

  private static int endOfPart(byte[] bytes, int start, int end, boolean digits) {
    int at = start;
    while (at < end && (digits ? isDigit(bytes[at]) : isLetter(bytes[at]))) {
      at++;
    }
    return at;
  }

  private static int atMost(int most, byte value) {
    MalformedException.unless(
        value >= 0 && value <= most, "a column's template is impossibly long");
    return value;
  }

  static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isLetter(byte character) {
    return (character | ' ') >= 'a' && (character | ' ') <= 'z';
  }
}

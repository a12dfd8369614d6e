package org.deskfarm.engine.input.infer;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.NullWords;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Knows the headers of files that were joined: as the first has it, or with other columns. */
final class RepeatedHeaders {
  private static final Pattern FIGURE = Pattern.compile("[-+.,(\\p{Sc}]*\\d");
  private static final Pattern FILLER = Pattern.compile("^[\\x00\\x1a]+");
  private static final String JOINED =
      "put the files that were joined separately, or give --allow lookalikes if the row is data";

  private static final int TOO_LONG = -1;

  /**
   * @param words those that aren't figures, as the years of a triangle are
   */
  private record Names(List<String> all, List<String> words) {}

  private final List<String> header;

  /** Most files have no row that needs them. */
  private @Nullable Names known;

  private final Supplier<List<List<String>>> sample;
  private boolean @Nullable [] figureColumns;

  private final boolean haveFigures;
  private final TextOptions options;
  private final NullWords nullWords;
  private final int[] hashes;
  private final long initials;
  private final int longest;
  private final boolean allAscii;

  RepeatedHeaders(List<String> written, Supplier<List<List<String>>> sample, TextOptions options) {
    nullWords = new NullWords(options);
    header = Header.respell(nullWords, written);
    haveFigures = header.stream().anyMatch(RepeatedHeaders::isFigure);
    this.sample = sample;
    this.options = options;
    longest = written.stream().mapToInt(String::length).max().orElse(0);
    hashes =
        named(written).stream().mapToInt(name -> hash(Text.of(name), longest)).sorted().toArray();
    initials =
        named(written).stream()
            .mapToLong(name -> initial(Text.of(name)))
            .reduce(0, (a, b) -> a | b);
    allAscii = written.stream().flatMapToInt(String::chars).allMatch(c -> c < 0x80);
  }

  private Names names() {
    if (known == null) {
      List<String> words = header.stream().filter(name -> !isFigure(name)).toList();
      known =
          new Names(
              named(ColumnNames.comparable(header)),
              named(ColumnNames.withoutLayout(words)).stream().distinct().toList());
    }
    return known;
  }

  /** If not, a row that has a figure in it is no header. */
  boolean haveFigures() {
    return haveFigures;
  }

  /** Quick, and true of every spelling of a column's name. */
  boolean mayBeName(Text field) {
    for (int i = 0; i < field.length() && !allAscii; i++) {
      if (field.byteAt(i) < 0) {
        return true;
      }
    }
    return !field.isEmpty()
        && (initials & initial(field)) != 0
        && Arrays.binarySearch(hashes, hash(field, longest)) >= 0;
  }

  /** A bit for the first byte that its {@link #hash} takes in, or for there being none. */
  private static long initial(Text text) {
    for (int i = 0; i < text.length(); i++) {
      byte next = text.byteAt(i);
      if (next > 0 && Character.isLetterOrDigit(next)) {
        return 1L << Character.digit(next, Character.MAX_RADIX);
      }
    }
    return 1;
  }

  /**
   * Whether a row is the header again, and not data.
   *
   * @throws BadRecordException if it may be either, or is a header of other columns
   */
  boolean include(List<String> values) {
    // The file before it may have ended with padding, and no line end.
    List<String> fields =
        Header.respell(
            nullWords,
            values.stream().map(value -> FILLER.matcher(value).replaceFirst("")).toList());
    List<String> row = named(ColumnNames.comparable(fields));
    List<String> names = names().all;
    boolean same = !row.isEmpty() && row.equals(names);
    boolean allowed = Allowance.LOOKALIKES.isIn(options);
    if (options.hasOutput()) {
      if (same && !options.getHasHeader() && !allowed) {
        throw new BadRecordException(
            "the job wrote its columns' names as a row; give --has-header if that is a header, or"
                + " --allow lookalikes if it is data");
      }
      return same && options.getHasHeader();
    }
    // Columns of words may well hold each other's names, as in a list of pairs of words.
    boolean settled = options.getHasHeader() || options.getColumnsCount() > 0;
    if (same && (names.size() > 1 || fields.getFirst().startsWith("\uFEFF"))) {
      return true;
    } else if (allowed || (settled && !hasWordForFigure(fields))) {
      return false;
    } else if (same) {
      throw new BadRecordException(
          "the row repeats the header, or is a value that equals the one column's name; " + JOINED);
    } else if (resemblesHeader(fields, row)) {
      throw new BadRecordException(
          "the row repeats the header with other columns or in another order; " + JOINED);
    }
    return false;
  }

  private boolean resemblesHeader(List<String> fields, List<String> row) {
    if (!row.isEmpty() && row.containsAll(names().all)) {
      return true;
    } else if (!haveFigures() && fields.stream().anyMatch(RepeatedHeaders::isFigure)) {
      return false;
    }
    List<String> words = names().words;
    long shared = words.stream().filter(ColumnNames.withoutLayout(fields)::contains).count();
    if (haveFigures() && shared > 0) {
      // As the first header has its figures, so must this one.
      shared =
          places(fields).allMatch(i -> !isFigure(fields.get(i)) || isFigure(header.get(i)))
              ? shared
              : 0;
    }
    return 2 * shared > words.size()
        || (shared > 0
            && fields.stream().noneMatch(f -> f.chars().anyMatch(Character::isDigit))
            && hasWordForFigure(fields));
  }

  /** Whether it has a word where most of the file's first rows have a figure. */
  private boolean hasWordForFigure(List<String> fields) {
    return places(fields)
        .anyMatch(
            i ->
                figureColumns()[i]
                    && !HeaderCheck.isNull(fields.get(i))
                    && !isFigure(fields.get(i)));
  }

  /** By place, whether most of the file's first rows have a figure there. */
  private boolean[] figureColumns() {
    if (figureColumns == null) {
      figureColumns = new boolean[header.size()];
      for (int place = 0; place < figureColumns.length; place++) {
        int figures = 0;
        for (List<String> row : sample.get()) {
          figures += place < row.size() && isFigure(row.get(place)) ? 1 : 0;
        }
        figureColumns[place] = figures > 0 && 2 * figures >= sample.get().size();
      }
    }
    return figureColumns;
  }

  private IntStream places(List<String> fields) {
    return IntStream.range(0, Math.min(fields.size(), header.size()));
  }

  /** As a stored table's {@code hasColumnOfFigures} means it, and amounts in brackets too. */
  static boolean isFigure(String value) {
    return FIGURE.matcher(value).lookingAt();
  }

  /** Of its letters and digits of ASCII, in either case, unless they are more than so many. */
  private static int hash(Text text, int most) {
    int hash = 0;
    for (int i = 0, left = most; i < text.length(); i++) {
      byte next = text.byteAt(i);
      if (next > 0 && Character.isLetterOrDigit(next)) {
        hash = 31 * hash + (next | ' ');
        if (left-- == 0) {
          return TOO_LONG;
        }
      }
    }
    return hash;
  }

  private static List<String> named(List<String> names) {
    return names.stream().filter(name -> !name.isEmpty()).toList();
  }
}

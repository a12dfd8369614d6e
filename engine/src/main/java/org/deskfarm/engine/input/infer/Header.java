package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.function.IOSupplier;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.bytes.TrailingTabs;
import org.deskfarm.engine.input.scan.NullWords;
import org.deskfarm.engine.input.scan.Places;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.engine.input.scan.Window;
import org.deskfarm.engine.input.values.MissingValues;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file's columns: as its options declare them, or else as its first row names them.
 *
 * @param names empty if the file's head has no such row
 * @param width the fields in a row. It exceeds the names if a delimiter ends every row
 * @param padded a space follows each delimiter, so the spaces around values are layout too
 * @param quoted its first name is in quotes
 * @param undecoded it isn't UTF-8, so some name has lost letters
 * @param ruled a row of dashes follows it
 * @param trimmed it alone ends with a delimiter
 * @param bodyLine the first line after it, or after the head if there is no header
 */
record Header(
    List<String> names,
    boolean declared,
    int width,
    boolean padded,
    boolean quoted,
    boolean undecoded,
    boolean ruled,
    boolean trimmed,
    long line,
    long bodyLine,
    Supplier<List<List<String>>> firstRows,
    NullWords nullWords) {
  /** The same rows, read only if they are asked for. */
  private static final class LazyRows implements Supplier<List<List<String>>> {
    private final IOSupplier<Header> whole;
    private @Nullable List<List<String>> rows;

    LazyRows(IOSupplier<Header> whole) {
      this.whole = whole;
    }

    @Override
    public List<List<String>> get() {
      if (rows == null) {
        rows = whole.asSupplier().get().sample();
      }
      return rows;
    }
  }

  /** Of a file whose put found it {@link #isPlain plain}. Only the first row is read. */
  static Header plain(byte[] head, FirstRows first, TextOptions options) throws IOException {
    RowSplitter splitter = splitter(head, first, options);
    return ofNames(splitter, first, options, new LazyRows(() -> read(head, first, options)));
  }

  /** Whether its first row says all that a reader must know. */
  boolean isPlain() {
    return !declared
        && line == 1
        && width == names.size()
        && !ruled
        && !trimmed
        && !sample().isEmpty();
  }

  /** The rows that follow it in the file's head, as {@link #row} gives them. */
  List<List<String>> sample() {
    return firstRows.get();
  }

  private static RowSplitter splitter(byte[] head, FirstRows first, TextOptions options) {
    InputStream bytes = new ByteArrayInputStream(head, first.start(), head.length);
    var window =
        new Window(
            first.trailingTabs() ? new TrailingTabs(bytes) : bytes,
            first.dialect().marker(),
            first.line(),
            head.length);
    window.dropsFiller = !options.hasOutput();
    return new RowSplitter(window, first.dialect());
  }

  private static Header ofNames(
      RowSplitter splitter,
      FirstRows first,
      TextOptions options,
      Supplier<List<List<String>>> firstRows)
      throws IOException {
    Window window = splitter.window;
    List<String> names = List.copyOf(options.getColumnsList());
    boolean declared = !names.isEmpty();
    boolean padded = false;
    boolean quoted = false;
    boolean undecoded = false;
    if (!declared && splitter.next()) {
      names = values(splitter);
      quoted = splitter.quotes(0) > 0;
      undecoded =
          !UnsafeByteOperations.unsafeWrap(window.bytes, window.start, window.end - window.start)
              .isValidUtf8();
      padded = splitter.fields() > 1;
      for (int field = 1; field < splitter.fields(); field++) {
        padded &= window.bytes[splitter.start(field)] == ' ';
      }
    }
    return new Header(
        names,
        declared,
        names.size(),
        padded,
        quoted,
        undecoded,
        false,
        false,
        first.line(),
        window.nextLine,
        firstRows,
        new NullWords(options));
  }

  static Header read(byte[] head, FirstRows first, TextOptions options) throws IOException {
    RowSplitter splitter = splitter(head, first, options);
    Header alone = ofNames(splitter, first, options, List::of);
    List<String> names = alone.names;
    var filter = new RowFilter(alone, splitter, options, List.of());
    var totals = TotalCheck.of(null, false, alone, splitter, options);
    List<List<String>> sample = new ArrayList<>();
    var rowNames = new RowNames();
    try {
      while (splitter.next()) {
        if (filter.isData()) {
          totals.checkRow();
          rowNames.add(splitter);
          sample.add(alone.row(splitter));
        }
      }
    } catch (BadRecordException e) {
      // The sample ends before a doubtful row. The reader that owns that row judges it.
    }
    int width =
        !alone.quoted || !rowNames.areLikely() || Allowance.TRAILING.isIn(options)
            ? width(names, sample)
            : Math.min(width(names, sample), names.size());
    names = names.subList(0, Math.min(width, names.size()));
    return new Header(
        names,
        alone.declared,
        width,
        alone.padded,
        alone.quoted,
        alone.undecoded,
        filter.isRuled(),
        names.size() < alone.names.size(),
        first.line(),
        alone.bodyLine,
        () -> sample,
        alone.nullWords);
  }

  /** The splitter's current row, with its null words {@link #respell respelled}. */
  List<String> row(RowSplitter splitter) {
    return respell(nullWords, values(splitter));
  }

  /**
   * The values as the checks of headers, notes and totals take them: with a word for nothing that
   * those know in place of each null word. A figure such as -999 still shows a column of figures.
   */
  static List<String> respell(NullWords words, List<String> values) {
    return words.areNone()
        ? values
        : values.stream()
            .map(
                value ->
                    words.include(Text.of(value)) && !HeaderCheck.isFigure(value)
                        ? MissingValues.USUAL
                        : value)
            .toList();
  }

  /** The same of the names, which may be a record's values. */
  List<String> namesAsRow() {
    return respell(nullWords, names);
  }

  /** Whether the rows were taken to start with R's row names, though each ends with a delimiter. */
  boolean mayHaveTrailingDelimiters() {
    return width(names, sample()) > width;
  }

  /** What the reader took for the header, and what to do if that is wrong. */
  String describe() {
    if (declared) {
      return Places.describeDeclared(names);
    }

    return "the header, on line %d, is %s (if that is a title, use --skip-rows; if it is data, --columns; if it is split wrongly, --delimiter%s)"
        .formatted(line, shown(), undecoded ? "; it isn't UTF-8, so give --encoding" : "");
  }

  String shown() {
    return Places.shown(names);
  }

  /**
   * Some programs end only the header with a delimiter, and some only the rows. It takes every row
   * of the sample to show that, since one row with a field too many is a broken row.
   */
  private static int width(List<String> names, List<List<String>> sample) {
    int common = sample.isEmpty() ? names.size() : sample.getFirst().size();
    boolean onlyEmptiesDiffer =
        common <= names.size()
            ? areEmptyFrom(common, names)
            : sample.size() > 1 && sample.stream().allMatch(row -> areEmptyFrom(names.size(), row));
    return onlyEmptiesDiffer && sample.stream().allMatch(row -> row.size() == common)
        ? common
        : names.size();
  }

  private static boolean areEmptyFrom(int first, List<String> fields) {
    return fields.stream().skip(first).allMatch(String::isEmpty);
  }

  /** A name that isn't UTF-8 matters only to a job that asks for it, and is then not found. */
  static List<String> values(RowSplitter splitter) {
    String[] values = new String[splitter.fields()];
    var value = new Text();
    for (int field = 0; field < values.length; field++) {
      splitter.value(field, value);
      values[field] = new String(value.bytes(), value.offset(), value.length(), UTF_8).strip();
    }
    return List.of(values);
  }
}

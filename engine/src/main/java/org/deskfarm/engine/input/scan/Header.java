package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.bytes.TrailingTabs;
import org.deskfarm.engine.input.infer.FirstRows;
import org.deskfarm.engine.input.infer.RowNames;
import org.deskfarm.engine.input.infer.TotalCheck;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.wire.TextOptions;

/**
 * A CSV file's columns: as its options declare them, or else as its first row names them.
 *
 * @param names empty if the file's head has no such row
 * @param width the fields in a row. It exceeds the names if a delimiter ends every row
 * @param padded a space follows each delimiter, so the spaces around values are layout too
 * @param quoted its first name is in quotes
 * @param undecoded it isn't UTF-8, so some name has lost letters
 * @param ruled a row of dashes follows it
 * @param bodyLine the first line after it, or after the head if there is no header
 * @param sample the rows that follow it in the file's head, as {@link #row} gives them
 */
public record Header(
    List<String> names,
    boolean declared,
    int width,
    boolean padded,
    boolean quoted,
    boolean undecoded,
    boolean ruled,
    long line,
    long bodyLine,
    List<List<String>> sample,
    NullWords nullWords) {
  private static final int NAMES_SHOWN = 30;

  /** Of a file that names its columns apart from its rows. */
  static Header of(List<String> names) {
    return new Header(
        names,
        true,
        names.size(),
        false,
        false,
        false,
        false,
        0,
        0,
        List.of(),
        new NullWords(TextOptions.getDefaultInstance()));
  }

  static Header read(byte[] head, FirstRows first, TextOptions options) throws IOException {
    InputStream bytes = new ByteArrayInputStream(head, first.start(), head.length);
    var window =
        new Window(
            first.trailingTabs() ? new TrailingTabs(bytes) : bytes,
            first.dialect().marker(),
            first.line(),
            head.length);
    window.dropsFiller = !options.hasOutput();
    var splitter = new RowSplitter(window, first.dialect());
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
    long bodyLine = window.nextLine;
    var alone =
        new Header(
            names,
            declared,
            names.size(),
            padded,
            quoted,
            undecoded,
            false,
            first.line(),
            bodyLine,
            List.of(),
            new NullWords(options));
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
        !quoted || !rowNames.areLikely() || Allowance.TRAILING.isIn(options)
            ? width(names, sample)
            : Math.min(width(names, sample), names.size());
    names = names.subList(0, Math.min(width, names.size()));
    return new Header(
        names,
        declared,
        width,
        padded,
        quoted,
        undecoded,
        filter.isRuled(),
        first.line(),
        bodyLine,
        sample,
        alone.nullWords);
  }

  /** The splitter's current row, with its null words {@link NullWords#respell respelled}. */
  public List<String> row(RowSplitter splitter) {
    return nullWords.respell(values(splitter));
  }

  /** The same of the names, which may be a record's values. */
  public List<String> namesAsRow() {
    return nullWords.respell(names);
  }

  /** Whether the rows were taken to start with R's row names, though each ends with a delimiter. */
  boolean mayHaveTrailingDelimiters() {
    return width(names, sample) > width;
  }

  /** What the reader took for the header, and what to do if that is wrong. */
  String describe() {
    if (declared) {
      return "the columns that were declared for the file are " + shown();
    }

    return "the header, on line %d, is %s (if that is a title, use --skip-rows; if it is data, --columns; if it is split wrongly, --delimiter%s)"
        .formatted(line, shown(), undecoded ? "; it isn't UTF-8, so give --encoding" : "");
  }

  public String shown() {
    return names.stream()
        .limit(NAMES_SHOWN)
        .map(BadRecordException::quote)
        .collect(Collectors.joining(", ", "", names.size() > NAMES_SHOWN ? ", ..." : ""));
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
  public static List<String> values(RowSplitter splitter) {
    String[] values = new String[splitter.fields()];
    var value = new Text();
    for (int field = 0; field < values.length; field++) {
      splitter.value(field, value);
      values[field] = new String(value.bytes(), value.offset(), value.length(), UTF_8).strip();
    }
    return List.of(values);
  }
}

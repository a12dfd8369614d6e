package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.scan.LineBreakSign;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.RowInput;
import org.deskfarm.engine.input.scan.Source;

/**
 * Writes CSV rows in one spelling, however they were saved: commas between the fields, quotes only
 * where they are needed, and a row to a line. A line break inside a field becomes a {@link
 * LineBreakSign}.
 */
final class CsvLines {
  private static final byte[] LINE_BREAK = LineBreakSign.TEXT.getBytes(UTF_8);
  private static final byte[] RETURN = LineBreakSign.RETURN_TEXT.getBytes(UTF_8);

  private final List<Column> columns;
  private final boolean headersMayDiffer;
  private final boolean signsReturns;
  private int lineBreaks;

  /** With no columns, every field is written, and the files' headers must as a rule agree. */
  CsvLines(List<String> columns, boolean signsReturns, boolean headersMayDiffer) {
    this.signsReturns = signsReturns;
    this.headersMayDiffer = headersMayDiffer;
    this.columns = columns.stream().map(Column::named).toList();
  }

  /** Opens a source, and checks that it has the columns. */
  RowInput open(Readers readers, Source source) throws IOException {
    return headersMayDiffer ? readers.rows(source, columns) : readers.rowsWith(source, columns);
  }

  /** The names of the fields that {@link #write} will write for this file, as a CSV row. */
  String header(RowInput rows, TaskContext context) throws IOException {
    List<String> names =
        columns.isEmpty() ? rows.columnNames() : columns.stream().map(Column::name).toList();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    LineWriter out = new LineWriter(bytes, context);
    int inRows = lineBreaks;
    for (int field = 0; field < names.size(); field++) {
      writeField(Text.of(names.get(field)), field, names.size(), out);
    }
    lineBreaks = inRows;
    out.flush();
    return bytes.toString(UTF_8).replace("\0", "");
  }

  void write(RowInput row, LineWriter out) throws IOException {
    int count = columns.isEmpty() ? row.fieldCount() : columns.size();
    for (int field = 0; field < count; field++) {
      Text value = row.plainField(columns.isEmpty() ? field : row.placeOf(columns.get(field)));
      writeField(value, field, count, out);
    }
  }

  /** The spellings that signs have stood for, as {@link LineBreakSign}'s bits. */
  int lineBreaks() {
    return lineBreaks;
  }

  private void writeField(Text value, int field, int count, LineWriter out) throws IOException {
    if (field > 0) {
      out.write(',');
    }
    byte[] bytes = value.bytes();
    int end = value.offset() + value.length();
    // An empty line would be taken for no row at all.
    if (isPlain(bytes, value.offset(), end) && (count > 1 || !value.isEmpty())) {
      out.write(bytes, value.offset(), value.length());
    } else {
      writeQuoted(bytes, value.offset(), end, out);
    }
  }

  /** Notes the signs that it passes. */
  private boolean isPlain(byte[] bytes, int start, int end) {
    for (int at = start; at < end; at++) {
      byte next = bytes[at];
      if (next <= ',' && (next == ',' || next == '"' || next == '\n' || next == '\r')) {
        return false;
      }
      lineBreaks |= LineBreakSign.ownAt(bytes, at, end);
    }
    return true;
  }

  private void writeQuoted(byte[] bytes, int start, int end, LineWriter out) throws IOException {
    out.write('"');
    for (int at = start; at < end; at++) {
      byte next = bytes[at];
      if (next == '\r' && signsReturns) {
        out.write(RETURN);
        lineBreaks |= LineBreakSign.OWN_RETURN;
      } else if (next == '\r' || next == '\n') {
        out.write(LINE_BREAK);
        if (next == '\r' && at + 1 < end && bytes[at + 1] == '\n') {
          lineBreaks |= LineBreakSign.CRLF;
          at++;
        } else {
          lineBreaks |= next == '\r' ? LineBreakSign.CR : LineBreakSign.LF;
        }
      } else {
        lineBreaks |= LineBreakSign.ownAt(bytes, at, end);
        out.write(next);
        if (next == '"') {
          out.write(next);
        }
      }
    }
    out.write('"');
  }
}

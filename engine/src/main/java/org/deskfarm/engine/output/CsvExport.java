package org.deskfarm.engine.output;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Output;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.infer.RowFilter;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.RowInput;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.schema.FolderColumns;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TextOptions;

/**
 * Writes the rows of many files as one RFC 4180 file. The first header gives the columns, and every
 * other file must have the same ones, in any order.
 */
public final class CsvExport {

  private final Readers readers;
  private final Lines out;
  private List<String> names = List.of();
  private String firstFile = "";
  private boolean hasBlankRows;
  private boolean hasLookalikes;

  /** By the name of each column in folders, whether all its values are numbers or dates. */
  private final Map<String, Boolean> numeric = new HashMap<>();

  /** How many unnamed columns at the end of a header are written. */
  private int unnamedKept = Integer.MAX_VALUE;

  public CsvExport(TextOptions options, OutputStream stream) {
    readers = new Readers(RecordKind.CSV_ROWS, options, new Inference());
    out = new Lines(stream);
  }

  /** As {@link #add} for each. Unnamed last columns are kept only if every file has them. */
  public void addAll(List<Source> sources) throws IOException {
    List<Column> known = List.of();
    var folder = new FolderColumns();
    for (Source source : sources) {
      try (RowInput rows = readers.rows(source, known)) {
        if (rows.fieldCount() > 0) {
          known = rows.columnNames().stream().map(Column::named).toList();
          unnamedKept = Math.min(unnamedKept, unnamed(rows));
          rows.folderValues().stream()
              .filter(value -> value.text() != null && !value.mayBeNull())
              .forEach(
                  value ->
                      numeric.merge(value.name(), value.number().isPresent(), Boolean::logicalAnd));
          folder.add(rows.file(), rows.columnNames(), rows.next());
        }
      }
    }
    Optional<String> problem = folder.problemOfWhole();
    if (problem.isPresent()) {
      throw new TaskException(Blame.INPUT, problem.get());
    }
    for (Source source : sources) {
      add(source);
    }
  }

  /**
   * Writes a file's rows.
   *
   * @throws TaskException if the file is malformed, or doesn't fit those before it
   */
  public void add(Source source) throws IOException {
    try (RowInput rows = readers.rows(source, names.stream().map(Column::named).toList())) {
      if (names.isEmpty() && rows.fieldCount() > 0) {
        names = keptNames(rows);
        firstFile = source.path();
        IntStream.range(0, names.size()).forEach(i -> write(Text.of(names.get(i)), i));
      }

      int[] places = rows.fieldCount() == 0 ? new int[0] : placesIn(rows);
      int ownColumns = places.length - rows.folderValues().size();
      BitSet missing = missingNumbers(rows);
      while (rows.next()) {
        try {
          boolean blank = true;
          for (int field = 0; field < places.length; field++) {
            boolean isMissing = missing.get(places[field]);
            Text value = isMissing ? Text.of("") : rows.plainField(places[field]);
            // A lone NULL is written in quotes.
            blank &= RowFilter.isPadding(value) && (places.length > 1 || !value.isEmpty());
            hasLookalikes |= places.length == 1 && RowFilter.mayCountRows(value);
            write(value, field, value.isEmpty() && !isMissing && rows.isEmptyText(places[field]));
          }
          hasBlankRows |= blank;
          for (int field = ownColumns; field < rows.fieldCount(); field++) {
            if (!rows.plainField(field).isEmpty()) {
              throw new BadRecordException(
                  "field %d has a value, but no name, and some of the files lack that column"
                      .formatted(field + 1));
            }
          }
        } catch (BadRecordException e) {
          throw rows.blame(e);
        }
      }
    }
  }

  /** Writes a table that is in memory, whose first row is its header. */
  public void add(List<List<String>> table) {
    names = table.getFirst();
    for (List<String> row : table) {
      IntStream.range(0, row.size()).forEach(field -> write(Text.of(row.get(field)), field));
    }
  }

  /** The options without which a put would not read back all that was written. */
  public TextOptions reading() {
    var options = TextOptions.newBuilder();
    if (hasBlankRows) {
      options.addAllowed(Allowance.BLANKS.word());
    }
    return (hasLookalikes ? options.addAllowed(Allowance.LOOKALIKES.word()) : options).build();
  }

  public void finish() {
    out.finish();
  }

  /** The places of the folders' values in which the word NULL is no text. */
  private BitSet missingNumbers(RowInput rows) {
    var places = new BitSet();
    for (int at = 0; at < rows.folderValues().size(); at++) {
      FolderValue value = rows.folderValues().get(at);
      places.set(
          rows.fieldCount() + at, value.mayBeNull() && numeric.getOrDefault(value.name(), false));
    }
    return places;
  }

  private static int unnamed(RowInput rows) {
    return rows.fieldCount() - ColumnNames.toLastNamed(rows.columnNames()).size();
  }

  private List<String> keptNames(RowInput rows) {
    int dropped = Math.max(0, unnamed(rows) - unnamedKept);
    return Stream.concat(
            rows.columnNames().stream().limit(rows.fieldCount() - dropped),
            rows.folderValues().stream().map(FolderValue::name))
        .toList();
  }

  /** From a place among the {@link #keptNames} to the reader's own. */
  private static int placeOf(int kept, int count, RowInput rows) {
    int own = count - rows.folderValues().size();
    return kept < own ? kept : kept - own + rows.fieldCount();
  }

  private int[] placesIn(RowInput rows) {
    List<String> wanted = ColumnNames.comparable(names);
    List<String> found = ColumnNames.comparable(keptNames(rows));
    if (found.equals(wanted)) {
      return IntStream.range(0, found.size())
          .map(kept -> placeOf(kept, found.size(), rows))
          .toArray();
    }
    int[] places =
        wanted.stream().mapToInt(found::indexOf).filter(i -> i >= 0).distinct().toArray();
    if (places.length != wanted.size() || places.length != found.size()) {
      throw new TaskException(
          Blame.INPUT,
          "%s has the header %s, but %s has %s; one table needs the same columns in each file"
              .formatted(
                  rows.file(),
                  BadRecordException.quote(
                      String.join(
                          ",",
                          rows.folderValues().isEmpty() ? rows.columnNames() : keptNames(rows))),
                  firstFile,
                  BadRecordException.quote(String.join(",", names))));
    }
    return Arrays.stream(places).map(kept -> placeOf(kept, found.size(), rows)).toArray();
  }

  private void write(Text value, int field) {
    write(value, field, false);
  }

  private void write(Text value, int field, boolean emptyText) {
    // An empty line would be taken for no row at all.
    if (emptyText || (value.isEmpty() && names.size() == 1)) {
      out.append("\"\"");
    }
    out.appendCsv(value);
    if (field < names.size() - 1) {
      out.comma();
    } else {
      out.endLine();
    }
  }

  private static final class Lines extends Output {
    private final OutputStream stream;

    Lines(OutputStream stream) {
      this.stream = stream;
    }

    void finish() {
      flush();
    }

    @Override
    protected void deliver(byte[] bytes, int offset, int length) {
      try {
        stream.write(bytes, offset, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}

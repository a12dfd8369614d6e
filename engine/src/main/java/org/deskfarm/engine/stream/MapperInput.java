package org.deskfarm.engine.stream;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.scan.LineReader;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.RecordInput;
import org.deskfarm.engine.input.scan.RowInput;
import org.deskfarm.engine.input.scan.SampleShare;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Task;

/**
 * Feeds a map's records to its mapper: a fresh process for each split, unless files are combined.
 */
final class MapperInput {
  /** Linux starts no process with a longer variable than 128 KB. */
  private static final int MAX_HEADER_LENGTH = 40_000;

  private static final int RECORDS_PER_REPORT = 256;

  /** This much may lie in our buffer and the pipe. A few seeds for an hour's work fit there. */
  private static final int BUFFERED_BYTES = 2 * LineWriter.BUFFER_BYTES;

  private final Task task;
  private final Program program;
  private final List<String> command;
  private final boolean combinesFiles;
  private final Tolerance tolerance;
  private final CsvLines csv;
  private final Readers readers;
  private final boolean keepsPortionsApart;
  private final MapperFormat format;
  private final Map<Source, SampleShare> shares = new HashMap<>();
  private final List<Portion> portions;
  private final TaskContext context;
  private final long totalBytes;
  private long bytesDone;

  MapperInput(
      Task task,
      StreamingSettings settings,
      List<Portion> portions,
      Readers readers,
      Path shipped,
      TaskContext context)
      throws IOException {
    this.readers = readers;
    this.task = task;
    this.program = task.getProgram();
    this.command = settings.mapper;
    this.combinesFiles = settings.combinesFiles;
    this.tolerance = settings.mapperTolerance();
    this.csv =
        new CsvLines(
            settings.csvColumns,
            settings.csvReturns,
            program.getRecords() == RecordKind.CSV_ROWS
                && settings.csvColumns.isEmpty()
                && (settings.csvHeadersDiffer || HeaderVariable.isNamedIn(command, shipped)));
    this.keepsPortionsApart = settings.linesPerMap > 0;
    this.format = settings.mapInput;
    List<Source> sources = portions.stream().map(Portion::source).distinct().toList();
    SampleShare.of(task.getMap(), sources).forEach(share -> shares.put(share.source(), share));
    this.portions = portions.stream().filter(part -> share(part).wantsMore()).toList();
    this.context = context;
    totalBytes = Math.max(1, portions.stream().mapToLong(Portion::length).sum());
  }

  /** Returns how many records were read. */
  long map(Scripts scripts, LineSplitter.Receiver output) throws IOException {
    if (portions.isEmpty() && !keepsPortionsApart) {
      return scripts.run("The mapper", command, Map.of(), _ -> {}, Tolerance.NONE, output);
    }
    long records = 0;
    List<Portion> parts = new ArrayList<>();
    Map<String, String> told = Map.of();
    for (Portion part : portions) {
      Map<String, String> variables = variables(part);
      if (!parts.isEmpty() && !(combinesFiles && variables.equals(told))) {
        records += run(List.copyOf(parts), told, scripts, output);
        parts.clear();
      }
      parts.add(part);
      told = variables;
    }
    records += parts.isEmpty() ? 0 : run(parts, told, scripts, output);
    return records;
  }

  /**
   * As {@link #map}, but files are never combined. A script's lines can be told apart by split in
   * no other way.
   */
  long mapEachSplit(Scripts scripts, LineSplitter.Receiver output, Runnable betweenSplits)
      throws IOException {
    if (portions.isEmpty()) {
      return map(scripts, output);
    }
    long records = 0;
    for (int i = 0; i < portions.size(); i++) {
      if (i > 0 && !portions.get(i).source().equals(portions.get(i - 1).source())) {
        betweenSplits.run();
      }
      Portion part = portions.get(i);
      records += run(List.of(part), variables(part), scripts, output);
    }
    return records;
  }

  /** {@code KeySample.input_bytes}. */
  long sampledBytes() {
    return SampleShare.bytesRead(List.copyOf(shares.values()));
  }

  private SampleShare share(Portion part) {
    return Objects.requireNonNull(shares.get(part.source()));
  }

  /** What a mapper is told of its file. Only files of which it is told the same are combined. */
  private Map<String, String> variables(Portion part) throws IOException {
    Map<String, String> variables = new HashMap<>();
    if (!combinesFiles) {
      variables.putAll(ScriptEnvironment.ofInputFile(part.path(), part.start(), part.length()));
    }
    if (program.getRecords() == RecordKind.CSV_ROWS) {
      try (RowInput rows = csv.open(readers, part.source())) {
        String header = csv.header(rows, context);
        if (header.length() <= MAX_HEADER_LENGTH) {
          variables.put(HeaderVariable.NAME, header);
        }
      }
    }
    return variables;
  }

  private long run(
      List<Portion> parts,
      Map<String, String> variables,
      Scripts scripts,
      LineSplitter.Receiver output)
      throws IOException {
    String first = parts.getFirst().path();
    String last = parts.getLast().path();
    String reading = first.equals(last) ? first : "files from " + first + " to " + last;
    Scripts.Feed feed =
        input -> {
          for (Portion part : parts) {
            copy(part, input);
          }
        };
    Map<String, String> told = new HashMap<>(variables);
    told.putAll(ScriptEnvironment.ofMapper(task, parts.getFirst().number()));
    return scripts.run(
        "The mapper, reading " + reading + ",", command, told, feed, tolerance, output);
  }

  private void copy(Portion part, LineWriter input) throws IOException {
    Source source = part.source();
    SampleShare share = share(part);
    try (RecordInput reader =
        program.getRecords() == RecordKind.CSV_ROWS
            ? csv.open(readers, source)
            : readers.lines(source)) {
      if (!format.isPlain() && reader instanceof LineReader lines) {
        lines.countOffsets();
      }
      for (long skipped = 0; skipped < part.skipped() && reader.next(); skipped++) {
        context.alive();
      }
      for (long records = 0;
          records < part.records() && share.wantsMore() && reader.next();
          records++) {
        share.addRecord(reader);
        copyRecord(reader, input);
        if (records % RECORDS_PER_REPORT == 0) {
          double taken = Math.max(0, reader.progress() * part.length() - BUFFERED_BYTES);
          context.progress((bytesDone + taken) / totalBytes);
        }
      }
    } finally {
      // Also for a mapper that may stop reading early.
      readers.reportLineBreakSigns(csv.lineBreaks());
    }
    bytesDone += part.length();
  }

  private void copyRecord(RecordInput reader, LineWriter input) throws IOException {
    if (reader instanceof RowInput row) {
      try {
        csv.write(row, input);
      } catch (BadRecordException e) {
        throw reader.blame(e);
      }
    } else if (reader instanceof LineReader lines) {
      copyLine(lines, input);
    }
    input.endLine();
  }

  private void copyLine(LineReader lines, LineWriter input) throws IOException {
    Text line = lines.text();
    if (format.isPlain()) {
      input.write(line.bytes(), line.offset(), line.length());
    } else {
      format.write(line, lines.offset(), input);
    }
  }
}

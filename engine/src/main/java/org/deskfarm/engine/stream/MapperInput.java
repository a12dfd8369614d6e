package org.deskfarm.engine.stream;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.RecordReader;
import org.deskfarm.engine.input.RowReader;
import org.deskfarm.engine.input.Source;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;

/** Feeds a map's records to its mapper: as a rule, a fresh process for each file. */
final class MapperInput {
  private static final String HEADER_VARIABLE = "stream_csv_header";

  /** Linux starts no process with a longer variable than 128 KB. */
  private static final int MAX_HEADER_LENGTH = 40_000;

  private static final int RECORDS_PER_REPORT = 256;

  /** This much may lie in our buffer and the pipe. A few seeds for an hour's work fit there. */
  private static final int BUFFERED_BYTES = 2 * LineWriter.BUFFER_BYTES;

  private final Program program;
  private final List<String> command;
  private final boolean combinesFiles;
  private final CsvLines csv;
  private final List<Source> sources;
  private final long recordsPerSource;
  private final TaskContext context;
  private final long totalBytes;
  private long bytesDone;

  MapperInput(
      Program program,
      StreamingSettings settings,
      List<Source> sources,
      long recordsPerSource,
      TaskContext context) {
    this.program = program;
    this.command = settings.mapper;
    this.combinesFiles = settings.combinesFiles;
    this.csv = new CsvLines(settings.csvColumns);
    this.sources = sources;
    this.recordsPerSource = recordsPerSource;
    this.context = context;
    totalBytes = Math.max(1, sources.stream().mapToLong(Source::size).sum());
  }

  /** Returns how many records were read. */
  long map(Scripts scripts, LineSplitter.Receiver output) throws IOException {
    if (sources.isEmpty()) {
      return scripts.run("The mapper", command, Map.of(), _ -> {}, output);
    }
    Map<Map<String, String>, List<Source>> partsByVariables = new LinkedHashMap<>();
    for (List<Source> parts : byFile()) {
      partsByVariables.computeIfAbsent(variables(parts), _ -> new ArrayList<>()).addAll(parts);
    }
    long records = 0;
    for (var process : partsByVariables.entrySet()) {
      records += run(process.getValue(), process.getKey(), scripts, output);
    }
    return records;
  }

  private Collection<List<Source>> byFile() {
    return sources.stream()
        .collect(Collectors.groupingBy(Source::path, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** What a mapper is told of one file. Files of which it is told the same share a process. */
  private Map<String, String> variables(List<Source> parts) throws IOException {
    Source first = parts.getFirst();
    Map<String, String> variables = new HashMap<>();
    if (!combinesFiles) {
      long length = parts.stream().mapToLong(Source::size).sum();
      variables.putAll(ScriptEnvironment.ofInputFile(first.path(), first.start(), length));
    }
    if (program.getRecords() == RecordKind.CSV_ROWS) {
      try (RowReader rows = new RowReader(first, program.getText())) {
        String header = csv.header(rows, context);
        if (header.length() <= MAX_HEADER_LENGTH) {
          variables.put(HEADER_VARIABLE, header);
        }
      }
    }
    return variables;
  }

  private long run(
      List<Source> parts,
      Map<String, String> variables,
      Scripts scripts,
      LineSplitter.Receiver output)
      throws IOException {
    String first = parts.getFirst().path();
    String last = parts.getLast().path();
    String reading = first.equals(last) ? first : "files from " + first + " to " + last;
    Scripts.Feed feed =
        new Scripts.Feed() {
          @Override
          public void writeTo(LineWriter input) throws IOException {
            for (Source part : parts) {
              copy(part, input);
            }
          }

          // Hadoop starts no map without input, so a generator is given a line to ignore.
          @Override
          public int dummyLines() {
            return 1;
          }
        };
    return scripts.run("The mapper, reading " + reading + ",", command, variables, feed, output);
  }

  private void copy(Source source, LineWriter input) throws IOException {
    try (RecordReader reader = RecordReader.open(source, program.getRecords(), program.getText())) {
      for (long records = 0; records < recordsPerSource && reader.next(); records++) {
        copyRecord(reader, input);
        if (records % RECORDS_PER_REPORT == 0) {
          double taken = Math.max(0, reader.progress() * source.size() - BUFFERED_BYTES);
          context.progress((bytesDone + taken) / totalBytes);
        }
      }
    }
    bytesDone += source.size();
  }

  private void copyRecord(RecordReader reader, LineWriter input) throws IOException {
    if (reader instanceof RowReader row) {
      try {
        csv.write(row, input);
      } catch (BadRecordException e) {
        throw reader.blame(e);
      }
    } else {
      Text line = reader.text();
      input.write(line.bytes(), line.offset(), line.length());
    }
    input.endLine();
  }
}

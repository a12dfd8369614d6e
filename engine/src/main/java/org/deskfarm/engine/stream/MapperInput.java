package org.deskfarm.engine.stream;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.input.RecordReader;
import org.deskfarm.engine.input.RowReader;
import org.deskfarm.engine.input.Source;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;

/** Feeds a map's records to its mapper: a fresh process for each file, which is told its name. */
final class MapperInput {
  private static final String HEADER_VARIABLE = "stream_csv_header";

  /** Linux starts no process with a longer variable than 128 KB. */
  private static final int MAX_HEADER_LENGTH = 40_000;

  private static final int RECORDS_PER_REPORT = 256;

  /** This much may lie in our buffer and the pipe. A few seeds for an hour's work fit there. */
  private static final int BUFFERED_BYTES = 2 * LineWriter.BUFFER_BYTES;

  private final Program program;
  private final List<String> command;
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
    long records = 0;
    for (int first = 0, end = 0; first < sources.size(); first = end) {
      String path = sources.get(first).path();
      while (end < sources.size() && sources.get(end).path().equals(path)) {
        end++;
      }
      records += mapFile(path, sources.subList(first, end), scripts, output);
    }
    return records;
  }

  private long mapFile(
      String path, List<Source> parts, Scripts scripts, LineSplitter.Receiver output)
      throws IOException {
    Map<String, String> variables = new HashMap<>(ScriptEnvironment.ofInputFile(path));
    if (program.getRecords() == RecordKind.CSV_ROWS) {
      try (RowReader rows = new RowReader(parts.getFirst(), program.getText())) {
        String header = csv.header(rows, context);
        if (header.length() <= MAX_HEADER_LENGTH) {
          variables.put(HEADER_VARIABLE, header);
        }
      }
    }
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
    return scripts.run("The mapper, reading " + path + ",", command, variables, feed, output);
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

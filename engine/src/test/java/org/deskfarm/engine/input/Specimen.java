package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.bytes.FileBytes;
import org.deskfarm.engine.input.feed.FedRows;
import org.deskfarm.engine.input.infer.ChunkIndexer;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.LineReader;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.RowInput;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.format.schema.IndexSections;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.sql.plan.QueryTables;

/** A file with its options, and all that each kind of reader makes of it. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record Specimen(String path, byte[] content, TextOptions options) {
  private static final TextOptions NONE = TextOptions.getDefaultInstance();
  private static final List<Column> JOBS_COLUMNS =
      List.of(Column.named("paid"), Column.named("id"));

  /** The cipher refuses to seal two objects under one id. */
  private static final AtomicLong IDS = new AtomicLong();

  private interface Reading {
    void into(StringBuilder answer) throws IOException;
  }

  /** By the name of each way to read it: the schema or the rows, and then any refusal. */
  Map<String, String> answers(Path folder) throws IOException {
    var indexer = new ChunkIndexer();
    StoredFile bare =
        StoredFile.put(folder, content, Math.max(300, content.length / 3), IDS.addAndGet(1_000));
    for (Chunk chunk : bare.manifest().getChunksList()) {
      indexer.expect(chunk.toBuilder().clearObject().build());
    }
    FileSchema schema = FileSchema.judge(Source.ofBytes(path, content), options, indexer);
    Manifest.Builder put = bare.manifest().toBuilder().setSize(content.length);
    if (!options.equals(NONE)) {
      put.setReading(options);
    }
    Manifest unjudged = put.build();
    Manifest judged =
        put.setSummary(schema.summary()).setColumns(schema.columns().toByteString()).build();
    // A put's own options would settle what a job's leave in doubt.
    FileSummary withoutOptions = FileSchema.judge(Source.ofBytes(path, content), NONE).summary();
    Manifest plain = unjudged.toBuilder().clearReading().setSummary(withoutOptions).build();
    boolean parquet = schema.columns().getParquet();
    Splitter splits =
        manifest ->
            parquet
                ? List.of(Source.ofStored(named(manifest), FileBytes.of(content)))
                : new StoredFile(manifest, bare.extents()).sources(RecordKind.CSV_ROWS, 1);

    Map<String, Reading> readings = new LinkedHashMap<>();
    readings.put("schema", out -> describe(schema, indexer.take(), out));
    readings.put("survey", out -> survey(splits.of(unjudged), out));
    readings.put("local", out -> script(List.of(Source.ofBytes(path, content)), options, out));
    readings.put("script", out -> script(splits.of(judged), NONE, out));
    readings.put("unjudged", out -> script(splits.of(unjudged), NONE, out));
    readings.put("overruled", out -> script(splits.of(plain), options, out));
    readings.put("job", out -> job(splits.of(judged), out));
    readings.put("doubts", out -> table(judged).fields().forEach(f -> out.append(f.doubt())));
    readings.put("query", out -> query(judged, splits.of(judged), out));
    readings.put("lines", this::lines);

    Map<String, String> answers = new LinkedHashMap<>();
    for (var reading : readings.entrySet()) {
      var answer = new StringBuilder();
      try {
        reading.getValue().into(answer);
      } catch (TaskException | BadRecordException | IllegalArgumentException refusal) {
        answer.append("refused: ").append(refusal.getMessage());
      }
      answers.put(reading.getKey(), answer.toString());
    }
    return answers;
  }

  private interface Splitter {
    List<Source> of(Manifest manifest);
  }

  private NamedFile named(Manifest manifest) {
    return NamedFile.newBuilder().setPath(path).setManifest(manifest).build();
  }

  private TableSchema table(Manifest judged) {
    return TableSchema.of(List.of(named(judged)));
  }

  private static void describe(FileSchema schema, IndexSections index, StringBuilder out) {
    schema.columns().getColumnsList().forEach(each -> out.append(each.getType()).append(' '));
    out.append(
        "%s %s %s %d"
            .formatted(
                hex(schema.columns()),
                hex(withoutFlags(schema.summary())),
                schema.problem(),
                schema.emptyRows()));
    if (index != null) {
      out.append(hex(index.index()));
      index.filters().forEach(filter -> out.append(HexFormat.of().formatHex(filter)));
    }
  }

  /** Without the flags that 0.5.0 lacked. The other answers show what they do. */
  private static FileSummary withoutFlags(FileSummary summary) {
    return summary.hasVerdict()
        ? summary.toBuilder()
            .clearLeadsOmitMarkers()
            .clearLeadsCountCodes()
            .setVerdict(summary.getVerdict().toBuilder().clearPlainHead())
            .build()
        : summary;
  }

  private static void survey(List<Source> splits, StringBuilder out) throws IOException {
    for (Source split : splits) {
      describe(FileSchema.judge(split, NONE), null, out);
      out.append('\n');
    }
  }

  private static void script(List<Source> sources, TextOptions asked, StringBuilder out)
      throws IOException {
    var readers = new Readers(RecordKind.CSV_ROWS, asked, new Inference());
    for (Source source : sources) {
      try (RowInput rows = readers.rowsWith(source, List.of())) {
        out.append(rows.columnNames()).append('\n');
        while (rows.next()) {
          out.append(rows.lineNumber());
          for (int place = 0; place < rows.fieldCount(); place++) {
            out.append('|').append(new String(rows.plainField(place).toByteArray(), ISO_8859_1));
          }
          out.append('\n');
        }
      }
    }
  }

  private static void job(List<Source> sources, StringBuilder out) throws IOException {
    var readers = new Readers(RecordKind.CSV_ROWS, NONE, new Inference());
    for (Source source : sources) {
      try (RowInput rows = readers.rows(source, JOBS_COLUMNS)) {
        for (int row = 0; rows.next(); row++) {
          out.append(rows.lineNumber()).append('\n');
          for (Column column : row < 12 ? JOBS_COLUMNS : List.<Column>of()) {
            value(() -> rows.getLong(column), out);
            value(() -> rows.getDouble(column), out);
            value(() -> rows.getDecimal(column), out);
            value(() -> rows.getEpochDay(column), out);
          }
        }
      }
    }
  }

  private static void value(Supplier<Object> accessor, StringBuilder out) {
    try {
      out.append(accessor.get()).append('|');
    } catch (BadRecordException refusal) {
      out.append(refusal.getMessage()).append('|');
    }
  }

  private void query(Manifest judged, List<Source> splits, StringBuilder out) throws IOException {
    if (!judged.getColumns().isEmpty()) {
      QueryTable table = QueryTables.of("/in", table(judged));
      out.append(String.join("\n", FedRows.of(table, table.getColumnsList(), splits)));
    }
  }

  private void lines(StringBuilder out) throws IOException {
    var readers = new Readers(RecordKind.LINES, options, new Inference());
    try (LineReader lines = readers.lines(Source.ofBytes(path, content))) {
      while (lines.next()) {
        out.append(lines.lineNumber()).append(new String(lines.text().toByteArray(), ISO_8859_1));
      }
    }
  }

  private static String hex(MessageLite message) {
    return HexFormat.of().formatHex(message.toByteArray());
  }
}

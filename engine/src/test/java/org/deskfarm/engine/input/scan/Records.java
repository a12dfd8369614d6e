package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Reads sources to the end, as strings that start with each record's line number. */
public final class Records {
  public static final TextOptions DEFAULTS = TextOptions.getDefaultInstance();

  private Records() {}

  public static List<String> lines(List<Source> sources, TextOptions options) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Source source : sources) {
      try (var reader = new LineReader(source, options)) {
        while (reader.next()) {
          lines.add(reader.lineNumber() + ":" + reader.text());
        }
      }
    }
    return lines;
  }

  public static List<String> rows(List<Source> sources, TextOptions options) throws IOException {
    List<String> rows = new ArrayList<>();
    for (Source source : sources) {
      try (var reader = Inference.rows(source, options)) {
        while (reader.next()) {
          List<String> fields =
              IntStream.range(0, reader.fieldCount())
                  .mapToObj(i -> reader.columnNames().get(i) + "=" + reader.field(i))
                  .toList();
          rows.add(reader.lineNumber() + ":" + fields);
        }
      }
    }
    return rows;
  }

  /** As a script would get the rows, with bars between the fields. */
  public static List<String> plainRows(TextOptions options, Source... sources) throws IOException {
    var readers = new Readers(RecordKind.CSV_ROWS, options, new Inference());
    List<String> rows = new ArrayList<>();
    for (Source source : sources) {
      try (RowInput reader = readers.rowsWith(source, List.of())) {
        while (reader.next()) {
          rows.add(
              IntStream.range(0, reader.fieldCount())
                  .mapToObj(i -> new String(reader.plainField(i).toByteArray(), UTF_8))
                  .collect(Collectors.joining("|")));
        }
      }
    }
    return rows;
  }

  public static Source fetched(String path, String content) {
    return fetched(path, content, null);
  }

  public static Source fetched(String path, String content, @Nullable TextOptions own) {
    return fetched(path, content.getBytes(UTF_8), own);
  }

  public static Source fetched(String path, byte[] content, @Nullable TextOptions own) {
    return Source.ofBytes(path, content, own);
  }

  public static List<Source> local(String content) {
    return local(content.getBytes(UTF_8));
  }

  public static List<Source> local(byte[] content) {
    return List.of(Source.ofBytes(StoredFile.PATH, content));
  }

  /** As an earlier release stored it, with no verdict. */
  public static Source unjudged(String content) {
    return Source.ofBytes(StoredFile.PATH, content.getBytes(UTF_8)).judgedAs(null);
  }

  /** One gzip member for each string. */
  public static byte[] gzip(String... members) throws IOException {
    var packed = new ByteArrayOutputStream();
    for (String member : members) {
      try (var out = new GZIPOutputStream(packed)) {
        out.write(member.getBytes(UTF_8));
      }
    }
    return packed.toByteArray();
  }
}

package org.deskfarm.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Statements for TPC-H and TPC-DS, in DuckDB's dialect. */
public final class TpcTexts {
  private TpcTexts() {}

  public static String resource(String name) {
    try (InputStream in = requireNonNull(TpcTexts.class.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One of Apache Spark's texts, with its tables as paths. */
  public static String withPaths(String resource, List<String> tables) {
    String text =
        resource(resource)
            .replaceAll("--.*", "")
            .replace("with revenue", "WITH revenue")
            .replaceAll("c_last_review_date\\b", "$0_sk")
            .replace('`', '"')
            .replaceAll("(?i)\\b(returns|at)\\b", "\"$1\"");
    return tables.stream()
        .filter(text::contains)
        .map(name -> "%s AS NOT MATERIALIZED (FROM '/%s')".formatted(name, name))
        .collect(
            joining(
                ", ",
                "WITH ",
                text.stripLeading().startsWith("WITH")
                    ? text.replaceFirst("WITH", ",")
                    : "\n" + text));
  }

  /** Reads a generated file, whose columns have these names and types. */
  public static String reading(Path file, Map<String, String> types) {
    return "FROM read_csv('%s', delim = '|', header = false, auto_detect = false, columns = {%s})"
        .formatted(
            file.toString().replace("'", "''"),
            types.entrySet().stream()
                .map(each -> each.getKey() + ": '" + each.getValue() + "'")
                .collect(joining(", ")));
  }
}

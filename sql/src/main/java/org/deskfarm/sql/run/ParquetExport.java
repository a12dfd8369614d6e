package org.deskfarm.sql.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.query.SqlText;

/** Has DuckDB write rows as a Parquet file, in their order. */
public final class ParquetExport {
  private ParquetExport() {}

  /** Throws what the source throws, or {@link DuckDbException} if the file can't be written. */
  public static void write(
      DuckDbLibrary library, List<SqlColumn> columns, BlockSource rows, Path file)
      throws IOException {
    String named =
        IntStream.range(0, columns.size())
            .mapToObj(
                place ->
                    "column" + place + " AS " + SqlText.identifier(columns.get(place).getName()))
            .collect(Collectors.joining(", "));
    var database = new DuckDbDatabase(library);
    try (var function = new SourceFunction(library, database);
        database) {
      try {
        database.run("SET temp_directory = ''");
        database.run("SET autoinstall_known_extensions = false");
        function.add(SqlSource.newBuilder().addAllColumns(columns).build(), rows);
        database.run(
            "COPY (SELECT %s FROM source(0)) TO %s (FORMAT parquet, USE_TMP_FILE false)"
                .formatted(named, SqlText.literal(file.toAbsolutePath().toString())));
        function.rethrow();
      } catch (DuckDbException e) {
        function.rethrow();
        throw e;
      } finally {
        function.clear();
      }
    }
  }
}

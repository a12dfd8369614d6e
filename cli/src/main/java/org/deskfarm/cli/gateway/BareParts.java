package org.deskfarm.cli.gateway;

import java.io.IOException;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.TextOptions;

/**
 * What becomes of a file whose columns only the store can name. A library of tables takes its first
 * row for the names unless it is given them, and its requests are the same either way. See
 * journal/gateway-tables.md.
 */
enum BareParts {
  REFUSED,
  SERVED;

  /** s3fs, new and old, which pandas uses; Arrow; polars; and DuckDB. */
  private static final Pattern READS_TABLES =
      Pattern.compile("(?i)aiobotocore|^(botocore|aws-sdk-cpp|polars|object_store|duckdb)");

  void check(S3Request request, Entry file, Files files) throws IOException, InterruptedException {
    // An answer to HEAD has no room for the reason.
    if (this == SERVED
        || request.isHead()
        || !READS_TABLES.matcher(request.header("User-Agent")).find()) {
      return;
    }
    TextOptions reading = files.readingOf(file);
    if (reading.getColumnsCount() > 0 && !reading.getHasHeader() && reading.getSkipRows() == 0) {
      throw S3Exception.invalid(
          "%s has no header, so its first row could be lost. Read s3://%s%s, or give the columns' names and start the gateway with --bare-parts."
              .formatted(
                  file.getPath(), request.bucket(), CsvTables.pathFor(file.getPath(), reading)));
    }
  }
}

package org.deskfarm.cli.tables;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.text.Causes;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.client.Cluster;
import org.deskfarm.engine.output.CsvExport;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.TextOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code deskfarm head}. */
@Command(
    name = "head",
    description = "Print a table's first rows: aligned on a terminal, and otherwise as CSV.")
public final class HeadCommand extends TableCommand {
  private static final int MOST_ROWS = 100_000;

  @Option(names = "-n", paramLabel = "ROWS", description = "Default: 10.")
  private int count = 10;

  @Override
  @SuppressWarnings("SystemConsoleNull") // From Java 25 it is null again without a terminal.
  public Integer call() throws IOException, InterruptedException {
    require(
        count >= 0 && count <= MOST_ROWS,
        "-n must be from 0 to 100000; `cat --table` prints all rows");
    List<List<String>> rows = new ArrayList<>();
    try (Cluster cluster = connect()) {
      TableSchema table = describe(cluster).withAnyTotals();
      mentionUnproven(table);
      rows.add(table.fields().stream().map(field -> field.column().getName()).toList());
      rows.addAll(cluster.tables().head(table, count));
    }
    if (System.console() != null) {
      var aligned = new TextTable("l".repeat(rows.getFirst().size()));
      rows.forEach(row -> aligned.row(row.toArray()));
      terminal().result(aligned);
    } else {
      printCsv(rows);
    }
    return ExitStatus.DONE;
  }

  private void printCsv(List<List<String>> rows) throws IOException {
    try {
      var csv = new CsvExport(TextOptions.getDefaultInstance(), terminal().bytes());
      csv.add(rows);
      csv.finish();
    } catch (UncheckedIOException e) {
      IOException cause = Objects.requireNonNull(e.getCause());
      if (!Causes.isClosedPipe(cause)) {
        throw cause;
      }
    }
  }
}

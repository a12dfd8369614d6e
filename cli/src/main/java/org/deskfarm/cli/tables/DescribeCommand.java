package org.deskfarm.cli.tables;

import java.io.IOException;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.table.TableDescription;
import org.deskfarm.format.schema.TableSchema;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code deskfarm describe}. */
@Command(
    name = "describe",
    description = "Show a table's columns, types, rows, ranges and reading options.")
public final class DescribeCommand extends TableCommand {
  @Mixin private JsonOption format = new JsonOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    TableDescription found;
    try (Cluster cluster = connect()) {
      found = describe(cluster);
    }
    TableSchema table = null;
    String problem = null;
    try {
      table = found.withAnyTotals();
      table = found.table();
      problem = table.unproven().isEmpty() ? null : table.unproven().getFirst().headerDoubt();
    } catch (NotATable e) {
      problem = e.getMessage();
    }
    var report = new TableReport(remote, found.files(), table, problem);
    format.print(terminal(), report::json, report::text);
    terminal().message(problem == null ? "" : problem);
    return problem == null ? ExitStatus.DONE : ExitStatus.FAILED;
  }
}

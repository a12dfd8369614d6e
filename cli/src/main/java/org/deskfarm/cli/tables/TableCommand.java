package org.deskfarm.cli.tables;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.files.GetCommand;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.table.TableDescription;
import org.deskfarm.format.schema.TableSchema;
import picocli.CommandLine.Parameters;

/** A command that takes one table. */
abstract class TableCommand extends Subcommand implements Callable<Integer> {
  @Parameters(paramLabel = "REMOTE", description = "A file, a folder or a pattern.")
  String remote = "";

  final TableDescription describe(Cluster cluster) throws IOException, InterruptedException {
    try (var watch = new JobWatch(terminal())) {
      TableDescription found = cluster.tables().describe(remote, watch);
      terminal().message(GetCommand.leftOut(found.leftOut()));
      return found;
    }
  }

  final void mentionUnproven(TableSchema table) {
    if (!table.unproven().isEmpty()) {
      terminal().message(table.unproven().getFirst().headerDoubt());
    }
  }
}

package org.deskfarm.cli.sql;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.jobs.JobOptions;
import org.deskfarm.cli.jobs.Waiting;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm table}. */
@Command(
    name = "table",
    description = "Look after a table that CREATE TABLE made.",
    subcommands = {DeclaredTableCommand.Compact.class, EraseCommand.class, ErasuresCommand.class})
public final class DeclaredTableCommand extends Subcommand {
  @Command(
      name = "compact",
      description =
          "Write a share of a table anew, without the rows that were deleted or replaced.")
  static final class Compact extends Subcommand implements Callable<Integer> {
    @Parameters(paramLabel = "TABLE")
    private String table = "";

    @Option(
        names = "--share",
        paramLabel = "PERCENT",
        description = "Up to 100%%. Default: 1%%, which suits a nightly run.")
    private String share = "1%";

    @Mixin private JobOptions options = new JobOptions();
    @Mixin private Waiting waiting = new Waiting();

    @Override
    public Integer call() throws IOException, InterruptedException {
      double part =
          share.matches("\\d{1,3}(\\.\\d{1,6})?%")
              ? Double.parseDouble(share.replace("%", "")) / 100
              : 0;
      require(part > 0 && part <= 1, "--share is a percentage above 0 and up to 100, such as 1%");
      require(!options.replaces(), "--replace is for an output");
      options.checkReport(this, waiting);
      SubmitJob.Builder job = SqlCommand.newJob("compact " + table);
      options.apply(this, job);
      waiting.prepare();
      try (Cluster cluster = connect();
          var planner = new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load()))) {
        Optional<JobStatus> submitted =
            Statements.run(
                terminal(),
                cluster.jobs(),
                job.build(),
                watch -> cluster.statements().compact(planner, table, part, job.build(), watch));
        if (submitted.isEmpty()) {
          terminal().message("no part of " + table + " within that share has enough to gain");
          return ExitStatus.DONE;
        }
        return waiting.follow(terminal(), cluster.jobs(), submitted.get(), options.detaches(), "");
      }
    }
  }
}

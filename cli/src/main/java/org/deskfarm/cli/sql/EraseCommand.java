package org.deskfarm.cli.sql;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.jobs.JobOptions;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.table.Eraser;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm table erase}. */
@Command(
    name = "erase",
    description = {
      "Erase the rows of some keys from a table, its snapshots and its trash, for good.",
      "Later loads leave such rows out. If it is interrupted, run it again."
    })
final class EraseCommand extends Subcommand implements Callable<Integer> {
  @Parameters(paramLabel = "TABLE")
  private String table = "";

  @Option(
      names = "--keys",
      paramLabel = "PATH",
      description =
          "A stored table of one column, with values of the cluster key. Without it, earlier"
              + " erasures are finished.")
  private @Nullable String keys;

  @Option(
      names = "--keep-in",
      paramLabel = "SNAPSHOT",
      description = "Leave this snapshot as it is, now and in later erasures.")
  private List<String> keepIn = new ArrayList<>();

  @Option(
      names = "--release",
      paramLabel = "SNAPSHOT",
      description = "End a --keep-in, and erase there all that it has been spared.")
  private List<String> release = new ArrayList<>();

  @Mixin private JobOptions options = new JobOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(Collections.disjoint(keepIn, release), "a snapshot can't be both kept and released");
    SubmitJob.Builder job = SqlCommand.newJob("erase from " + table);
    options.apply(this, job);
    require(
        !options.replaces() && !options.detaches() && job.getToken().isEmpty(),
        "an erasure is several jobs, and can be repeated; it takes no --replace, --detach or"
            + " --token");
    try (Cluster cluster = connect();
        var planner = new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load()))) {
      return Statements.run(
          terminal(),
          cluster.jobs(),
          job.build(),
          watch -> erase(cluster, planner, job.build(), watch));
    }
  }

  private int erase(Cluster cluster, QueryPlanner planner, SubmitJob job, JobWatch watch)
      throws IOException, InterruptedException {
    var tally = new Tally();
    cluster.statements().eraser(planner, table, job, watch).erase(keys, keepIn, release, tally);
    boolean remain = cluster.names().erasures(table).getRemaindersCount() > 0;
    terminal().result(tally.rows);
    if (remain) {
      terminal().message("`deskfarm table erasures " + table + "` says where they may remain");
    }
    return tally.passedOver ? ExitStatus.FAILED : ExitStatus.DONE;
  }

  private final class Tally implements Eraser.Listener {
    /** Of the table itself. */
    long rows;

    boolean passedOver;

    @Override
    public void erased(JobStatus job) {
      long erased = job.getQuery().getChangedRows();
      rows +=
          Spellings.composed(job.getOutput()).equals(Spellings.composed(Paths.tidy(table)))
              ? erased
              : 0;
      terminal()
          .message(
              "job %d erased %s from %s"
                  .formatted(job.getJob(), Units.count(erased, "row"), job.getOutput()));
    }

    @Override
    public void passedOver(String why) {
      passedOver = true;
      terminal().message("deskfarm: " + why);
    }
  }
}

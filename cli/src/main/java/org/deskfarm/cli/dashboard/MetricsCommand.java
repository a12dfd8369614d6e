package org.deskfarm.cli.dashboard;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import picocli.CommandLine.Command;

/** {@code deskfarm metrics}. */
@Command(
    name = "metrics",
    description = {
      "Print the cluster's metrics in Prometheus's text format.",
      "If no leader answers in 5 s, that is reported as deskfarm_quorum 0."
    })
public final class MetricsCommand extends Subcommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connect(DashboardCommand.PATIENCE)) {
      terminal().bytes().write(new DashboardData(cluster, List.of()).metrics());
      terminal().bytes().flush();
    }
    return ExitStatus.DONE;
  }
}

package org.deskfarm.cli.dashboard;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.deskfarm.core.env.Requests.Unreachable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code deskfarm dashboard}. */
@Command(
    name = "dashboard",
    description = {
      "Show the office, its jobs and its data in a browser on this PC.",
      "Prints a link, and serves it until Ctrl-C."
    })
public final class DashboardCommand extends Subcommand implements Callable<Integer> {
  /** Longer than a failover. After it, the answer is that there is no leader. */
  static final Duration PATIENCE = Duration.ofSeconds(5);

  @Option(
      names = "--input",
      paramLabel = "REMOTE",
      description = "What tonight's job reads. May be repeated. Default: every stored file.")
  private List<String> inputs = new ArrayList<>();

  @Option(names = "--port", paramLabel = "PORT", description = "Default: any free port.")
  private int port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(port >= 0 && port <= 0xFFFF, "--port must be from 0 to 65535");
    try (Cluster cluster = connect(PATIENCE);
        var server = new Server(port, new DashboardData(cluster, inputs))) {
      try {
        cluster.greet();
      } catch (Unreachable _) {
        // The page says that there is no leader.
      }
      terminal().result(server.link());
      terminal().message("Open this link on this PC, and keep it to yourself. Ctrl-C ends it.");
      Thread.currentThread().join();
    }
    return ExitStatus.DONE;
  }
}

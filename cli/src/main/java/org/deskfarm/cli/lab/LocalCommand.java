package org.deskfarm.cli.lab;

import java.io.IOException;
import java.nio.file.Path;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.lab.local.Churn;
import org.deskfarm.lab.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm local}. */
@Command(name = "local", description = "Run a cluster of separate processes on this machine.")
public final class LocalCommand extends Subcommand {
  @Command(
      name = "up",
      description = "Create a cluster in a folder, or bring back the one that is there.")
  void up(
      @Parameters(paramLabel = "DIR") Path folder,
      @Option(names = "--peers", required = true, paramLabel = "N", description = "How many peers.")
          int peers,
      @Option(
              names = "--sites",
              defaultValue = "0",
              paramLabel = "N",
              description = "Buildings. Default: 1.")
          int sites,
      @Option(
              names = "--floors",
              defaultValue = "0",
              paramLabel = "F",
              description = "In each site. Default: 2.")
          int floors,
      @Option(
              names = "--slots",
              defaultValue = "0",
              paramLabel = "S",
              description = "Tasks at once on each peer. Default: its share of the cores.")
          int slots)
      throws IOException, InterruptedException {
    LocalCluster.Shape shape = checked(() -> new LocalCluster.Shape(peers, sites, floors, slots));
    LocalCluster cluster = cluster(folder);
    cluster.up(shape);
    terminal().message("To use it: export DESKFARM_PROFILE=" + cluster.profile().toAbsolutePath());
  }

  @Command(name = "start", description = "Start one stopped peer, with the disk that it has.")
  void start(
      @Parameters(index = "0", paramLabel = "DIR") Path folder,
      @Parameters(index = "1", paramLabel = "PEER", description = "Its number, from 0.") int peer)
      throws IOException, InterruptedException {
    cluster(folder).start(peer);
  }

  @Command(name = "churn", description = "Play a trace of departures and returns, from now.")
  void churn(
      @Parameters(index = "0", paramLabel = "DIR") Path folder,
      @Parameters(
              index = "1",
              paramLabel = "TRACE",
              description = "CSV with the header at_s,peer,event.")
          Path trace)
      throws IOException, InterruptedException {
    Churn.play(cluster(folder), trace);
  }

  @Command(name = "down", description = "Stop every process. The data stays.")
  void down(@Parameters(paramLabel = "DIR") Path folder) throws IOException, InterruptedException {
    cluster(folder).down();
  }

  private LocalCluster cluster(Path folder) throws IOException {
    return new LocalCluster(folder, terminal()::message);
  }
}

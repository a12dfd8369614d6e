package org.deskfarm.cli.rights;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm unshare}. */
@Command(
    name = "unshare",
    description = "Take away the rights to a file, or to a folder and all that is in it.")
public final class UnshareCommand extends Subcommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "REMOTE", description = "A file or folder in the store.")
  private String remote = "";

  @Option(
      names = "--with",
      paramLabel = "NAME",
      required = true,
      description = "A user, a group or `everyone`.")
  private String name = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      terminal().notice(cluster.shares().unshare(remote, name));
    }
    return ExitStatus.DONE;
  }
}

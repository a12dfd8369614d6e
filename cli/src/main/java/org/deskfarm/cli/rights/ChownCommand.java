package org.deskfarm.cli.rights;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code deskfarm chown}. */
@Command(
    name = "chown",
    description = "Give a file or folder to another user, with all that its owner has in it.")
public final class ChownCommand extends Subcommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "REMOTE", description = "A file or folder in the store.")
  private String remote = "";

  @Parameters(index = "1", paramLabel = "NAME", description = "The new owner.")
  private String name = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      cluster.shares().chown(remote, name);
    }
    return ExitStatus.DONE;
  }
}

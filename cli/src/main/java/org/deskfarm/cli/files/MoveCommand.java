package org.deskfarm.cli.files;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code deskfarm mv}. */
@Command(name = "mv", description = "Rename a file or folder, in one step.")
public final class MoveCommand extends Subcommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "FROM", description = "A file or folder in the store.")
  private String from = "";

  @Parameters(
      index = "1",
      paramLabel = "TO",
      description = "What it will be called, or a folder and a slash to move it into.")
  private String to = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      cluster.names().move(from, to);
    }
    return ExitStatus.DONE;
  }
}

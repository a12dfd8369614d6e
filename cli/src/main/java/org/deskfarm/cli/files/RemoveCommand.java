package org.deskfarm.cli.files;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm rm}. */
@Command(name = "rm", description = "Move a file or folder to the trash.")
public final class RemoveCommand extends Subcommand implements Callable<Integer> {
  @Parameters(paramLabel = "REMOTE", description = "A file, a folder or a pattern.")
  private String remote = "";

  @Option(
      names = {"-r", "--recursive"},
      description = "Remove a folder and all that is in it.")
  private boolean recursive;

  @Option(names = "--purge", description = "Skip the trash. This can't be undone.")
  private boolean purge;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      terminal().notice(cluster.names().remove(remote, recursive, purge));
    }
    return ExitStatus.DONE;
  }
}

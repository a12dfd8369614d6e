package org.deskfarm.cli.files;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Causes;
import org.deskfarm.client.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code deskfarm cat}. */
@Command(name = "cat", description = "Print files, byte for byte.")
public final class CatCommand extends Subcommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "REMOTE",
      description = "A file, a pattern, or a folder for its files in name order.")
  private List<String> remotes = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      cluster.store().cat(remotes, terminal().bytes());
    } catch (IOException e) {
      if (!Causes.isClosedPipe(e)) {
        throw e;
      }
    }
    return ExitStatus.DONE;
  }
}

package org.deskfarm.cli.files;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.Entry;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code deskfarm ls}. */
@Command(name = "ls", description = "List a folder, or describe a file.")
public final class ListCommand extends Subcommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "REMOTE",
      description = "A name or a pattern. Default: /")
  private String remote = "/";

  @Mixin private JsonOption format = new JsonOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      List<Entry> entries = cluster.names().list(remote);
      format.print(terminal(), () -> Entries.json(entries), () -> Entries.table(entries));
    }
    return ExitStatus.DONE;
  }
}

package org.deskfarm.cli.files;

import java.io.IOException;
import java.util.List;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.Entry;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code deskfarm trash}. */
@Command(name = "trash", description = "List, restore or discard what was removed.")
public final class TrashCommand extends Subcommand {
  @Command(name = "list", description = "List the trash, and until when each thing is kept.")
  void list(@Mixin JsonOption format) throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      List<Entry> entries = cluster.names().trash();
      format.print(terminal(), () -> Entries.json(entries), () -> Entries.trashTable(entries));
    }
  }

  @Command(
      name = "restore",
      description = "Bring back the last thing that was removed from a name.")
  void restore(
      @Parameters(index = "0", paramLabel = "REMOTE", description = "The name that it had.")
          String remote,
      @Parameters(
              index = "1",
              arity = "0..1",
              paramLabel = "TO",
              defaultValue = "",
              description = "Another name for it.")
          String to)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      cluster.names().restore(remote, to);
    }
  }

  @Command(name = "empty", description = "Discard what is in the trash. This can't be undone.")
  void empty(
      @Parameters(
              arity = "0..1",
              paramLabel = "REMOTE",
              defaultValue = "/",
              description = "Only what was removed from here.")
          String remote)
      throws IOException, InterruptedException {
    require(!remote.isEmpty(), "REMOTE is empty");
    try (Cluster cluster = connect()) {
      terminal().notice(cluster.names().emptyTrash(remote));
    }
  }
}

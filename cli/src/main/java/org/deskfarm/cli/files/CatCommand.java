package org.deskfarm.cli.files;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.ReadingOptions;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Causes;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.TextOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm cat}. */
@Command(name = "cat", description = "Print files, byte for byte.")
public final class CatCommand extends Subcommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "REMOTE",
      description = "A file, a pattern, or a folder for its files in name order.")
  private List<String> remotes = List.of();

  @Option(
      names = "--table",
      description = "Print one CSV table with one header, as `get --table` writes it.")
  private boolean table;

  @Mixin private ReadingOptions reading = new ReadingOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(
        table || reading.given().isEmpty(), String.join(", ", reading.given()) + " needs --table");
    require(!table || remotes.size() == 1, "--table takes one name or pattern");
    TextOptions options = checked(reading::checked);
    try (Cluster cluster = connect()) {
      if (table) {
        OpenedFiles opened = cluster.names().open(remotes.getFirst());
        terminal()
            .message(
                GetCommand.leftOut(cluster.store().table(opened, terminal().bytes(), options)));
      } else {
        terminal().message(cluster.store().cat(remotes, terminal().bytes()).remark());
      }
    } catch (IOException e) {
      if (!Causes.isClosedPipe(e)) {
        throw e;
      }
    }
    return ExitStatus.DONE;
  }
}

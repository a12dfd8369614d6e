package org.deskfarm.cli.files;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm get}. */
@Command(
    name = "get",
    description = {"Copy a file or folder to this PC.", "It appears whole or not at all."})
public final class GetCommand extends Subcommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "REMOTE", description = "A file or folder in the store.")
  private String remote = "";

  @Parameters(
      index = "1",
      paramLabel = "LOCAL",
      description = "What it will be called. A name that exists is refused.")
  private Path local = Path.of("");

  @Option(names = "--merge", description = "Join a folder's files into one, in name order.")
  private boolean merge;

  @Option(
      names = "--header",
      paramLabel = "LINE",
      description = "With --merge: start with this line.")
  private @Nullable String header;

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(!local.toString().isEmpty(), "LOCAL is empty");
    require(merge || header == null, "--header needs --merge");
    try (Cluster cluster = connect();
        var progress = new TransferProgress(terminal(), "get")) {
      if (merge) {
        String start = header == null ? "" : header + "\n";
        cluster.store().merge(remote, local, start.getBytes(StandardCharsets.UTF_8), progress);
      } else {
        cluster.store().get(remote, local, progress);
      }
    }
    return ExitStatus.DONE;
  }
}

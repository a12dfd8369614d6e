package org.deskfarm.cli.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Size;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutResult;
import org.deskfarm.client.put.Source;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm put}. */
@Command(
    name = "put",
    description = {
      "Store a file or folder.",
      "It appears whole or not at all, once every chunk has three synced copies."
    })
public final class PutCommand extends Subcommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "LOCAL",
      description = "A file, a folder, or - for standard input.")
  private String local = "";

  @Parameters(
      index = "1",
      paramLabel = "REMOTE",
      description = "What it will be called. A name that exists is refused.")
  private String remote = "";

  @Option(
      names = "--chunk-size",
      paramLabel = "SIZE",
      description = "From 1 byte to 256MiB. Default: 22MB.")
  private Size chunkSize = new Size(PutOptions.DEFAULT_CHUNK_SIZE);

  @Option(
      names = "--resume",
      description = "Carry on an interrupted put, without sending again what arrived.")
  private boolean resume;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PutOptions options = checked(() -> PutOptions.forFiles(chunkSize.bytes(), resume));
    require(!local.isEmpty(), "LOCAL is empty");
    Source source = local.equals("-") ? Source.of(System.in) : Source.of(Path.of(local));
    require(!resume || source.isRepeatable(), "--resume needs a file or folder, not a stream");
    try (Cluster cluster = connect();
        var progress = new TransferProgress(terminal(), "put")) {
      PutResult put = cluster.store().put(source, remote, options, progress);
      String kept =
          put.resumedBytes() == 0
              ? ""
              : "; " + Units.bytes(put.resumedBytes()) + " had already arrived";
      terminal()
          .message(
              "put "
                  + remote
                  + ": "
                  + Units.count(put.files(), "file")
                  + ", "
                  + Units.bytes(put.bytes())
                  + kept);
    }
    return ExitStatus.DONE;
  }
}

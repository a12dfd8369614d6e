package org.deskfarm.cli.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutResult;
import org.deskfarm.client.put.PutSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm put}. */
@Command(
    name = "put",
    description = {
      "Store a file or folder.",
      "It appears whole or not at all, once every chunk has three synced copies.",
      "Options for reading, such as --encoding, stay with the files; no byte is changed."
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
      description = "What it will be called. A file goes into a REMOTE that ends in a slash.")
  private String remote = "";

  @Option(
      names = "--resume",
      description = "Carry on an interrupted put, without sending again what arrived.")
  private boolean resume;

  @Option(
      names = "--replace",
      description = "Swap what has the name for this, in one step. The old one goes to the trash.")
  private boolean replace;

  @Mixin private StoringOptions storing = new StoringOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PutOptions options = checked(() -> storing.checked(resume)).replacing(replace);
    require(!local.isEmpty(), "LOCAL is empty");
    PutSource source =
        local.equals("-") ? PutSource.of(System.in) : PutSource.of(Path.of(local), storing.links);
    require(!resume || source.isRepeatable(), "--resume needs a file or folder, not a stream");
    String target = target(source);
    source
        .skippedLinks()
        .forEach(
            link ->
                terminal()
                    .message("skipped " + link + ", which leads to what the put has already"));
    try (Cluster cluster = connect();
        var progress = new TransferProgress(terminal(), "put")) {
      PutResult put = cluster.store().put(source, target, options, progress);
      StoringOptions.tell(terminal(), put.emptyRows());
      terminal()
          .message(
              "put "
                  + target
                  + ": "
                  + Units.count(put.files(), "file")
                  + ", "
                  + Units.bytes(put.bytes())
                  + remark(put));
    }
    return ExitStatus.DONE;
  }

  private String target(PutSource source) throws IOException {
    try {
      return source.nameAt(remote, replace);
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }

  private static String remark(PutResult put) {
    if (put.unchanged()) {
      return "; the same is stored already, and stays";
    }
    return put.resumedBytes() == 0
        ? ""
        : "; " + Units.bytes(put.resumedBytes()) + " had already arrived";
  }
}

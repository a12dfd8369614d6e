package org.deskfarm.cli.office;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.files.TransferProgress;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.backup.RestoreRun;
import org.deskfarm.net.Authority;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm admin restore}. */
@Command(
    name = "restore",
    description = {
      "Bring a backup into a new, empty cluster.",
      "It can be interrupted and run again. Nothing appears until all has arrived."
    })
public final class RestoreCommand extends Subcommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", description = "What `admin backup` wrote to.")
  private Path folder = Path.of("");

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      required = true,
      description = "The old cluster's authority.pem.")
  private Path authority = Path.of("");

  @Option(
      names = {"--restore-point", "--moment"},
      paramLabel = "NAME",
      description = "A file in FOLDER/catalogues. Default: the latest.")
  private @Nullable String moment;

  @Option(
      names = "--allow-damaged",
      description = "Finish even if the backup has lost chunks. Their files can't be read.")
  private boolean allowDamaged;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Authority old = Authority.read(authority);
    try (Cluster cluster = connect();
        var progress = new TransferProgress(terminal(), "restore")) {
      RestoreRun.Done done = cluster.restore(folder).run(old, moment, allowDamaged, progress);
      done.damaged().forEach(path -> terminal().message("deskfarm: " + path + " has lost a chunk"));
      terminal()
          .message(
              "restored %s: %s in all, %s sent. Add each user again, under the same name."
                  .formatted(
                      done.moment(), Units.bytes(done.bytes()), Units.bytes(done.sentBytes())));
      return done.damaged().isEmpty() ? ExitStatus.DONE : ExitStatus.FAILED;
    }
  }
}

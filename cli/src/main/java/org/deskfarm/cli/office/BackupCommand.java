package org.deskfarm.cli.office;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.files.TransferProgress;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.backup.BackupRun;
import org.deskfarm.client.backup.BackupRun.Extra;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm admin backup}. */
@Command(
    name = "backup",
    description = {
      "Copy the store to a folder, encrypted. Only what the folder lacks is copied.",
      "It can be interrupted and run again. Only authority.pem opens it."
    })
public final class BackupCommand extends Subcommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", description = "It is made if it is new.")
  private Path folder = Path.of("");

  @Option(
      names = "--verify",
      description =
          "Read all that earlier backups wrote, not only a thirtieth, and replace what is damaged.")
  private boolean verify;

  @Option(names = "--prune", description = "Then delete all earlier backups from the folder.")
  private boolean prune;

  @Option(
      names = "--new",
      description =
          "Accept FOLDER although earlier backups to that path went to another folder or disk.")
  private boolean isNew;

  @Option(
      names = "--forget",
      description =
          "Copy nothing. Say that the backups in FOLDER are destroyed, for `table erasures`.")
  private boolean forget;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (forget) {
      require(!verify && !prune && !isNew, "--forget goes with no other option");
      try (Cluster cluster = connect()) {
        cluster.names().forgetBackups(folder);
        return ExitStatus.DONE;
      }
    }
    Set<Extra> extras = EnumSet.noneOf(Extra.class);
    if (verify) {
      extras.add(Extra.VERIFY);
    }
    if (prune) {
      extras.add(Extra.PRUNE);
    }
    if (isNew) {
      extras.add(Extra.NEW_FOLDER);
    }
    try (Cluster cluster = connect();
        var progress = new TransferProgress(terminal(), "backup")) {
      BackupRun.Done done = cluster.backup(folder, profile()).run(extras, progress);
      Stream.concat(done.notices().stream(), done.damage().stream())
          .forEach(line -> terminal().message("deskfarm: " + line));
      terminal()
          .message(
              "backup %s: %s in all, %s copied"
                  .formatted(
                      done.moment(), Units.bytes(done.bytes()), Units.bytes(done.copiedBytes())));
      return verify && !done.damage().isEmpty() ? ExitStatus.FAILED : ExitStatus.DONE;
    }
  }
}

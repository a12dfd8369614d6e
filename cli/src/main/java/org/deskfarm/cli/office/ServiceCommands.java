package org.deskfarm.cli.office;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.windows.FolderRights;
import org.deskfarm.cli.windows.ServiceSetup;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.net.PeerConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code deskfarm peer install} and {@code deskfarm peer uninstall}. */
final class ServiceCommands {
  private static final String WINDOWS_ONLY =
      "this is for Windows; on Linux, use service/deskfarm.service from the package";

  private ServiceCommands() {}

  @Command(
      name = "install",
      description = "On Windows: run this PC's peer as a service, and open its port.")
  static final class Install extends Subcommand implements Callable<Integer> {
    @Mixin private final PeerFolder folder = new PeerFolder();

    @Override
    public Integer call() throws IOException, InterruptedException {
      require(Platform.WINDOWS, WINDOWS_ONLY);
      Path path = folder.path().toAbsolutePath();
      if (!folder.isEnrolled()) {
        throw new IOException(
            path + " holds no peer, or this is no administrator's prompt; `peer join` comes first");
      }
      FolderRights.restrict(path);
      Path log = new ServiceSetup().install(path, PeerConfig.read(path).contact().getPort());
      terminal().message("The service has started. Its log is " + log);
      return ExitStatus.DONE;
    }
  }

  @Command(
      name = "uninstall",
      description = "On Windows: remove the service, its account and its firewall rules.")
  static final class Uninstall extends Subcommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException, InterruptedException {
      require(Platform.WINDOWS, WINDOWS_ONLY);
      new ServiceSetup().uninstall();
      terminal()
          .message("Removed. The peer's folder is kept: `peer drain` it before you delete it.");
      return ExitStatus.DONE;
    }
  }
}

package org.deskfarm.cli.office;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Enrolment;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.net.Profile;
import org.deskfarm.net.Tokens;
import org.deskfarm.peer.owner.Caretaker;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm peer}. */
@Command(
    name = "peer",
    subcommands = {ServiceCommands.Install.class, ServiceCommands.Uninstall.class},
    description = "Join or run this PC; list, drain or revoke any.")
public final class PeerCommand extends AccessCommand {
  private static final Duration DRAIN_POLL = Duration.ofSeconds(1);
  private static final int LONGEST_TOKEN = 20_000;

  @Command(
      name = "join",
      sortOptions = false,
      description = "Enrol this PC with a token from `admin invite`.")
  void join(
      @Parameters(paramLabel = "TOKEN", description = "With - it is read from standard input.")
          String token,
      @Option(names = "--desktop", description = "It stays in the office, so it may hold a seat.")
          boolean desktop,
      @Option(names = "--laptop", description = "It may be carried off, so it holds no seat.")
          boolean laptop,
      @Option(
              names = "--unconfined",
              description = "Its jobs can read its key, so it holds no seat. For Windows.")
          boolean unconfined,
      @Mixin PeerOptions options)
      throws IOException, InterruptedException {
    // None is a safe guess: a seat holds every file's key, and a cluster needs several seats.
    require(desktop != (laptop || unconfined), "say --desktop, or else --laptop or --unconfined");
    Profile guest =
        Tokens.decode(
            token.equals("-") ? new String(System.in.readNBytes(LONGEST_TOKEN), UTF_8) : token);
    options.check(this);
    Enrolment.Admitted admitted =
        Enrolment.enrol(guest, options.name(), desktop, timeoutOr(Duration.ofSeconds(30)));
    options.write(guest.peers(), admitted.mayHoldSeat(), !unconfined, false);
    admitted.credentials().write(options.folder.path());
    terminal()
        .message(
            "Joined as %s, which %s a seat. Start it with `deskfarm peer run` or its service."
                .formatted(options.name(), admitted.mayHoldSeat() ? "may hold" : "never holds"));
    terminal().message(options.warning());
  }

  @Command(name = "run", description = "Run this PC's peer until it is stopped or revoked.")
  int run(@Mixin PeerFolder folder) throws IOException, InterruptedException {
    return Caretaker.run(folder.path());
  }

  @Command(name = "list", description = "List the peers, with their places and releases.")
  void list(@Mixin JsonOption format) throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      var peers = new PeerListing(cluster.status(), admitted(cluster));
      format.print(terminal(), peers::json, peers::table);
    }
  }

  private List<Holder> admitted(Cluster cluster) throws IOException, InterruptedException {
    try {
      return access(cluster).holders();
    } catch (Refused onlyForAdministrators) {
      return List.of();
    }
  }

  @Command(
      name = "drain",
      description = "Copy a peer's data elsewhere, revoke it, and say when it is safe to wipe.")
  void drain(@Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    withAccess(
        access -> {
          access.drain(name);
          long told = 0;
          for (long left; (left = access.stillNeeded(name)) > 0; Thread.sleep(DRAIN_POLL)) {
            if (left != told) {
              terminal()
                  .message(Units.count(left, "object") + " to go before each has 3 other copies");
              told = left;
            }
          }
          access.revokePeer(name, false);
        });
    terminal().result(name + " is safe to wipe.");
  }

  @Command(
      name = "quarantine",
      description =
          "Stop a peer from computing, and redo its work for running jobs. It keeps its data.")
  void quarantine(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--reason",
              paramLabel = "TEXT",
              defaultValue = "an administrator asked for it",
              description = "Shown by `status`.")
          String reason)
      throws IOException, InterruptedException {
    withAccess(access -> access.quarantine(name, reason));
  }

  @Command(name = "clear", description = "End a peer's quarantine, once its PC has been repaired.")
  void clear(@Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    withAccess(access -> access.clearQuarantine(name));
  }

  @Command(name = "revoke", description = "Shut a peer out at once. Its copies count as lost.")
  void revoke(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--force", description = "Even if it has the only copy of something.")
          boolean force)
      throws IOException, InterruptedException {
    withAccess(access -> access.revokePeer(name, force));
  }
}

package org.deskfarm.cli.office;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Access;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Enrolment;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.Reliance;
import org.deskfarm.format.wire.SeatHistory;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.Keys;
import org.deskfarm.net.PolicyFile;
import org.deskfarm.net.Profile;
import org.deskfarm.net.Tokens;
import org.deskfarm.peer.ClusterMark;
import org.deskfarm.peer.Peer;
import org.deskfarm.peer.owner.Caretaker;
import org.deskfarm.peer.release.Installation;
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
  private static final Duration DRAIN_POLL = Duration.ofMillis(500);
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
      @Option(
              names = "--witness",
              description =
                  "It only holds a seat, in a third place, so that either floor may go dark.")
          boolean witness,
      @Mixin PeerOptions options)
      throws IOException, InterruptedException {
    // None is a safe guess: a seat holds every file's key, and a cluster needs several seats.
    boolean seated = desktop || witness;
    require(seated != (laptop || unconfined), "say --desktop, or else --laptop or --unconfined");
    if (witness) {
      options.beWitness(this);
    }
    Profile guest =
        Tokens.decode(
            token.equals("-") ? WindowsText.decode(System.in.readNBytes(LONGEST_TOKEN)) : token);
    Path folder = options.folder.path();
    if (options.folder.isEnrolled()) {
      acknowledge(folder, guest);
      return;
    }
    ClusterMark.require(folder, guest.credentials());
    options.check(this);
    Enrolment.Admitted admitted;
    try (var enrolment = new Enrolment(guest, timeoutOr(Duration.ofSeconds(30)))) {
      Policy policy = enrolment.policy();
      options.place(this, policy, guest.peers());
      admitted =
          enrolment.enrol(
              options.contactFor(guest.peers()), Keys.keptIn(options.folder.joiningKey()), seated);
      options.write(guest.peers(), admitted.mayHoldSeat(), !unconfined, false);
      PolicyFile.write(folder, policy);
    } catch (Refused refused) {
      // The token has been read, so another release can't simply take the command over.
      String release = refused.toMessage().getOfficeRelease();
      throw token.equals("-") && Installation.ofThisProcess().has(release)
          ? new Refused(
              refused.reason(),
              "the office runs deskfarm %s; join with releases/%1$s/bin/deskfarm"
                  .formatted(release))
          : refused;
    }
    Peer.forgetCoordinator(folder, admitted.mayHoldSeat());
    admitted.credentials().write(folder);
    Files.delete(options.folder.joiningKey());
    terminal()
        .message(
            "Joined as %s, which %s a seat. Start it with `deskfarm peer run` or its service."
                .formatted(options.name(), admitted.mayHoldSeat() ? "may hold" : "never holds"));
    if (seated && !admitted.mayHoldSeat()) {
      terminal().message("A seat takes a token from `admin invite --seats`.");
    }
    terminal().message(options.warning());
  }

  /** An installer may run again, even after its token has expired. */
  private void acknowledge(Path folder, Profile guest) throws IOException {
    Credentials own = Credentials.read(folder);
    if (!own.sharesClusterWith(guest.credentials())) {
      throw new IOException(folder + " already holds a peer of another cluster");
    }
    terminal()
        .message(
            "This PC has already joined as %s, so nothing was changed. If it has been revoked, delete %s and join again."
                .formatted(own.identity().name(), folder.resolve(Credentials.FILE)));
  }

  @Command(name = "run", description = "Run this PC's peer until it is stopped or revoked.")
  int run(@Mixin PeerFolder folder) throws IOException, InterruptedException {
    return Caretaker.run(folder.path());
  }

  @Command(
      name = "moved",
      description =
          "Say that this peer's folder was moved, and is no backup, so that its seat votes.")
  void moved(@Mixin PeerFolder folder) throws IOException {
    Peer.declareMoved(folder.path());
    terminal().message("Noted. Start or restart this peer, and never start the old folder again.");
  }

  @Command(
      name = "list",
      sortOptions = false,
      description = "List PCs, with their places, their releases and when they were last seen.")
  void list(@Mixin PeerFilter filter, @Mixin JsonOption format)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      var peers = PeerListing.of(cluster.status(), admitted(cluster), filter);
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
  void drain(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--cancel", description = "Call off a drain that has not ended.")
          boolean cancel)
      throws IOException, InterruptedException {
    if (cancel) {
      withAccess(access -> access.cancelDrain(name));
      terminal().result(name + " is no longer being drained.");
      return;
    }
    withAccess(
        access -> {
          access.drain(name);
          Reliance told = Reliance.getDefaultInstance();
          for (; ; Thread.sleep(DRAIN_POLL)) {
            Reliance left = access.stillNeeded(name);
            if (left.getShortOfCopies() == 0) {
              break;
            }
            if (!left.equals(told)) {
              terminal()
                  .message(
                      Units.count(left.getShortOfCopies(), left.getOfTags() ? "tag" : "object")
                          + " to go before each has 3 other sound copies");
              told = left;
            }
          }
          access.endDrain(name);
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

  @Command(
      name = "revoke",
      sortOptions = false,
      description =
          "Shut PCs out at once, and say which have held the catalogue. Their copies count as"
              + " lost.")
  void revoke(
      @Mixin PeerFilter filter,
      @Option(names = "--yes", description = "Needed unless each PC is named.") boolean yes,
      @Option(names = "--force", description = "Even if they have every copy of something.")
          boolean force,
      @Option(names = "--unlisted", description = "Even a name that a restore from backups forgot.")
          boolean unlisted)
      throws IOException, InterruptedException {
    require(!filter.picksAll(), "name the PCs, or pick them with an option such as --floor");
    try (Cluster cluster = connect()) {
      Access access = access(cluster);
      List<String> names = filter.plainNames();
      if (names.isEmpty()) {
        var picked = PeerListing.of(cluster.status(), access.holders(), filter).unrevoked();
        names = picked.rows().stream().map(PeerListing.Row::name).toList();
        if (names.isEmpty()) {
          throw new IOException("no PC matches that isn't revoked already");
        }
        terminal().result(picked.table());
        require(yes, "add --yes to revoke " + Units.count(names.size(), "PC"));
      }
      for (int from = 0; from < names.size(); from += PrincipalRegistry.REVOKED_AT_ONCE) {
        int to = Math.min(names.size(), from + PrincipalRegistry.REVOKED_AT_ONCE);
        if (!force) {
          awaitReading(access, names.subList(from, to));
        }
        if (!access.revokePeers(names.subList(from, to), force, unlisted)) {
          terminal()
              .message(
                  "A name was not listed; check the spelling. It is revoked all the same, since a"
                      + " recovery or restore may have forgotten it.");
        }
        terminal().message("Revoked " + String.join(", ", names.subList(from, to)));
        SeatHistory history = access.seatHistory();
        names.subList(from, to).forEach(name -> terminal().message(Exposure.of(name, history)));
      }
    }
  }

  @Command(
      name = "exposure",
      description = "Say whether a PC has ever held the catalogue, and so the files' keys.")
  void exposure(@Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    try (Cluster cluster = connect()) {
      Access access = access(cluster);
      SeatHistory history = access.seatHistory();
      // A misspelt name must not get an all-clear.
      if (history.getPeersList().stream().noneMatch(peer -> peer.getName().equals(name))
          && PeerListing.of(cluster.status(), access.holders(), new PeerFilter()).rows().stream()
              .noneMatch(row -> row.name().equals(name))) {
        throw new IOException("there is no peer named " + name);
      }
      terminal().result(Exposure.of(name, history));
    }
  }

  /** A copy that has rotted unread would hide that these peers have the only one. */
  private void awaitReading(Access access, List<String> names)
      throws IOException, InterruptedException {
    Reliance reliance = access.beforeRevoking(names);
    for (int polls = 0; reliance.getUnread() > 0; polls++) {
      if (polls == 1) {
        terminal().message("Checking that their data is sound elsewhere; --force doesn't wait");
      }
      Thread.sleep(DRAIN_POLL);
      reliance = access.beforeRevoking(names);
    }
    if (reliance.getShortOfCopies() > 0) {
      throw new IOException(
          "a PC may have the only copy of %s, since it or the other holders are absent, or it has disk errors; switch it on and drain it, or give --force"
              .formatted(Units.count(reliance.getShortOfCopies(), "object")));
    }
  }
}

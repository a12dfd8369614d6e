package org.deskfarm.cli.office;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Connection;
import org.deskfarm.client.Rescue;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.net.Authority;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Profile;
import org.deskfarm.peer.ClusterMark;
import org.deskfarm.peer.Peer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code deskfarm cluster}. */
@Command(name = "cluster", description = "Found an office's cluster.")
public final class ClusterCommand extends Subcommand {
  @Command(
      name = "init",
      sortOptions = false,
      description = "Found a cluster, with this desktop as its first peer. It is done once.")
  void init(
      @Parameters(
              paramLabel = "ADMIN-DIR",
              description = "Gets the administrator's profile and authority.pem.")
          Path adminFolder,
      @Mixin PeerOptions options)
      throws IOException, InterruptedException {
    Path folder = options.folder.path();
    Path profile = adminFolder.resolve("profile");
    Path authorityFile = adminFolder.resolve(Authority.FILE);
    require(!options.contact().getHost().isEmpty(), "the first peer needs a --host");
    require(
        !adminFolder
            .toFile()
            .getCanonicalFile()
            .toPath()
            .startsWith(folder.toFile().getCanonicalPath()),
        "ADMIN-DIR must be outside the peer's folder, where jobs run");
    for (Path file : List.of(authorityFile, profile, folder.resolve(PeerConfig.FILE))) {
      if (Files.exists(file)) {
        throw new IOException(file + " exists, so a cluster has been founded; use `peer join`");
      }
    }
    options.checkWithPlace(this);

    Authority authority = Authority.create();
    authority.write(authorityFile);
    var admin =
        new Profile(authority.issue(new Identity(Role.ADMIN, "admin")), List.of(options.contact()));
    // The history begins here and only here: `peer run` refuses settings that say "founder".
    options.writeFounder(true);
    authority.issue(new Identity(Role.PEER, options.name())).write(folder);
    // With no bookmark, since the service will have another cache folder.
    try (var _ = new Peer(folder, null, Peer.Limits.NONE);
        var cluster = new Cluster(new Connection(admin, null), timeoutOr(Duration.ofSeconds(30)))) {
      cluster.access(authorityFile).appointIssuer();
    } catch (IOException e) {
      throw new IOException(
          "%s. Is --host this PC? Delete %s and %s before trying again"
              .formatted(e.getMessage(), folder, authorityFile),
          e);
    }
    admin.write(profile);
    options.writeFounder(false);
    terminal()
        .message(
            """
            Founded. Start this peer with `deskfarm peer run` or its service, then invite others:
              deskfarm --profile %s admin invite --seats
            Move %s off this PC, and keep it safe: recovery and new administrators need it.\
            """
                .formatted(profile, authorityFile));
  }

  @Command(
      name = "add-desktop",
      sortOptions = false,
      description =
          "Make this desktop a peer without a leader, for `admin recover` when no desktop is left.")
  void addDesktop(
      @Parameters(
              paramLabel = "ADMIN-DIR",
              description = "Has the administrator's profile and authority.pem.")
          Path adminFolder,
      @Mixin PeerOptions options)
      throws IOException {
    Authority authority = Authority.read(adminFolder.resolve(Authority.FILE));
    List<Contact> peers = Rescue.peersKnownTo(adminFolder.resolve("profile"));
    String name = options.name();
    require(
        peers.stream().noneMatch(peer -> peer.getName().equals(name)),
        "there has been a peer named " + name + "; choose another --name");
    options.checkWithPlace(this);
    Credentials credentials = authority.issue(new Identity(Role.PEER, name));
    ClusterMark.require(options.folder.path(), credentials);
    options.write(peers, true, true, false);
    credentials.write(options.folder.path());
    terminal()
        .message(
            "Added %s. Start it with `deskfarm peer run`, then run `deskfarm admin recover --peer HOST` with its address."
                .formatted(name));
  }
}

package org.deskfarm.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.WhoLeads;
import org.deskfarm.net.BlockingRequests;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.DirectoryFile;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Profile;
import org.deskfarm.net.Renewal;
import org.deskfarm.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * The links to a cluster. It follows the leader by itself, and remembers seats and peers in a file
 * beside the profile, so that it finds them after they move.
 */
public final class Connection implements AutoCloseable {
  /** A renewal rides on a user's command, so it must not hold that up for long. */
  private static final Duration RENEWAL_PATIENCE = Duration.ofSeconds(3);

  /** A command that lasts this long may never end, so it renews as it runs. */
  private static final long LONG_COMMAND_MILLIS = 5_000;

  final Profile profile;
  final String user;
  final Transport transport;
  private final EventLoop loop;
  private final @Nullable Renewal renewal;
  private volatile @Nullable Thread renewer;
  private final DirectoryFile memory;
  private final Directory directory;
  private final Caller caller;

  /** Starts to look for the leader, and doesn't wait. */
  public Connection(Path profileFile) throws IOException {
    this(Profile.read(profileFile), profileFile);
  }

  /** With no {@code file}, nothing is remembered for a later process. */
  public Connection(Profile profile, @Nullable Path file) throws IOException {
    this(profile, file, new EventLoop());
  }

  Connection(Profile profile, @Nullable Path file, EventLoop loop) throws IOException {
    this.loop = loop;
    this.profile = profile;
    profile.credentials().requireUnexpired();
    profile.credentials().requireBegun();
    user = profile.credentials().identity().name();
    transport = new Transport(profile.credentials(), loop);
    memory =
        file == null ? new DirectoryFile(null, profile.credentials()) : memoryOf(file, profile);
    directory = new Directory(loop, transport, memory, profile.peers());
    caller = new Caller(loop, transport, directory);
    caller.checkOfficeFirst();
    transport.receiveWith(new Network.InTurn(directory, caller));
    var revoked = new Refused(Refusal.Reason.FORBIDDEN, "these credentials have been revoked");
    transport.whenRevoked(() -> caller.refuseAll(revoked));
    if (file != null) {
      transport.rememberRevocations(revocationsOf(file));
      var own =
          new Renewal(
              profile.credentials(),
              transport,
              requests(RENEWAL_PATIENCE),
              renewed -> store(file, renewed));
      loop.after(LONG_COMMAND_MILLIS, () -> renewer = Thread.startVirtualThread(own::keepUp));
      renewal = own;
    } else {
      renewal = null;
    }
    loop.execute(this::greetLeader);
  }

  /** Opening the link now hides its handshake behind whatever the user does next. */
  private void greetLeader() {
    Contact leader = directory.leader();
    if (leader != null) {
      // Its answer names today's seats, without which a profile would be lost when this leader
      // goes.
      var question = Message.newBuilder().setWhoLeads(WhoLeads.getDefaultInstance());
      transport.to(leader).send(question.build());
    }
  }

  /** As last renewed. */
  Credentials credentials() {
    return renewal == null ? profile.credentials() : renewal.current();
  }

  BlockingRequests requests(Duration patience) {
    return new BlockingRequests(loop, caller, directory, patience);
  }

  @Override
  public void close() {
    renewIfDue();
    loop.close();
    Optional.ofNullable(renewer).ifPresent(Thread::interrupt);
    transport.close();
    memory.close();
  }

  static DirectoryFile memoryOf(Path profileFile, Profile profile) {
    return new DirectoryFile(beside(profileFile, ".peers"), profile.credentials());
  }

  static Path revocationsOf(Path profileFile) {
    return beside(profileFile, ".revocations");
  }

  static Path beside(Path profileFile, String ending) {
    return profileFile.resolveSibling(profileFile.getFileName() + ending);
  }

  private static void store(Path file, Credentials renewed) throws IOException {
    Profile stored = Profile.read(file);
    // A dashboard runs for months, in which its user may be given another profile.
    if (stored.credentials().hasKeyOf(renewed)) {
      new Profile(renewed, stored.peers()).write(file);
    }
  }

  private void renewIfDue() {
    try {
      if (renewal != null) {
        renewal.renewIfDue();
      }
    } catch (IOException | Refused _) {
      // There are months in which a later command can do it.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

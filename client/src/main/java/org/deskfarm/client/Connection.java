package org.deskfarm.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.seats.Caller;
import org.deskfarm.core.seats.Directory;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.net.BlockingRequests;
import org.deskfarm.net.DirectoryFile;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Profile;
import org.deskfarm.net.Transport;

/**
 * The links to a cluster. It follows the leader by itself, and remembers seats and peers in a file
 * beside the profile, so that it finds them after they move.
 */
public final class Connection implements AutoCloseable {
  final String user;
  final Transport transport;
  private final EventLoop loop = new EventLoop();
  private final DirectoryFile memory;
  private final Directory directory;
  private final Caller caller;

  /** Starts to look for the leader, and doesn't wait. */
  public Connection(Path profileFile) throws IOException {
    Profile profile = Profile.read(profileFile);
    user = profile.credentials().identity().name();
    transport = new Transport(profile.credentials(), loop);
    memory = memoryOf(profileFile);
    directory = new Directory(loop, transport, memory, profile.peers());
    caller = new Caller(loop, transport, directory);
    transport.receiveWith(new InTurn(directory, caller));
    loop.execute(this::greetLeader);
  }

  /** Opening the link now hides its handshake behind whatever the user does next. */
  private void greetLeader() {
    Contact leader = directory.leader();
    if (leader != null) {
      var _ = transport.to(leader);
    }
  }

  BlockingRequests requests(Duration patience) {
    return new BlockingRequests(loop, caller, directory, patience);
  }

  @Override
  public void close() {
    loop.close();
    transport.close();
    memory.close();
  }

  static DirectoryFile memoryOf(Path profileFile) {
    return new DirectoryFile(profileFile.resolveSibling(profileFile.getFileName() + ".peers"));
  }

  record InTurn(Network.Receiver first, Network.Receiver second) implements Network.Receiver {
    @Override
    public void receive(Link from, Message message) {
      first.receive(from, message);
      second.receive(from, message);
    }

    @Override
    public void broken(Link link) {
      first.broken(link);
      second.broken(link);
    }
  }
}

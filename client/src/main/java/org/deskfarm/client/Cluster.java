package org.deskfarm.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.seats.Caller;
import org.deskfarm.core.seats.Directory;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.net.BlockingRequests;
import org.deskfarm.net.DirectoryFile;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Profile;
import org.deskfarm.net.Transport;
import org.deskfarm.transfer.Transfers;

/**
 * A user's connection to a cluster, for any number of threads. It follows the leader by itself, and
 * remembers seats and peers in a file beside the profile, so that it finds them after they move.
 */
public final class Cluster implements AutoCloseable {
  private final EventLoop loop = new EventLoop();
  private final String user;
  private final Transport transport;
  private final DirectoryFile memory;
  private final BlockingRequests requests;
  private final Transfers transfers;

  private Cluster(Path profileFile, Duration patience) throws IOException {
    Profile profile = Profile.read(profileFile);
    user = profile.credentials().identity().name();
    transport = new Transport(profile.credentials(), loop);
    memory = memoryOf(profileFile);
    var directory = new Directory(loop, transport, memory, profile.peers());
    var caller = new Caller(loop, transport, directory);
    transport.receiveWith(new InTurn(directory, caller));
    requests = new BlockingRequests(loop, caller, directory, patience);
    transfers = new Transfers(transport.streams(), requests, "");
  }

  /** Sends nothing yet. Each request then waits up to {@code patience} for a leader's answer. */
  public static Cluster connect(Path profile, Duration patience) throws IOException {
    return new Cluster(profile, patience);
  }

  public Names names() {
    return new Names(requests);
  }

  public Store store() {
    return new Store(requests, transfers);
  }

  public Jobs jobs() {
    return new Jobs(requests, store(), user);
  }

  /** For requests that have no method here. */
  public Requests requests() {
    return requests;
  }

  public ClusterStatus status() throws Unreachable, InterruptedException {
    var status = Request.newBuilder().setStatus(StatusRequest.getDefaultInstance());
    return requests.ask(status).getStatus();
  }

  /** Which seats answer: what can be told without a quorum. */
  public Directory.RollCall rollCall() throws InterruptedException {
    return requests.rollCall();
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

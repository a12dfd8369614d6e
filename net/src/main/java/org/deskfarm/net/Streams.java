package org.deskfarm.net;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.net.Connector.Protocol;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and serves {@link BulkStream}s. All streams to one peer share one connection, which is kept
 * for some minutes, so a stream costs neither a handshake nor a round trip.
 */
public final class Streams {
  /** Serves one stream, on a thread of its own. The stream is closed when it returns. */
  public interface Handler {
    void serve(BulkStream stream) throws IOException, InterruptedException;
  }

  private static final Logger log = LoggerFactory.getLogger(Streams.class);

  private final Connector connector;
  private final Map<Contact, BulkConnection> outgoing = new HashMap<>();
  private final Set<BulkConnection> all = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Handler handler;
  private final AtomicBoolean served = new AtomicBoolean();
  private final Patience patience = new Patience(System::nanoTime);
  private final TrunkPacers pacers = new TrunkPacers();

  Streams(Connector connector) {
    this.connector = connector;
  }

  /** Names who serves streams. Those that arrive before this call are closed. */
  public void serveWith(Handler handler) {
    this.handler = handler;
  }

  /** Says where this process is, so that streams to other floors are paced at both ends. */
  public void sitOn(String floor) {
    pacers.floor = floor;
  }

  public TrunkPacers pacers() {
    return pacers;
  }

  /** Whether another process has opened a stream to this one since the last call. */
  public boolean takeServed() {
    return served.getAndSet(false);
  }

  /** Waits for a connection if there is none yet, and fails if the peer is gone or silent. */
  public BulkStream open(Contact peer) throws IOException {
    return open(peer, patience.usual());
  }

  /**
   * For a caller with somewhere else to go: this stream gives up after {@code patience} of silence,
   * which should span at least two of the half-second pings. The connection's other streams go on.
   */
  public BulkStream open(Contact peer, Duration patience) throws IOException {
    return connectionTo(address(peer)).open(patience, peer.getFloor());
  }

  /** From now on, new streams in either direction bear this many times the usual silence. */
  public void bePatient(double times) {
    patience.stretch(times);
  }

  /**
   * How soon silence may be taken for sleep. It grows with each peer that was given up on and then
   * spoke, so it is long while peers are busy, and short while they answer well.
   */
  public Duration learnedPatience() {
    return patience.learned();
  }

  /** Starts to connect, if there is no connection yet, and doesn't wait. */
  public void prepare(Contact peer) {
    var _ = connectionTo(address(peer));
  }

  /** Whether a stream to this peer would need no handshake of its own. */
  public synchronized boolean connectedTo(Contact peer) {
    return outgoing.containsKey(address(peer));
  }

  /** Fails every stream to or from a peer at once, without blocking. New ones may be opened. */
  public void abort(String peer) {
    var identity = new Identity(Identity.Role.PEER, peer);
    for (BulkConnection connection : all) {
      if (connection.remote().equals(identity)) {
        connection.callOff();
      }
    }
  }

  BulkConnection accept(Identity remote) {
    var connection = new BulkConnection(remote, patience, pacers, this::serve, all::remove);
    all.add(connection);
    return connection;
  }

  private synchronized BulkConnection connectionTo(Contact address) {
    BulkConnection connection = outgoing.get(address);
    if (connection == null || !connection.reserve()) {
      var remote = new Identity(Identity.Role.PEER, address.getName());
      connection =
          new BulkConnection(remote, patience, pacers, null, ended -> forget(address, ended));
      outgoing.put(address, connection);
      all.add(connection);
      connector.connect(address, Protocol.BULK, connection, connection::fail);
    }
    return connection;
  }

  private static Contact address(Contact peer) {
    return peer.toBuilder().clearFloor().build();
  }

  private synchronized void forget(Contact address, BulkConnection connection) {
    outgoing.remove(address, connection);
    all.remove(connection);
  }

  private void serve(BulkStream stream) {
    served.set(true);
    PooledThread.execute(
        () -> {
          try (stream) {
            Handler current = handler;
            if (current != null) {
              current.serve(stream);
            }
          } catch (IOException | InterruptedException e) {
            log.debug("A stream from {} ended early: {}", stream.remote().name(), e.toString());
          } catch (RuntimeException e) {
            log.error("Failed to serve {}", stream.remote().name(), e);
          }
        });
  }
}

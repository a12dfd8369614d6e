package org.deskfarm.client;

import java.io.IOException;
import java.security.KeyPair;
import java.time.Duration;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Enrol;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.Request;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.Keys;
import org.deskfarm.net.Profile;

/** What a new PC does with a token. */
public final class Enrolment implements AutoCloseable {
  /** A new peer's credentials, and whether the cluster will let it hold a seat. */
  public record Admitted(Credentials credentials, boolean mayHoldSeat) {}

  private final Profile guest;
  private final Connection connection;
  private final Requests requests;

  public Enrolment(Profile guest, Duration patience) throws IOException {
    this.guest = guest;
    connection = new Connection(guest, null);
    requests = connection.requests(patience);
  }

  public Policy policy() throws IOException, InterruptedException {
    return ask(AccessRequest.newBuilder().setShowPolicy(true)).getPolicy();
  }

  /**
   * Has the public key certified. The private one never leaves this PC. Asking again with the same
   * name and keys uses up nothing more of the token.
   */
  public Admitted enrol(Contact self, KeyPair keys, boolean wantsSeat)
      throws IOException, InterruptedException {
    var enrol =
        Enrol.newBuilder()
            .setName(self.getName())
            .setAddress(self)
            .setPublicKey(Keys.publicPart(keys))
            .setMayHoldSeat(wantsSeat)
            .setRelease(Releases.own());
    AccessReply grant = ask(AccessRequest.newBuilder().setEnrol(enrol));
    return new Admitted(
        guest.credentials().granted(keys.getPrivate(), grant), grant.getHolder().getMayHoldSeat());
  }

  @Override
  public void close() {
    connection.close();
  }

  private AccessReply ask(AccessRequest.Builder request) throws IOException, InterruptedException {
    try {
      return requests.ask(Request.newBuilder().setAccess(request)).getAccess();
    } catch (Requests.Unreachable _) {
      throw new Requests.Unreachable(
          ("no leader was found through the token's peers (%s). One must be running and reachable"
                  + " from here, and so must most seats; or ask for a new token")
              .formatted(
                  guest.peers().stream()
                      .map(peer -> peer.getHost() + ":" + peer.getPort())
                      .collect(Collectors.joining(", "))));
    }
  }
}

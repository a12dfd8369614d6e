package org.deskfarm.client;

import java.io.IOException;
import java.security.KeyPair;
import java.time.Duration;
import java.util.stream.Collectors;
import org.deskfarm.core.access.Releases;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Enrol;
import org.deskfarm.format.wire.Request;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.Keys;
import org.deskfarm.net.Profile;

/** What a new PC does with a token. */
public final class Enrolment {
  /** A new peer's credentials, and whether the cluster will let it hold a seat. */
  public record Admitted(Credentials credentials, boolean mayHoldSeat) {}

  private Enrolment() {}

  /** Makes a key, and has its public half certified. The private half never leaves this PC. */
  public static Admitted enrol(Profile guest, String name, boolean wantsSeat, Duration patience)
      throws IOException, InterruptedException {
    KeyPair keys = Keys.generate();
    var enrol =
        Enrol.newBuilder()
            .setName(name)
            .setPublicKey(Keys.publicPart(keys))
            .setMayHoldSeat(wantsSeat)
            .setRelease(Releases.own());
    var request = Request.newBuilder().setAccess(AccessRequest.newBuilder().setEnrol(enrol));
    try (var connection = new Connection(guest, null)) {
      AccessReply grant = connection.requests(patience).ask(request).getAccess();
      return new Admitted(
          guest.credentials().granted(keys.getPrivate(), grant),
          grant.getHolder().getMayHoldSeat());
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

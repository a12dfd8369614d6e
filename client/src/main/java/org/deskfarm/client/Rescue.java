package org.deskfarm.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.seats.Directory;
import org.deskfarm.core.seats.Recovery;
import org.deskfarm.core.seats.Recovery.Source;
import org.deskfarm.core.seats.Recovery.Survey;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.net.BlockingRequests;
import org.deskfarm.net.CatalogueSeal;
import org.deskfarm.net.DirectoryFile;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Profile;
import org.deskfarm.net.Transport;

/** An administrator's connection to a cluster whose coordinator has lost a majority for good. */
public final class Rescue implements AutoCloseable {
  private final EventLoop loop = new EventLoop();
  private final Transport transport;
  private final DirectoryFile memory;
  private final Recovery recovery;

  public Rescue(Path profileFile) throws IOException {
    Profile profile = Profile.read(profileFile);
    if (profile.credentials().identity().role() != Identity.Role.ADMIN) {
      throw new Refused(Refusal.Reason.FORBIDDEN, "only an administrator may recover a cluster");
    }
    transport = new Transport(profile.credentials(), loop);
    memory = Connection.memoryOf(profileFile);
    var directory = new Directory(loop, transport, memory, profile.peers());
    recovery = new Recovery(loop, transport, directory);
    transport.receiveWith(new Network.InTurn(directory, recovery));
  }

  /** Asks the peers what they hold, which takes four seconds and changes nothing. */
  public Survey survey() throws InterruptedException {
    return BlockingRequests.await(loop, recovery::survey);
  }

  /** Starts a new epoch from the source. {@code authority} is read only if the source is sealed. */
  public void refound(Source source, Path authority) throws IOException, InterruptedException {
    String peer = source.peer().getName();
    List<ByteString> state =
        source.sealed() ? CatalogueSeal.open(authority, fetch(source)) : List.of();
    if (!BlockingRequests.<Boolean>await(loop, done -> recovery.refound(source, state, done))) {
      throw new Unreachable("peer " + peer + " did not confirm the new epoch; run this again");
    }
  }

  @Override
  public void close() {
    loop.close();
    transport.close();
    memory.close();
  }

  private List<ByteString> fetch(Source source) throws Unreachable, InterruptedException {
    Optional<CatalogueCopy> copy =
        BlockingRequests.await(loop, done -> recovery.fetch(source, done));
    String peer = source.peer().getName();
    return copy.orElseThrow(
            () -> new Unreachable("peer " + peer + " stopped sending its copy; run this again"))
        .getPartsList();
  }
}

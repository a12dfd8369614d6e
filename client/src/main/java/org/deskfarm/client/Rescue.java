package org.deskfarm.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.client.salvage.Salvager;
import org.deskfarm.core.coordinator.Coordinator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.Requests;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.log.SealedCopy;
import org.deskfarm.core.quorum.raft.LoggedState;
import org.deskfarm.core.quorum.recovery.Recovery;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.core.quorum.recovery.Survey.Source;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.net.Authority;
import org.deskfarm.net.BlockingRequests;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.DirectoryFile;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Profile;
import org.deskfarm.net.SealOpener;
import org.deskfarm.net.Transport;
import org.jspecify.annotations.Nullable;

/** An administrator's connection to a cluster whose coordinator has lost a majority for good. */
public final class Rescue implements AutoCloseable {
  /** A sealed copy that doesn't open. */
  public static final class Unusable extends IOException {
    Unusable(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** How to open what is sealed. The file is read only if something is. */
  public record Keys(Path authorityFile, boolean trustRevoked) {}

  private final Keys keys;
  private @Nullable SealOpener opener;
  private final EventLoop loop = new EventLoop();
  private final Transport transport;
  private final DirectoryFile memory;
  private final Recovery recovery;
  private final Credentials credentials;

  /** {@code addresses} are of running peers, for when the profile remembers none. */
  public Rescue(Path profileFile, List<Contact> addresses, Keys keys) throws IOException {
    this.keys = keys;
    Profile profile = Profile.read(profileFile);
    if (profile.credentials().identity().role() != Identity.Role.ADMIN) {
      throw new Refused(Refusal.Reason.FORBIDDEN, "only an administrator may recover a cluster");
    }
    credentials = profile.credentials();
    transport = new Transport(profile.credentials(), loop);
    transport.rememberRevocations(Connection.revocationsOf(profileFile));
    memory = Connection.memoryOf(profileFile, profile);
    var directory = new Directory(loop, transport, memory, profile.peers());
    recovery = new Recovery(loop, transport, directory);
    transport.receiveWith(new Network.InTurn(directory, recovery));
    addresses.forEach(transport::identify);
  }

  /** Asks the peers what they hold, which takes four seconds or more and changes nothing. */
  public Survey survey() throws InterruptedException {
    return BlockingRequests.await(loop, recovery::survey);
  }

  /** Asks again, and keeps the peers from voting until this is closed. */
  public Survey freeze() throws InterruptedException {
    return BlockingRequests.await(loop, recovery::freeze);
  }

  /**
   * Fetches and decrypts a sealed source, and gives an empty copy for a log.
   *
   * @throws Unusable if the copy is damaged or forged, so that the next source should be tried
   */
  public CatalogueCopy open(Source source) throws IOException, InterruptedException {
    if (!source.sealed()) {
      return CatalogueCopy.getDefaultInstance();
    }
    if (source.isBlank()) {
      var empty = new Coordinator(loop);
      return CatalogueCopy.newBuilder().addAllParts(empty.snapshot()).build();
    }
    SealOpener withKey = opener();
    CatalogueCopy sealed = fetch(source);
    try {
      CatalogueCopy opened = withKey.open(sealed);
      if (!LoggedState.replays(Releases.own(), SealedCopy.batchesOf(opened))) {
        throw new IOException("it is from before the office switched to this release");
      }
      return opened;
    } catch (IOException e) {
      throw new Unusable(
          "the sealed copy on peer " + source.peer().getName() + " is of no use: " + e.getMessage(),
          e);
    }
  }

  /** For when there is a leader. */
  public Salvager salvager(Requests requests) {
    return new Salvager(
        requests,
        tag -> {
          SealOpener withKey = opener();
          try {
            return withKey.openPiece(tag);
          } catch (IOException e) {
            throw new Salvager.Distrusted(e);
          }
        });
  }

  /** Has the founder start a new epoch from the source, as {@link #open} gave it. */
  public void refound(Source source, Contact founder, CatalogueCopy opened, long before)
      throws IOException, InterruptedException {
    String peer = "peer " + founder.getName();
    switch (BlockingRequests.<Recovery.Outcome>await(
        loop, done -> recovery.refound(source, founder, opened, before, done))) {
      case FOUNDED -> {}
      case OVERTAKEN ->
          throw new Refused(
              Refusal.Reason.INVALID,
              "a leader or a newer catalogue has turned up meanwhile, so nothing was changed; run"
                  + " this again");
      case UNANSWERED ->
          throw new Unreachable(
              peer + " stopped answering, so nothing was changed; run this again");
      case UNKNOWN ->
          throw new Unreachable(
              peer
                  + " was told to begin the new epoch, and was not heard to. Unless another PC"
                  + " heard it, nothing was changed; run this again");
    }
  }

  /** The peers that a profile names, or has since heard of. */
  public static List<Contact> peersKnownTo(Path profileFile) throws IOException {
    Map<String, Contact> peers = new LinkedHashMap<>();
    Profile profile = Profile.read(profileFile);
    profile.peers().forEach(peer -> peers.put(peer.getName(), peer));
    try (DirectoryFile memory = Connection.memoryOf(profileFile, profile)) {
      memory.load().getPeersList().forEach(peer -> peers.put(peer.getName(), peer));
    }
    return List.copyOf(peers.values());
  }

  @Override
  public void close() {
    loop.close();
    transport.close();
    memory.close();
  }

  private SealOpener opener() throws IOException {
    if (opener == null) {
      Authority authority = Authority.read(keys.authorityFile);
      if (!authority.vouchesFor(credentials)) {
        throw new IOException(
            keys.authorityFile + " is another cluster's, and doesn't open this one's catalogue");
      }
      opener = new SealOpener(authority, keys.trustRevoked ? _ -> false : transport.notary()::bars);
    }
    return opener;
  }

  private CatalogueCopy fetch(Source source) throws Unreachable, InterruptedException {
    Optional<CatalogueCopy> copy =
        BlockingRequests.await(loop, done -> recovery.fetch(source, done));
    String peer = source.peer().getName();
    return copy.orElseThrow(
        () -> new Unreachable("peer " + peer + " stopped sending its copy; run this again"));
  }
}

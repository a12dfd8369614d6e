package org.deskfarm.client;

import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddUser;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.Invite;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.PriorityGrant;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.RecordedChange;
import org.deskfarm.format.wire.Reliance;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Revoke;
import org.deskfarm.format.wire.RevokePeers;
import org.deskfarm.format.wire.SeatHistory;
import org.deskfarm.format.wire.UserQuota;
import org.deskfarm.net.Authority;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.Keys;
import org.deskfarm.net.Profile;

/** An administrator's say over who belongs to the cluster. */
public final class Access {
  private static final int PEERS_IN_A_TOKEN = 8;
  private static final int PEERS_IN_A_PROFILE = 32;

  private final Requests requests;
  private final Credentials own;
  private final Path authorityFile;

  Access(Requests requests, Credentials own, Path authorityFile) {
    this.requests = requests;
    this.own = own;
    this.authorityFile = authorityFile;
  }

  /** Gives the coordinator a key to sign with, unless it has one. */
  public void appointIssuer() throws IOException, InterruptedException {
    send(AccessRequest.newBuilder().setAppoint(authority().appoint()));
  }

  /** A guest's profile, for {@link Tokens}. */
  public Profile invite(Duration lifetime, int uses, boolean mayHoldSeat, boolean mayRejoin)
      throws IOException, InterruptedException {
    KeyPair keys = Keys.generate();
    var invite =
        Invite.newBuilder()
            .setPublicKey(Keys.publicPart(keys))
            .setLifetimeMillis(lifetime.toMillis())
            .setUses(uses)
            .setMayHoldSeat(mayHoldSeat)
            .setMayRejoin(mayRejoin);
    AccessReply grant = ask(AccessRequest.newBuilder().setInvite(invite));
    return new Profile(own.granted(keys.getPrivate(), grant), peers(PEERS_IN_A_TOKEN));
  }

  public Profile addUser(String name, boolean admin) throws IOException, InterruptedException {
    return add(name, admin ? Role.ADMIN : Role.USER);
  }

  public Profile addMonitor(String name) throws IOException, InterruptedException {
    return add(name, Role.MONITOR);
  }

  private Profile add(String name, Role role) throws IOException, InterruptedException {
    boolean admin = role == Role.ADMIN;
    KeyPair keys = Keys.generate();
    // Whatever can fail comes before the name is taken.
    Authority signer = admin ? authority() : null;
    List<Contact> peers = peers(PEERS_IN_A_PROFILE);
    var user =
        AddUser.newBuilder()
            .setName(name)
            .setPublicKey(Keys.publicPart(keys))
            .setAdmin(admin)
            .setMonitor(role == Role.MONITOR);
    AccessReply grant = ask(AccessRequest.newBuilder().setAddUser(user));
    return new Profile(
        signer == null
            ? own.granted(keys.getPrivate(), grant)
            : signer.issue(new Identity(Role.ADMIN, name), keys, grant.getHolder().getGeneration()),
        peers);
  }

  /** A user, an administrator or an invitation. False if a recovered catalogue didn't list it. */
  public boolean revoke(String name) throws IOException, InterruptedException {
    return revoke(name, false);
  }

  public boolean revoke(String name, boolean evenIfUnlisted)
      throws IOException, InterruptedException {
    var revoke = Revoke.newBuilder().setName(name).setEvenIfUnlisted(evenIfUnlisted);
    return !ask(AccessRequest.newBuilder().setRevoke(revoke)).getUnlisted();
  }

  /** Sets the highest priority that a user may give a job. */
  public void grantPriority(String user, int priority) throws IOException, InterruptedException {
    var grant = PriorityGrant.newBuilder().setUser(user).setPriority(priority);
    ask(AccessRequest.newBuilder().setGrantPriority(grant));
  }

  public void setQuota(UserQuota quota) throws IOException, InterruptedException {
    ask(AccessRequest.newBuilder().setSetQuota(quota));
  }

  /** Revokes the peer, unless its drain has been called off. */
  public void endDrain(String peer) throws IOException, InterruptedException {
    ask(
        AccessRequest.newBuilder()
            .setRevokePeers(RevokePeers.newBuilder().addNames(peer).setDrained(true)));
  }

  /**
   * All or none. Each call makes every PC hear a new list of revocations, and so takes many. False
   * if a name was not listed, as after a recovery.
   */
  public boolean revokePeers(List<String> names, boolean force, boolean evenIfUnlisted)
      throws IOException, InterruptedException {
    var revoke = RevokePeers.newBuilder().addAllNames(names).setForce(force);
    revoke.setEvenIfUnlisted(evenIfUnlisted);
    return !ask(AccessRequest.newBuilder().setRevokePeers(revoke)).getUnlisted();
  }

  public Policy policy() throws IOException, InterruptedException {
    return ask(AccessRequest.newBuilder().setShowPolicy(true)).getPolicy();
  }

  public void changePolicy(PolicyChange change) throws IOException, InterruptedException {
    ask(AccessRequest.newBuilder().setChangePolicy(change));
  }

  /** Starts to copy the peer's data elsewhere. */
  public void drain(String peer) throws IOException, InterruptedException {
    // That is refused if the drain could not end.
    ask(AccessRequest.newBuilder().setRelianceOn(peer));
    ask(AccessRequest.newBuilder().setDrain(peer));
  }

  public void cancelDrain(String peer) throws IOException, InterruptedException {
    ask(AccessRequest.newBuilder().setCancelDrain(peer));
  }

  /** Stops a peer from computing, and has its work for running jobs done again. */
  public void quarantine(String peer, String reason) throws IOException, InterruptedException {
    var change = QuarantineChange.newBuilder().setPeer(peer).setReason(reason);
    ask(AccessRequest.newBuilder().setQuarantine(change));
  }

  public void clearQuarantine(String peer) throws IOException, InterruptedException {
    var change = QuarantineChange.newBuilder().setPeer(peer).setClear(true);
    ask(AccessRequest.newBuilder().setQuarantine(change));
  }

  /**
   * How many of the peer's objects, and then of its tags, don't yet have three sound copies on
   * peers that stay. Refused unless it is being drained.
   */
  public Reliance stillNeeded(String peer) throws IOException, InterruptedException {
    Reliance reliance = ask(AccessRequest.newBuilder().setRelianceOn(peer)).getReliance();
    if (!reliance.getDraining()) {
      throw PrincipalRegistry.notDraining(peer);
    }
    return reliance;
  }

  /** Has other copies of these peers' objects read, and says how far that has come. */
  public Reliance beforeRevoking(List<String> peers) throws IOException, InterruptedException {
    var request = AccessRequest.newBuilder().setRelianceOn("").addAllToRevoke(peers);
    return ask(request).getReliance();
  }

  public List<Holder> holders() throws IOException, InterruptedException {
    return ask(AccessRequest.newBuilder().setListHolders(true)).getHoldersList();
  }

  public SeatHistory seatHistory() throws IOException, InterruptedException {
    return ask(AccessRequest.newBuilder().setShowSeatHistory(true)).getSeatHistory();
  }

  public List<RecordedChange> changes() throws IOException, InterruptedException {
    return ask(AccessRequest.newBuilder().setListChanges(true)).getChangesList();
  }

  /** A local cluster gets its issuer only when one is first needed. */
  private AccessReply ask(AccessRequest.Builder request) throws IOException, InterruptedException {
    AccessReply reply = send(request);
    if (reply.getNoIssuer()) {
      appointIssuer();
      return send(request);
    }
    return reply;
  }

  private AccessReply send(AccessRequest.Builder request) throws IOException, InterruptedException {
    return requests.ask(Request.newBuilder().setAccess(request)).getAccess();
  }

  private Authority authority() throws IOException {
    Authority authority = Authority.read(authorityFile);
    if (!authority.vouchesFor(own)) {
      throw new IOException(authorityFile + " belongs to another cluster");
    }
    return authority;
  }

  /** Those most likely to answer later: seats, then others that are present. */
  private List<Contact> peers(int count) throws IOException, InterruptedException {
    ClusterStatus status = Cluster.status(requests);
    return status.getPeersList().stream()
        .filter(peer -> peer.getPresence() != Presence.LOST)
        .sorted(Comparator.comparing(peer -> peer.getPresence() != Presence.PRESENT))
        .map(peer -> peer.getInfo().getContact().toBuilder().clearFloor().build())
        .sorted(Comparator.comparing(peer -> !status.getSeatsList().contains(peer.getName())))
        .limit(count)
        .toList();
  }
}

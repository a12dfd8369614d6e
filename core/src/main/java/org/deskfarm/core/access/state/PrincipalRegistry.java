package org.deskfarm.core.access.state;

import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Principals;
import org.deskfarm.format.wire.AccessImage;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddUser;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Enrol;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.Invite;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.PriorityGrant;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Revocation;
import org.deskfarm.format.wire.Revoke;
import org.deskfarm.format.wire.RevokePeers;
import org.jspecify.annotations.Nullable;

/**
 * Who has been admitted and who revoked, as the log says. {@code Authorizer} checks who may ask.
 */
public final class PrincipalRegistry {
  /** Revoking a peer visits each of its objects, which holds up every seat meanwhile. */
  public static final int REVOKED_AT_ONCE = 25;

  /** A P-256 public key, in the X.509 encoding. */
  private static final int KEY_BYTES = 91;

  private static final int LONGEST_HOST = 253;
  private static final Duration LONGEST_INVITATION = Duration.ofDays(90);

  /** A lost history may have certified a name by a fast clock, but by none that is this fast. */
  private static final Duration BEYOND_ANY_CLOCK = Duration.ofDays(36_500);

  /**
   * What decides the generation of an admission or a revocation.
   *
   * @param afterLoss the name may have a certificate that this history doesn't know
   * @param barredBelow the name's revocation as the peers remember it
   */
  private record Occasion(long now, boolean afterLoss, long barredBelow) {}

  private final Catalogue catalogue;
  private final Map<Identity, Holder> holders = new LinkedHashMap<>();
  private final Map<Identity, Revocation> revocations = new LinkedHashMap<>();
  private Issuer issuer;
  private long generation;

  public PrincipalRegistry(Catalogue catalogue, AccessImage image) {
    this.catalogue = catalogue;
    issuer = image.getIssuer();
    generation = image.getGeneration();
    image.getHoldersList().forEach(this::put);
    image
        .getRevocationsList()
        .forEach(barred -> revocations.put(identity(barred.getRole(), barred.getName()), barred));
  }

  public void save(AccessImage.Builder image) {
    image.setIssuer(issuer).setGeneration(generation);
    image.addAllHolders(holders()).addAllRevocations(revocations());
  }

  /** {@code now} is the leader's own clock, so one that once ran ahead expires nothing later. */
  public Reply.Builder apply(AccessRequest change, String caller, long now) {
    var reply = Reply.newBuilder();
    if (!change.hasAppoint()
        && !change.hasDrain()
        && !change.hasCancelDrain()
        && issuer.getKey().isEmpty()) {
      return reply.setAccess(AccessReply.newBuilder().setNoIssuer(true));
    }
    boolean afterLoss =
        change.getAfterLoss()
            || change.getRevoke().getEvenIfUnlisted()
            || change.getRevokePeers().getEvenIfUnlisted();
    var when = new Occasion(now, afterLoss, change.getBarredBelow());
    switch (change.getKindCase()) {
      case APPOINT -> appoint(change.getAppoint(), caller);
      case INVITE -> reply.getAccessBuilder().setHolder(invite(change.getInvite(), now));
      case ENROL -> reply.getAccessBuilder().setHolder(enrol(change.getEnrol(), caller, when));
      case ADD_USER -> reply.getAccessBuilder().setHolder(addUser(change.getAddUser(), when));
      case REVOKE -> revoke(change.getRevoke(), caller, when, reply);
      case REVOKE_PEERS -> revokePeers(change.getRevokePeers(), when, reply);
      case GRANT_PRIORITY -> grant(change.getGrantPriority());
      case DRAIN -> drain(change.getDrain());
      case CANCEL_DRAIN -> catalogue.departures().cancelDrain(change.getCancelDrain());
      case READMITTED -> readmit(change.getReadmitted());
      default -> throw new Refused(INVALID, "this version doesn't know that change");
    }
    return reply;
  }

  /** Whether enrolling with this invitation would put out a peer of the same name. */
  public boolean wouldReplace(Identity guest, Enrol enrol) {
    Holder invitation = holders.get(guest);
    return invitation != null && invitation.getMayRejoin() && isPeer(enrol.getName());
  }

  public Issuer issuer() {
    return issuer;
  }

  /** Null also for those whom the authority certified directly, such as the first peer. */
  public @Nullable Holder holder(Identity identity) {
    return holders.get(identity);
  }

  /** Whether a user or an administrator has this name, or with {@code ever}, has had it. */
  public boolean isPerson(String name, boolean ever) {
    return Stream.of(Role.USER, Role.ADMIN)
        .map(role -> new Identity(role, name))
        .anyMatch(each -> holders.containsKey(each) || (ever && revocations.containsKey(each)));
  }

  public List<Holder> holders() {
    return List.copyOf(holders.values());
  }

  public List<Revocation> revocations() {
    return List.copyOf(revocations.values());
  }

  /** Whether the name is that of a user who has been granted nothing. */
  public boolean isOrdinaryUser(String name) {
    Holder holder = holders.get(new Identity(Role.USER, name));
    return holder != null && holder.getHighestPriority() == 0;
  }

  /** Refuses a priority above normal that no administrator has granted. */
  public void checkPriority(Identity user, int priority) {
    Holder holder = holders.get(user);
    int highest = holder == null ? 0 : holder.getHighestPriority();
    if (priority > highest && user.role() != Role.ADMIN) {
      throw new Refused(
          FORBIDDEN,
          "%s may give a job priority %d at most; an administrator can grant more with `deskfarm user priority %1$s %d`"
              .formatted(user.name(), highest, priority));
    }
  }

  public boolean isRevoked(Identity identity) {
    Revocation revocation = revocations.get(identity);
    return revocation != null && !revocation.getReadmitted() && !holders.containsKey(identity);
  }

  public void recovered() {
    revocations.replaceAll((_, old) -> old.toBuilder().setBeforeRecovery(true).build());
  }

  /**
   * Whether a certificate of this generation is from a lost history that followed its name's
   * revocation. Against a revocation that came after that history, it shows only a fast clock.
   */
  public boolean outdatesRevocation(Identity identity, long certified) {
    Revocation revocation = revocations.get(identity);
    return revocation != null
        && revocation.getBeforeRecovery()
        && certified > revocation.getGeneration();
  }

  private void readmit(Revocation shown) {
    Identity identity = identity(shown.getRole(), shown.getName());
    if (outdatesRevocation(identity, shown.getGeneration())) {
      // One that is just above its name's revocation isn't from the clock, and may be far ahead.
      if (shown.getGeneration() > latestOf(identity) + 1) {
        generation = Math.max(generation, shown.getGeneration());
      }
      revocations.computeIfPresent(
          identity, (_, old) -> old.toBuilder().setReadmitted(true).build());
    }
  }

  private void appoint(Issuer appointed, String admin) {
    if (issuer.getKey().isEmpty()) {
      issuer = appointed;
      put(Holder.newBuilder().setRole(Role.ADMIN.name()).setName(admin).build());
    }
  }

  private Holder invite(Invite invite, long now) {
    if (invite.getUses() < 1
        || invite.getLifetimeMillis() < 1
        || invite.getLifetimeMillis() > LONGEST_INVITATION.toMillis()) {
      throw new Refused(INVALID, "an invitation is for at least one PC, and for up to 90 days");
    }
    String name = "invitation-" + Long.toString(nextGeneration(now), Character.MAX_RADIX);
    Holder.Builder holder =
        admit(Role.GUEST, name, invite.getPublicKey(), new Occasion(now, false, 0));
    holders.values().removeIf(old -> old.getExpiresMillis() != 0 && old.getExpiresMillis() < now);
    return put(
        holder
            .setExpiresMillis(now + invite.getLifetimeMillis())
            .setUsesLeft(invite.getUses())
            .setMayHoldSeat(invite.getMayHoldSeat())
            .setMayRejoin(invite.getMayRejoin())
            .build());
  }

  private Holder enrol(Enrol enrol, String guest, Occasion when) {
    Holder invitation = holders.get(new Identity(Role.GUEST, guest));
    Holder known = holders.get(new Identity(Role.PEER, enrol.getName()));
    Contact address = enrol.getAddress();
    if (address.getHost().length() > LONGEST_HOST || address.getPort() >>> Short.SIZE != 0) {
      throw new Refused(INVALID, "this PC's host or port is not valid");
    } else if (invitation == null || when.now() > invitation.getExpiresMillis()) {
      throw new Refused(FORBIDDEN, "the token has expired or been revoked; ask for a new one");
    } else if (known != null && known.getPublicKey().equals(enrol.getPublicKey())) {
      return known;
    } else if (invitation.getUsesLeft() == 0) {
      throw new Refused(FORBIDDEN, "the token has been used up; ask for a new one");
    } else if (isPeer(enrol.getName()) && !invitation.getMayRejoin()) {
      throw new Refused(
          EXISTS,
          "there already is a peer named %s; choose a --name, or if that was this PC, use a token from `admin invite --rejoin`"
              .formatted(enrol.getName()));
    } else if (isPeer(enrol.getName())) {
      requireAdmissible(enrol.getName(), enrol.getPublicKey());
      revokePeers(List.of(enrol.getName()), false, when);
    }
    Holder.Builder peer = admit(Role.PEER, enrol.getName(), enrol.getPublicKey(), when);
    peer.setInvitation(guest);
    if (enrol.hasAddress()) {
      peer.getEnrolledAtBuilder()
          .setName(enrol.getName())
          .setHost(address.getHost())
          .setPort(address.getPort());
    }
    put(invitation.toBuilder().setUsesLeft(invitation.getUsesLeft() - 1).build());
    return put(peer.setMayHoldSeat(enrol.getMayHoldSeat() && invitation.getMayHoldSeat()).build());
  }

  private Holder addUser(AddUser user, Occasion when) {
    // Files and jobs belong to a name, so users and administrators can't share one.
    if (person(user.getName()) != null
        || catalogue.names.groups.has(user.getName())
        || user.getName().equals(Principals.EVERYONE_TYPED)) {
      throw new Refused(EXISTS, "the name " + user.getName() + " is taken");
    }
    return put(admit(roleOf(user), user.getName(), user.getPublicKey(), when).build());
  }

  public static Role roleOf(AddUser user) {
    return user.getAdmin() ? Role.ADMIN : user.getMonitor() ? Role.MONITOR : Role.USER;
  }

  private void grant(PriorityGrant grant) {
    Holder user = holders.get(new Identity(Role.USER, grant.getUser()));
    if (user == null) {
      throw new Refused(
          NOT_FOUND,
          "there is no user named " + grant.getUser() + "; administrators need no grant");
    } else if (grant.getPriority() < 0) {
      throw new Refused(INVALID, "every user may give a job normal priority");
    }
    put(user.toBuilder().setHighestPriority(grant.getPriority()).build());
  }

  private void revoke(Revoke revoke, String admin, Occasion when, Reply.Builder reply) {
    String name = revoke.getName();
    if (revoke.getPeer()) {
      revokePeers(List.of(name), revoke.getForce(), when);
      return;
    }
    Identity target = person(name);
    // A lost history may have given the name the other role, or both in turn.
    boolean bothRoles =
        revoke.getEvenIfUnlisted()
            && (target == null
                ? Identity.NAME.matcher(name).matches()
                : target.role() != Role.GUEST);
    if (target == null && !bothRoles) {
      throw unlisted("user", name);
    } else if (name.equals(admin) && (target == null || bothRoles || target.role() == Role.ADMIN)) {
      throw new Refused(FORBIDDEN, "you can't revoke yourself; ask another administrator");
    } else if (target == null || bothRoles) {
      bar(new Identity(Role.USER, name), when);
      bar(new Identity(Role.ADMIN, name), when);
      bar(new Identity(Role.MONITOR, name), when);
    } else {
      bar(target, when);
    }
    if (target == null) {
      reply.getAccessBuilder().setUnlisted(true);
    }
  }

  /** Nothing would end the drain of a revoked name, and the next PC to take it would inherit it. */
  private void drain(String name) {
    if (isRevoked(new Identity(Role.PEER, name))) {
      throw new Refused(NOT_FOUND, name + " has been drained or revoked already");
    }
    catalogue.departures().drain(name);
  }

  private void revokePeers(RevokePeers revoke, Occasion when, Reply.Builder reply) {
    List<String> names = revoke.getNamesList();
    if (revoke.getDrained() && !names.stream().allMatch(catalogue.departures()::isDraining)) {
      throw notDraining(String.join(", ", names));
    }
    List<String> forgotten =
        names.stream()
            .filter(_ -> revoke.getEvenIfUnlisted())
            .filter(name -> !isPeer(name) && Identity.NAME.matcher(name).matches())
            .toList();
    if (!forgotten.isEmpty() && !revoke.getForce()) {
      throw new Refused(
          NOT_FOUND,
          "there is no peer named %s; if it has been forgotten, add --force"
              .formatted(forgotten.getFirst()));
    }
    revokePeers(
        names.stream().filter(name -> !forgotten.contains(name)).toList(), revoke.getForce(), when);
    for (String name : forgotten) {
      bar(new Identity(Role.PEER, name), when);
      reply.getAccessBuilder().setUnlisted(true);
    }
  }

  private void revokePeers(List<String> names, boolean force, Occasion when) {
    for (String name : names) {
      if (!isPeer(name)) {
        throw unlisted("peer", name);
      }
    }
    catalogue.departures().dismiss(names.stream().distinct().toList(), force);
    names.forEach(name -> bar(new Identity(Role.PEER, name), when));
  }

  public static Refused notDraining(String name) {
    return new Refused(
        NOT_FOUND,
        "the drain of "
            + name
            + " has been called off, or it has been revoked; see `deskfarm peer list`");
  }

  private Refused unlisted(String kind, String name) {
    String advice = "; if a restore from backups has forgotten it, add --unlisted";
    return new Refused(NOT_FOUND, "there is no " + kind + " named " + name + advice);
  }

  private void bar(Identity target, Occasion when) {
    generation = nextGeneration(when.now());
    long lead = when.afterLoss() ? BEYOND_ANY_CLOCK.toMillis() : 0;
    // A lost history may have admitted the name just above the revocation that the peers remember.
    long latest = Math.max(latestOf(target), when.barredBelow() == 0 ? 0 : when.barredBelow() + 1);
    long below = Math.max(generation + lead, latest + 1);
    holders.remove(target);
    var barred = Revocation.newBuilder().setRole(target.role().name()).setName(target.name());
    revocations.put(target, barred.setGeneration(below).build());
  }

  /** One name's generation can be ahead of the register's. */
  private long latestOf(Identity identity) {
    return Math.max(
        holders.getOrDefault(identity, Holder.getDefaultInstance()).getGeneration(),
        revocations.getOrDefault(identity, Revocation.getDefaultInstance()).getGeneration());
  }

  private boolean isPeer(String name) {
    var peer = new Identity(Role.PEER, name);
    return holders.containsKey(peer) || (catalogue.departures().knows(name) && !isRevoked(peer));
  }

  private @Nullable Identity person(String name) {
    return Stream.of(Role.USER, Role.ADMIN, Role.MONITOR, Role.GUEST)
        .map(role -> new Identity(role, name))
        .filter(holders::containsKey)
        .findFirst()
        .orElse(null);
  }

  private static void requireAdmissible(String name, ByteString key) {
    if (!Identity.NAME.matcher(name).matches()) {
      throw new Refused(INVALID, "a name is 1 to 64 letters, digits and . _ @ -");
    } else if (key.size() != KEY_BYTES) {
      throw new Refused(INVALID, "the key is not a P-256 public key");
    }
  }

  private Holder.Builder admit(Role role, String name, ByteString key, Occasion when) {
    requireAdmissible(name, key);
    generation = nextGeneration(when.now());
    long latest = Math.max(when.barredBelow(), latestOf(new Identity(role, name)));
    return Holder.newBuilder()
        .setRole(role.name())
        .setName(name)
        .setPublicKey(key)
        .setGeneration(Math.max(generation, latest + 1));
  }

  /** Taken from the clock, so that it keeps rising after a recovery from an old catalogue. */
  private long nextGeneration(long now) {
    return Math.max(generation + 1, now);
  }

  private Holder put(Holder holder) {
    holders.put(identity(holder.getRole(), holder.getName()), holder);
    return holder;
  }

  private static Identity identity(String role, String name) {
    return new Identity(Role.valueOf(role), name);
  }
}

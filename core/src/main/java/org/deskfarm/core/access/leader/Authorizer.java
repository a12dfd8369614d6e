package org.deskfarm.core.access.leader;

import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.deskfarm.core.access.state.Changes;
import org.deskfarm.core.access.state.LoggedPolicy;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.access.state.ReadLog;
import org.deskfarm.core.access.state.SeatRegister;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Notary;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.Departures;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddUser;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Enrol;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.PolicyChange;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Revocation;
import org.deskfarm.format.wire.Revoke;
import org.deskfarm.format.wire.SeatHistory;
import org.deskfarm.format.wire.SeatedPeer;
import org.deskfarm.format.wire.SwitchRelease;

/** The leader's door: decides who is heard, and answers requests about who belongs. */
public final class Authorizer {
  private static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(365);
  private static final String UNSETTLED =
      "a new leader is still learning who is present; try again";

  /** The replicated state that a porter consults. */
  public record Books(
      PrincipalRegistry register,
      SeatRegister seated,
      Changes changes,
      ReadLog reads,
      Catalogue catalogue,
      LoggedPolicy policy) {}

  private final Loop loop;
  private final Replica.Log log;
  private final SessionManager sessionManager;
  private final Notary notary;
  private final PrincipalRegistry register;
  private final SeatRegister seated;
  private final Changes changes;
  private final ReadLog reads;
  public final Grantees grantees;
  private final Departures departures;
  private final LoggedPolicy policy;

  /** The peers whose revocation is on its way through the log. */
  private final List<String> beingRevoked = new ArrayList<>();

  /** Those whose revocation has been asked for, and may not have had its turn. */
  private final List<String> toBeRevoked = new ArrayList<>();

  /** What each peer that this leader has turned away for its release last said of itself. */
  private final Map<String, PeerInfo> ofOtherReleases = new HashMap<>();

  public Authorizer(
      Loop loop, Replica.Log log, SessionManager sessionManager, Notary notary, Books books) {
    this.loop = loop;
    this.log = log;
    this.sessionManager = sessionManager;
    this.notary = notary;
    register = books.register();
    seated = books.seated();
    changes = books.changes();
    reads = books.reads();
    grantees = new Grantees(register, books.catalogue().names, log);
    policy = books.policy();
    sessionManager.announce(policy.current());
    sessionManager.bar(peer -> toBeRevoked.contains(peer) || isOut(peer));
    departures = books.catalogue().departures();
    // The last leader may have died between logging a revocation and spreading it.
    publish();
  }

  /** Throws {@link Refused} unless the caller may make some request of this kind. */
  public void requireRole(Link from, Request request) {
    Identity caller = from.remote();
    boolean allowed =
        switch (caller.role()) {
          case GUEST -> request.getAccess().hasEnrol() || request.getAccess().hasShowPolicy();
          case PEER -> !request.hasAccess() || request.getAccess().hasRenew();
          case USER ->
              !request.hasAccess()
                  || request.getAccess().hasRenew()
                  || request.getAccess().hasListGroups();
          case MONITOR ->
              request.getStatus().getForMetrics()
                  || request.getStore().hasCensus()
                  || request.getAccess().hasRenew();
          case ADMIN -> !request.getAccess().hasEnrol();
        };
    if (!allowed) {
      throw new Refused(
          FORBIDDEN,
          caller.role() == Role.MONITOR
              ? caller.name() + " is a monitor, and may only run `deskfarm metrics`"
              : "only an administrator may do that");
    }
  }

  /**
   * Holds what a peer says of itself to what it was admitted as.
   *
   * @throws Refused if it may not be present
   */
  public Hello screen(Link from, Hello hello) {
    requireUnrevoked(from);
    Identity peer = from.remote();
    if (hello.getInfo().hasRelease() && !isOwn(hello.getInfo().getRelease())) {
      ofOtherReleases.put(peer.name(), hello.getInfo());
      throw Releases.mismatch(log.release().getVersion());
    }
    ofOtherReleases.remove(peer.name());
    Hello.Builder screened = hello.toBuilder();
    PeerInfo.Builder info = screened.getInfoBuilder();
    Holder holder = register.holder(peer);
    if (holder != null && !holder.getMayHoldSeat()) {
      info.setMayHoldSeat(false);
    }
    if (info.setDraining(departures.isDraining(peer.name())).getDraining()) {
      info.setSlots(0);
    }
    return screened.build();
  }

  /** {@code logged} logs the request in the caller's name, and passes on what applying it gave. */
  public void handle(AccessRequest request, Call call, Consumer<Consumer<Reply>> logged) {
    switch (request.getKindCase()) {
      case APPOINT, INVITE, ADD_USER -> logged.accept(reply -> certify(reply, call));
      case GRANT_PRIORITY -> logged.accept(reply -> call.answer(reply.toBuilder()));
      case CHANGE_GROUP ->
          call.decide(
              () -> {
                grantees.check(request.getChangeGroup(), call.caller());
                logged.accept(reply -> call.answer(reply.toBuilder()));
              });
      case SET_QUOTA ->
          call.decide(
              () -> {
                grantees.requirePerson(request.getSetQuota().getUser(), call.caller());
                logged.accept(reply -> call.answer(reply.toBuilder()));
              });
      case ENROL -> call.decide(() -> enrol(request.getEnrol(), call, logged));
      case CHANGE_POLICY -> {
        check(request.getChangePolicy());
        logged.accept(reply -> call.answer(reply.toBuilder()));
      }
      case SWITCH_RELEASE -> switchRelease(request.getSwitchRelease(), call, logged);
      case SHOW_POLICY -> read(call, reply -> reply.setPolicy(policy.current()));
      case DRAIN -> remove(List.of(request.getDrain()), call, logged);
      case CANCEL_DRAIN ->
          logged.accept(
              reply -> {
                call.answer(reply.toBuilder());
                expel(List.of(request.getCancelDrain()), reply);
              });
      case REVOKE -> {
        Revoke revoke = request.getRevoke();
        remove(revoke.getPeer() ? List.of(revoke.getName()) : List.of(), call, logged);
      }
      case REVOKE_PEERS -> remove(request.getRevokePeers().getNamesList(), call, logged);
      case RENEW -> log.read(() -> renew(call));
      case LIST_HOLDERS -> read(call, reply -> reply.addAllHolders(register.holders()));
      case LIST_GROUPS -> read(call, reply -> reply.addAllGroups(grantees.names().groups.all()));
      case LIST_READS ->
          read(call, reply -> reply.setReads(reads.pageAfter(request.getListReads())));
      case LIST_CHANGES -> read(call, reply -> reply.addAllChanges(changes.all()));
      case SHOW_SEAT_HISTORY -> read(call, reply -> reply.setSeatHistory(seated.history()));
      case QUARANTINE, RELIANCE_ON, READMITTED, SEATED, KIND_NOT_SET ->
          throw new Refused(INVALID, "this version doesn't know that request");
    }
  }

  /** Runs the action once the log says that these PCs have held the catalogue. */
  public void recordSeated(List<SeatedPeer> peers, Runnable recorded) {
    SeatHistory news = SeatHistory.newBuilder().addAllPeers(peers).build();
    if (seated.covers(news)) {
      recorded.run();
    } else {
      var record = LogRecord.newBuilder().setAccess(AccessRequest.newBuilder().setSeated(news));
      log.append(record.build(), _ -> recorded.run());
    }
  }

  /** The request as it is logged. */
  public AccessRequest toLog(AccessRequest request) {
    boolean asked =
        request.getRevoke().getEvenIfUnlisted() || request.getRevokePeers().getEvenIfUnlisted();
    boolean anyName = asked || log.position().getEpoch() > 1;
    AccessRequest.Builder logged = request.toBuilder().setBarredBelow(barredBelow(request));
    if (request.hasRevoke()) {
      logged.getRevokeBuilder().setEvenIfUnlisted(anyName);
    } else if (request.hasRevokePeers()) {
      logged.getRevokePeersBuilder().setEvenIfUnlisted(anyName);
    }
    logged.setAfterLoss(request.hasEnrol() && anyName);
    return logged.build();
  }

  private long barredBelow(AccessRequest change) {
    AddUser user = change.getAddUser();
    Revoke revoke = change.getRevoke();
    Stream<Identity> named =
        switch (change.getKindCase()) {
          case ENROL -> Stream.of(new Identity(Role.PEER, change.getEnrol().getName()));
          case ADD_USER -> Stream.of(new Identity(PrincipalRegistry.roleOf(user), user.getName()));
          case REVOKE ->
              (revoke.getPeer()
                      ? Stream.of(Role.PEER)
                      : Stream.of(Role.USER, Role.ADMIN, Role.MONITOR))
                  .map(role -> new Identity(role, revoke.getName()));
          case REVOKE_PEERS ->
              change.getRevokePeers().getNamesList().stream()
                  .map(name -> new Identity(Role.PEER, name));
          default -> Stream.empty();
        };
    return named.mapToLong(notary::barredBelow).max().orElse(0);
  }

  private boolean isOwn(Release release) {
    return release.getVersion().equals(log.release().getVersion());
  }

  /** Whether a peer is revoked, or about to be. */
  public boolean isOut(String peer) {
    return beingRevoked.contains(peer) || register.isRevoked(new Identity(Role.PEER, peer));
  }

  public void tick() {
    sessionManager.announce(policy.current());
  }

  public void describe(ClusterStatus.Builder status) {
    status.setRelease(log.release().getVersion()).setPolicy(policy.current());
    status.addAllRetiringSeats(log.voters().retiring());
    for (var peer : status.getPeersBuilderList()) {
      String name = peer.getInfo().getContact().getName();
      peer.setRemoved(register.isRevoked(new Identity(Identity.Role.PEER, name)));
      PeerInfo said = ofOtherReleases.get(name);
      if (said != null) {
        peer.getInfoBuilder().setRelease(said.getRelease());
      }
    }
  }

  public void describeForMetrics(ClusterStatus.Builder status) {
    status
        .setWorkingSeats(log.voters().working().size())
        .setPeerExpiryMillis(
            sessionManager.present().stream()
                .mapToLong(Session::expiryMillis)
                .filter(millis -> millis != 0)
                .min()
                .orElse(0));
  }

  private static void check(PolicyChange change) {
    try {
      OfficePolicy.checked(change);
    } catch (IllegalArgumentException mistake) {
      throw new Refused(INVALID, String.valueOf(mistake.getMessage()));
    }
  }

  /** The record only says who asked. The switch itself is an entry of its own. */
  private void switchRelease(SwitchRelease asked, Call call, Consumer<Consumer<Reply>> logged) {
    if (!sessionManager.settled()) {
      throw new Refused(UNAVAILABLE, UNSETTLED);
    }
    SwitchCheck.require(asked, log, sessionManager.present());
    logged.accept(
        reply -> {
          call.answer(reply.toBuilder());
          if (reply.getKindCase() == Reply.KindCase.KIND_NOT_SET) {
            if (asked.getStop()) {
              log.stopForLaterRelease();
            } else {
              log.switchTo(asked.getRelease());
            }
          }
        });
  }

  private void enrol(Enrol enrol, Call call, Consumer<Consumer<Reply>> logged) {
    if (!isOwn(enrol.getRelease())) {
      throw Releases.mismatch(log.release().getVersion());
    }
    boolean replacing = register.wouldReplace(call.caller(), enrol);
    List<String> replaced = replacing ? List.of(enrol.getName()) : List.of();
    if (replacing && !sessionManager.settled()) {
      throw new Refused(UNAVAILABLE, UNSETTLED);
    } else if (replacing && sessionManager.session(enrol.getName()) != null) {
      throw new Refused(
          EXISTS, "a peer named " + enrol.getName() + " is running now; choose another --name");
    }
    logRevocation(
        replaced,
        logged,
        reply -> {
          if (replacing) {
            expel(replaced, reply);
          }
          certify(reply, call);
        });
  }

  private void remove(List<String> peers, Call call, Consumer<Consumer<Reply>> logged) {
    if (peers.size() > PrincipalRegistry.REVOKED_AT_ONCE) {
      throw new Refused(INVALID, "too many peers for one request");
    }
    toBeRevoked.addAll(peers);
    call.decide(
        () -> {
          peers.forEach(toBeRevoked::remove);
          logRevocation(
              peers,
              logged,
              reply -> {
                call.answer(reply.toBuilder());
                expel(peers, reply);
              });
        });
  }

  private void logRevocation(
      List<String> peers, Consumer<Consumer<Reply>> logged, Consumer<Reply> applied) {
    requireQuorumWithout(peers);
    logged.accept(applied);
    if (!peers.isEmpty()) {
      beingRevoked.addAll(peers);
      log.decide(() -> peers.forEach(beingRevoked::remove));
    }
  }

  private void renew(Call call) {
    Holder holder = register.holder(call.caller());
    var reply = Reply.newBuilder();
    if (holder == null || call.caller().role() == Role.ADMIN) {
      reply.setRefusal(
          new Refused(INVALID, "only the authority renews this certificate").toMessage());
    } else {
      reply.getAccessBuilder().setHolder(holder);
    }
    certify(reply.build(), call);
  }

  /** Answers, with a certificate if the reply admits someone whom the issuer may certify. */
  private void certify(Reply reply, Call call) {
    Holder holder = reply.getAccess().getHolder();
    Reply.Builder answer = reply.toBuilder();
    if (!reply.getAccess().hasHolder() || holder.getRole().equals(Role.ADMIN.name())) {
      call.answer(answer);
      return;
    }
    Instant now = Instant.ofEpochMilli(loop.wallClock());
    Instant expires =
        holder.getExpiresMillis() != 0
            ? Instant.ofEpochMilli(holder.getExpiresMillis())
            : now.plus(CERTIFICATE_LIFETIME);
    Issuer issuer = register.issuer();
    notary.certify(
        issuer,
        holder,
        new Notary.Validity(now, expires),
        certificate -> {
          answer.getAccessBuilder().setCertificate(certificate).setIssuer(issuer.getCertificate());
          if (certificate.isEmpty()) {
            answer.setRefusal(new Refused(INVALID, "that key can't be certified").toMessage());
          }
          call.answer(answer);
        });
  }

  /** Ends the peers' sessions, so that their next ones are screened afresh. */
  private void expel(List<String> peers, Reply reply) {
    if (!reply.hasRefusal() && !reply.getAccess().getNoIssuer()) {
      for (String peer : peers) {
        Session session = sessionManager.session(peer);
        if (session != null) {
          sessionManager.evict(session, "an administrator drained or revoked it");
        }
      }
      publish();
    }
  }

  private void publish() {
    List<Revocation> revocations = register.revocations();
    if (!revocations.isEmpty()) {
      notary.publish(register.issuer(), revocations);
    }
  }

  /** A recovered catalogue may have a name's revocation, and lack its next admission. */
  public void requireUnrevoked(Link from) {
    Identity caller = from.remote();
    if (!register.isRevoked(caller)) {
      return;
    }
    if (!register.outdatesRevocation(caller, from.generation())) {
      throw new Refused(FORBIDDEN, "these credentials have been revoked");
    }
    var shown =
        Revocation.newBuilder()
            .setRole(caller.role().name())
            .setName(caller.name())
            .setGeneration(from.generation());
    var readmitted = AccessRequest.newBuilder().setReadmitted(shown);
    log.append(LogRecord.newBuilder().setAccess(readmitted).build(), _ -> {});
  }

  /**
   * A revoked seat never votes again, so revoking one too many would stop the cluster for good. Its
   * session outlives the record that revokes it.
   */
  public void requireQuorumWithout(List<String> peers) {
    Replica.Voters voters = log.voters();
    List<String> seats = voters.all();
    long others =
        voters.working().stream()
            .filter(seat -> !peers.contains(seat) && sessionManager.session(seat) != null)
            .filter(seat -> !register.isRevoked(new Identity(Role.PEER, seat)))
            .count();
    List<String> leaving = seats.stream().filter(peers::contains).toList();
    if (!leaving.isEmpty() && others <= seats.size() / 2) {
      throw new Refused(
          UNAVAILABLE,
          "the coordinator needs "
              + String.join(" or ", leaving)
              + "'s seat; first start or join more desktops"
              + (voters.retiring().isEmpty()
                  ? ""
                  : ", or see to the disk of " + String.join(" and ", voters.retiring())));
    }
  }

  private static void read(Call call, UnaryOperator<AccessReply.Builder> fill) {
    call.read(() -> Reply.newBuilder().setAccess(fill.apply(AccessReply.newBuilder())));
  }
}

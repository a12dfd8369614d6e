package org.deskfarm.core.access;

import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Notary;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.seats.Replica;
import org.deskfarm.core.store.Catalogue;
import org.deskfarm.core.store.Departures;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Holder;
import org.deskfarm.format.wire.Issuer;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.Revocation;
import org.deskfarm.format.wire.Revoke;

/** The leader's door: decides who is heard, and answers requests about who belongs. */
public final class Authorizer {
  private static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(365);

  private static final long LEVEL_REVIEW_MILLIS = 5_000;

  /** The replicated state that a porter consults. */
  public record Books(
      PrincipalRegistry register, Changes changes, Catalogue catalogue, FeatureLevel level) {}

  private final Loop loop;
  private final Replica.Log log;
  private final SessionManager sessionManager;
  private final Notary notary;
  private final PrincipalRegistry register;
  private final Changes changes;
  private final Departures departures;
  private final FeatureLevel level;
  private long levelReviewAt;
  private boolean raising;

  public Authorizer(
      Loop loop, Replica.Log log, SessionManager sessionManager, Notary notary, Books books) {
    this.loop = loop;
    this.log = log;
    this.sessionManager = sessionManager;
    this.notary = notary;
    register = books.register();
    changes = books.changes();
    level = books.level();
    levelReviewAt = loop.now();
    departures = books.catalogue().departures();
    // The last leader may have died between logging a revocation and spreading it.
    publish();
  }

  /** Throws {@link Refused} unless the caller may make some request of this kind. */
  public void screen(Identity caller, Request request) {
    requireUnrevoked(caller);
    level.checkRequest(request.getFeatureLevel());
    boolean allowed =
        switch (caller.role()) {
          case GUEST -> request.getAccess().hasEnrol();
          case PEER, USER -> !request.hasAccess() || request.getAccess().hasRenew();
          case ADMIN -> !request.getAccess().hasEnrol();
        };
    if (!allowed) {
      throw new Refused(FORBIDDEN, "only an administrator may do that");
    }
  }

  /**
   * Holds what a peer says of itself to what it was admitted as.
   *
   * @throws Refused if it may not be present
   */
  public Hello screen(Identity peer, Hello hello) {
    requireUnrevoked(peer);
    if (hello.getInfo().hasRelease()) {
      level.checkPeer(hello.getInfo().getRelease());
    }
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
      case ENROL -> {
        level.checkPeer(request.getEnrol().getRelease());
        logged.accept(reply -> certify(reply, call));
      }
      case DRAIN -> {
        requireQuorumWithout(request.getDrain());
        logged.accept(reply -> expel(request.getDrain(), reply, call));
      }
      case REVOKE -> {
        Revoke revoke = request.getRevoke();
        String peer = revoke.getPeer() ? revoke.getName() : "";
        requireQuorumWithout(peer);
        logged.accept(reply -> expel(peer, reply, call));
      }
      case RENEW -> log.read(() -> renew(call));
      case RELIANCE_ON ->
          read(call, reply -> reply.setReliance(departures.reliance(request.getRelianceOn())));
      case LIST_HOLDERS -> read(call, reply -> reply.addAllHolders(register.holders()));
      case LIST_CHANGES -> read(call, reply -> reply.addAllChanges(changes.all()));
      case QUARANTINE, RAISE_FEATURE_LEVEL, KIND_NOT_SET ->
          throw new Refused(INVALID, "this version doesn't know that request");
    }
  }

  /** Raises the feature level once every PC that is present or expected back knows a higher one. */
  public void tick() {
    if (raising || loop.now() < levelReviewAt || !sessionManager.settled()) {
      return;
    }
    levelReviewAt = loop.now() + LEVEL_REVIEW_MILLIS;
    Stream<PeerInfo> present = sessionManager.present().stream().map(Session::info);
    int shared =
        level.sharedWith(Stream.concat(present, departures.members()).map(PeerInfo::getRelease));
    if (shared > level.current()) {
      raising = true;
      var raise = AccessRequest.newBuilder().setRaiseFeatureLevel(shared);
      log.append(
          LogRecord.newBuilder().setTimeMillis(loop.wallClock()).setAccess(raise).build(),
          _ -> raising = false);
    }
  }

  public void describe(ClusterStatus.Builder status) {
    status.setFeatureLevel(level.current());
    for (var peer : status.getPeersBuilderList()) {
      String name = peer.getInfo().getContact().getName();
      peer.setRemoved(register.isRevoked(new Identity(Identity.Role.PEER, name)));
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

  /** Ends the peer's session, so that its next one is screened afresh. */
  private void expel(String peer, Reply reply, Call call) {
    call.answer(reply.toBuilder());
    if (!reply.hasRefusal() && !reply.getAccess().getNoIssuer()) {
      Session session = sessionManager.session(peer);
      if (session != null) {
        sessionManager.evict(session, "an administrator drained or revoked it");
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

  private void requireUnrevoked(Identity caller) {
    if (register.isRevoked(caller)) {
      throw new Refused(FORBIDDEN, "these credentials have been revoked");
    }
  }

  /** A revoked seat never votes again, so revoking one too many would stop the cluster for good. */
  private void requireQuorumWithout(String peer) {
    List<String> seats = log.seating().getSeatsList().stream().map(Contact::getName).toList();
    long others =
        seats.stream()
            .filter(seat -> !seat.equals(peer) && sessionManager.session(seat) != null)
            .count();
    if (seats.contains(peer) && others <= seats.size() / 2) {
      throw new Refused(
          UNAVAILABLE,
          "the coordinator needs " + peer + "'s seat; first start or join more desktops");
    }
  }

  private static void read(Call call, UnaryOperator<AccessReply.Builder> fill) {
    call.read(() -> Reply.newBuilder().setAccess(fill.apply(AccessReply.newBuilder())));
  }
}

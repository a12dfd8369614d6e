package org.deskfarm.core.quarantine.leader;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quarantine.state.Quarantine;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.CommittedOutput;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.QuarantinedPeer;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Report;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts peers in quarantine, and keeps them to it. The peer's session ends before the record is
 * appended, and its next one has no slots. Its last results may still follow that record in the
 * log, where {@link Quarantine#screen} drops them.
 */
public final class QuarantineLeader {
  private static final Logger LOG = LoggerFactory.getLogger(QuarantineLeader.class);

  private static final int LONGEST_REASON = 300;

  private final Loop loop;
  private final Replica.Log log;
  private final SessionManager sessionManager;
  private final Quarantine quarantine;
  private final Catalogue catalogue;
  private final Runnable changed;
  private final Evidence evidence = new Evidence();

  /** Decided on, and not yet in the log. */
  private final Set<String> pending = new HashSet<>();

  /** {@code changed} is called when a record has been applied that may have discarded work. */
  public QuarantineLeader(
      Loop loop,
      Replica.Log log,
      SessionManager sessionManager,
      Quarantine quarantine,
      Catalogue catalogue,
      Runnable changed) {
    this.loop = loop;
    this.log = log;
    this.sessionManager = sessionManager;
    this.quarantine = quarantine;
    this.catalogue = catalogue;
    this.changed = changed;
  }

  public Hello screen(Hello hello) {
    Hello.Builder screened = hello.toBuilder();
    String peer = hello.getInfo().getContact().getName();
    long noted = hello.getReport().getDisk().getQuarantinedInEpoch();
    if (noted != 0
        && noted != log.position().getEpoch()
        && !holds(peer)
        && !quarantine.wasCleared(peer)) {
      impose(peer, "it was in quarantine before the coordinator was recovered");
    }
    boolean held = holds(peer);
    screened.getInfoBuilder().setQuarantined(held).setSlots(held ? 0 : hello.getInfo().getSlots());
    return screened.build();
  }

  /** Weighs a report. If that puts its peer in quarantine, the session is over and this is true. */
  public boolean convicts(Session peer, Report report, int members) {
    if (holds(peer.name())) {
      return false;
    }
    if (report.getStuckBit() && mayAddOne(peer.name(), members)) {
      impose(peer.name(), Evidence.STUCK_BIT);
      return true;
    }
    for (AttemptDone done : report.getDoneList()) {
      Optional<String> reason = evidence.weigh(peer.name(), done);
      if (reason.isPresent() && mayAddOne(peer.name(), members)) {
        impose(peer.name(), reason.get());
        return true;
      }
    }
    return false;
  }

  /** For an administrator. {@code logged} logs the request, and passes on what applying it gave. */
  public void handle(QuarantineChange change, Call call, Consumer<Consumer<Reply>> logged) {
    String peer = change.getPeer();
    if (!catalogue.departures().knows(peer) && !holds(peer)) {
      throw new Refused(Reason.NOT_FOUND, "there is no peer named " + peer);
    } else if (change.getReason().length() > LONGEST_REASON) {
      throw new Refused(Reason.INVALID, "a reason has at most " + LONGEST_REASON + " characters");
    } else if (!change.getClear()) {
      add(change, logged, reply -> call.answer(reply.toBuilder()));
      return;
    }
    logged.accept(
        reply -> {
          evidence.forget(peer);
          Session session = sessionManager.session(peer);
          if (session != null && session.info().getQuarantined()) {
            sessionManager.evict(session, "an administrator cleared it");
          }
          call.answer(reply.toBuilder());
        });
  }

  public void describe(ClusterStatus.Builder status, Identity caller) {
    for (QuarantinedPeer peer : quarantine.all()) {
      QuarantinedPeer.Builder shown = peer.toBuilder();
      shown.getOutputsBuilderList().stream()
          .filter(
              output ->
                  caller.role() != Identity.Role.ADMIN
                      && !catalogue.shows(output.getPath(), caller))
          .forEach(CommittedOutput.Builder::clearPath);
      status.addQuarantined(shown);
    }
  }

  private void impose(String peer, String reason) {
    var change = QuarantineChange.newBuilder().setPeer(peer).setReason(reason).build();
    var record =
        LogRecord.newBuilder()
            .setTimeMillis(loop.wallClock())
            .setAccess(AccessRequest.newBuilder().setQuarantine(change));
    add(change, applied -> log.append(record.build(), applied), _ -> {});
  }

  private boolean holds(String peer) {
    return quarantine.contains(peer) || pending.contains(peer);
  }

  /** So many bad PCs are less likely than a job that forges its workers' reports. */
  private boolean mayAddOne(String peer, int members) {
    boolean may = quarantine.all().size() + pending.size() < Math.max(1, members / 3);
    if (!may) {
      LOG.warn(
          "Peer {} seems to compute wrongly, but a third of the peers are in quarantine already",
          peer);
    }
    return may;
  }

  private void add(
      QuarantineChange change, Consumer<Consumer<Reply>> logged, Consumer<Reply> applied) {
    String peer = change.getPeer();
    LOG.warn("Peer {} is put in quarantine: {}", peer, change.getReason());
    pending.add(peer);
    Session session = sessionManager.session(peer);
    if (session != null && !session.info().getQuarantined()) {
      sessionManager.evict(session, "it was put in quarantine");
    }
    logged.accept(
        reply -> {
          pending.remove(peer);
          changed.run();
          applied.accept(reply);
        });
  }
}

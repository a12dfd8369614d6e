package org.deskfarm.core.coordinator;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quorum.log.DurabilityLevel;
import org.deskfarm.core.quorum.log.Instalments;
import org.deskfarm.core.quorum.log.RequestKinds;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reliance;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreRequest;

/** A request on its way to its answer. */
final class PendingRequest implements Call {
  private static final long LAST_WORDS_MILLIS = 100;

  private final Departments leader;

  /**
   * The requests that have had to wait, for tags or for their turn in the log, until they are
   * answered.
   */
  private final Map<RequestId, PendingRequest> inTurn;

  private final Request request;
  private Link link;

  PendingRequest(
      Departments leader, Map<RequestId, PendingRequest> inTurn, Link link, Request request) {
    this.leader = leader;
    this.inTurn = inTurn;
    this.link = link;
    this.request = request;
  }

  void handle() {
    PendingRequest first = inTurn.get(request.getId());
    if (request.getGreeting()) {
      answer(Reply.newBuilder().setRelease(leader.log().release().getVersion()));
    } else if (first != null && first.caller().equals(caller())) {
      // Deciding and logging a repeat would only lengthen the wait that caused it.
      first.link = link;
    } else {
      orRefuse(this::dispatch);
    }
  }

  @Override
  public void decide(Runnable decision) {
    postpone();
    leader.jobs().decide(() -> orRefuse(decision));
  }

  @Override
  public void postpone() {
    inTurn.put(request.getId(), this);
  }

  @Override
  public void resume(Runnable step) {
    if (anyJobMayWait()) {
      decide(step);
    } else {
      orRefuse(step);
    }
  }

  @Override
  public <T> T guarded(Supplier<T> step) {
    return leader.guard().get(step);
  }

  private void dispatch() {
    RequestSizes.check(request);
    switch (request.getKindCase()) {
      case STORE -> store(request.getStore());
      case JOB -> leader.jobs().handle(request.getJob(), this);
      case ACCESS -> access(request.getAccess());
      case STATUS ->
          read(
              () ->
                  request.getStatus().getForMetrics()
                      ? leader.metrics(caller())
                      : leader.status(caller()));
      case KIND_NOT_SET -> throw new Refused(Reason.INVALID, "the request is of no known kind");
    }
  }

  private void store(StoreRequest asked) {
    boolean mayAlterInput =
        switch (asked.getKindCase()) {
          case COMMIT_PUT, MOVE, REMOVE, RESTORE, SALVAGE, CHANGE_SNAPSHOT -> true;
          default -> false;
        };
    if (asked.hasChangeRights()) {
      decide(
          () -> {
            RightsChange change =
                leader.authorizer().grantees.resolve(asked.getChangeRights(), caller());
            leader.store().handle(asked.toBuilder().setChangeRights(change).build(), this);
          });
    } else if (asked.hasBeginPut() && !asked.getBeginPut().getCode()) {
      leader
          .jobs()
          .holds
          .afterReaders(
              asked.getBeginPut().getPath(), this, () -> leader.store().handle(asked, this));
    } else if (mayAlterInput && anyJobMayWait()) {
      decide(() -> leader.store().handle(asked, this));
    } else {
      leader.store().handle(asked, this);
    }
  }

  /** A change's refusal is logged, so that every copy of the request gets the same answer. */
  private void orRefuse(Runnable step) {
    boolean heard = false;
    boolean allowed = false;
    try {
      leader.authorizer().requireUnrevoked(link);
      heard = true;
      // A role never changes, so its refusal holds for every copy without being logged.
      leader.authorizer().requireRole(link, request);
      allowed = true;
      if (request.getJob().hasMissedRuns()) {
        // This moves the scheduler's own state, which only a new leader could set right.
        step.run();
      } else {
        leader.guard().run(step);
      }
    } catch (Refused refused) {
      if (allowed && request.getStamp() != 0) {
        change(
            LogRecord.newBuilder()
                .setStore(StoreRecord.newBuilder().setRefusal(refused.toMessage())));
      } else {
        answer(Reply.newBuilder().setRefusal(refused.toMessage()).setUnheard(!heard));
      }
    }
  }

  private void access(AccessRequest access) {
    Consumer<Consumer<Reply>> logged =
        applied ->
            append(
                LogRecord.newBuilder().setAccess(leader.authorizer().toLog(access)),
                reply ->
                    leader
                        .log()
                        .whenKept(
                            () -> {
                              if (reply.hasForgotten()) {
                                answer(reply.toBuilder());
                              } else {
                                applied.accept(reply);
                              }
                            }));
    if (access.hasQuarantine()) {
      leader.quarantine().handle(access.getQuarantine(), this, logged);
    } else if (access.hasRelianceOn()) {
      read(
          () ->
              Reply.newBuilder().setAccess(AccessReply.newBuilder().setReliance(reliance(access))));
    } else {
      leader.authorizer().handle(access, this, logged);
    }
  }

  private Reliance reliance(AccessRequest access) {
    Reliance reliance = leader.store().reliance(access);
    if (reliance.getShortOfCopies() > 0) {
      // No use advising --force, if it would be refused too.
      leader.authorizer().requireQuorumWithout(access.getToRevokeList());
    }
    return reliance;
  }

  @Override
  public Identity caller() {
    return link.remote();
  }

  @Override
  public String host() {
    return link.host();
  }

  @Override
  public void answer(Reply.Builder reply) {
    inTurn.remove(request.getId(), this);
    reply
        .setId(request.getId())
        .setSeen(leader.log().position())
        .setStamp(leader.answers().stamp());
    link.send(Message.newBuilder().setReply(reply).build());
  }

  @Override
  public void read(Supplier<Reply.Builder> read) {
    Consumer<Runnable> log =
        RequestKinds.isPressing(request) ? leader.log()::readSoon : leader.log()::read;
    log.accept(
        () -> {
          try {
            Reply.Builder reply = Answers.orRefusal(() -> guarded(read));
            if (reply.getStore().hasOpened() && !request.getStore().getOpen().getKeptStates()) {
              OpenFiles open = request.getStore().getOpen();
              recordRead(
                  Stream.concat(Stream.of(open.getPath()), open.getMorePathsList().stream()),
                  reply);

            } else if (reply.getStore().hasBackup()) {
              recordRead(Stream.of(Paths.ROOT), reply);
            } else {
              answerWhenSafe(reply);
            }
          } catch (DamagedState damage) {
            refuseAndStop(damage);
          }
        });
  }

  /**
   * No key leaves before the log has it that it did. That is no client's change, so it has no id.
   */
  private void recordRead(Stream<String> paths, Reply.Builder reply) {
    var record = LogRecord.newBuilder().setTimeMillis(leader.loop().wallClock());
    paths
        .map(Paths::tidyPattern)
        .distinct()
        .forEach(
            path ->
                record.getReadsBuilder().addReadsBuilder().setWho(caller().name()).setPath(path));
    postpone();
    Instalments.append(leader.log(), record.build(), _ -> orRefuse(() -> answerWhenSafe(reply)));
  }

  private void answerWhenSafe(Reply.Builder reply) {
    DurabilityLevel level = DurabilityLevel.of(request, reply);
    Runnable answer = () -> leader.log().whenKept(level, () -> answer(reply));
    if (request.getStore().getOpen().getForPut() && reply.getStore().hasOpened()) {
      leader.store().whenTagged(reply.getStore().getOpened().getBase(), this, answer);
    } else if (reply.getStore().hasPrepared()) {
      long preparation = reply.getStore().getPrepared().getNumber();
      leader
          .store()
          .forJobs()
          .confirmations()
          .whenAnnounced(() -> leader.store().whenAnnounced(preparation, this, answer));
    } else if (level != DurabilityLevel.CATALOGUE) {
      leader.store().forJobs().confirmations().whenAnnounced(answer);
    } else {
      answer.run();
    }
  }

  @Override
  public void encourage() {
    var working = Reply.newBuilder().setId(request.getId()).setWorking(true);
    link.send(Message.newBuilder().setReply(working).build());
  }

  /** The caller is told first, or nobody might learn that this PC needs looking at. */
  private void refuseAndStop(DamagedState damage) {
    String why =
        "the leader, %s, found damage in its memory and is stopping. Nothing is lost: try again"
            .formatted(leader.log().seating().getLeader().getName());
    answer(Reply.newBuilder().setRefusal(new Refused(Reason.UNAVAILABLE, why).toMessage()));
    leader
        .loop()
        .after(
            LAST_WORDS_MILLIS,
            () -> {
              throw damage;
            });
  }

  @Override
  public void change(LogRecord.Builder record) {
    append(
        record,
        reply -> {
          if (request.hasJob()) {
            leader.jobs().follow();
          }
          answerWhenSafe(reply.toBuilder());
        });
  }

  private void append(LogRecord.Builder record, Consumer<Reply> applied) {
    record
        .setTimeMillis(leader.loop().wallClock())
        .setRequest(request.getId())
        .setStamp(request.getStamp())
        .setUser(caller().name())
        .setAdmin(caller().role() == Role.ADMIN);
    Instalments.append(leader.log(), record.build(), applied);
  }

  private boolean anyJobMayWait() {
    return leader.jobs().anyWaiting()
        || inTurn.values().stream()
            .anyMatch(other -> other.request.getJob().getSubmit().getAfterCount() > 0);
  }
}

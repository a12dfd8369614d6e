package org.deskfarm.core.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.deskfarm.core.access.Authorizer;
import org.deskfarm.core.access.FeatureLevel;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Notary;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.JobLeader;
import org.deskfarm.core.jobs.JobTable;
import org.deskfarm.core.quarantine.Quarantine;
import org.deskfarm.core.quarantine.QuarantineLeader;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.seats.Instalments;
import org.deskfarm.core.seats.Replica;
import org.deskfarm.core.seats.Stake;
import org.deskfarm.core.store.Rules;
import org.deskfarm.core.store.StoreLeader;
import org.deskfarm.format.wire.AccessReply;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreRequest;

/** One spell of leading: hands each message and tick to the roster, the store or the jobs. */
final class Leader implements Replica.Leadership, SessionManager.Listener {
  private static final long TICK_MILLIS = 100;

  private final Loop loop;
  private final Replica.Log log;
  private final SessionManager sessionManager;
  private final StoreLeader store;
  private final JobLeader jobs;
  private final Authorizer authorizer;
  private final QuarantineLeader quarantine;
  private final Answers answers;
  private final Rules rules;

  /** The requests that have had to wait for their turn in the log, until they are answered. */
  private final Map<RequestId, Pending> inTurn = new HashMap<>();

  private boolean deposed;

  Leader(
      Loop loop,
      Replica.Log log,
      Notary notary,
      Authorizer.Books books,
      JobTable jobTable,
      Quarantine quarantined,
      Answers answers) {
    this.answers = answers;
    this.loop = loop;
    this.log = log;
    rules = books.catalogue().rules();
    sessionManager = new SessionManager(loop, log, this);
    store = new StoreLeader(loop, books.catalogue(), sessionManager, log);
    jobs = new JobLeader(loop, jobTable, books.register(), sessionManager, store, log);
    authorizer = new Authorizer(loop, log, sessionManager, notary, books, jobs);
    quarantine =
        new QuarantineLeader(
            loop, log, sessionManager, quarantined, books.catalogue().departures(), jobs::follow);
    loop.execute(this::tick);
  }

  @Override
  public void receive(Link from, Message message) {
    boolean fromPeer = from.remote().role() == Role.PEER;
    if (message.hasRequest()) {
      new Pending(from, message.getRequest()).handle();
    } else if (message.hasHello() && fromPeer) {
      greet(from, message.getHello());
    } else if (message.hasReport() && fromPeer) {
      sessionManager.report(from, message.getReport());
    }
  }

  @Override
  public void broken(Link link) {
    sessionManager.broken(link);
  }

  @Override
  public List<PeerInfo> candidates() {
    return store.candidates();
  }

  @Override
  public List<PeerInfo> present() {
    return sessionManager.present().stream().map(Session::info).toList();
  }

  @Override
  public int eligible() {
    return store.eligible();
  }

  @Override
  public int members() {
    return store.members();
  }

  @Override
  public Replica.Objection objectionTo(String peer) {
    return authorizer.objectionTo(peer);
  }

  @Override
  public void depose() {
    deposed = true;
    jobs.close();
    store.close();
    sessionManager.close();
  }

  @Override
  public void joined(Session peer) {
    store.joined(peer);
    jobs.joined(peer);
  }

  @Override
  public void reported(Session peer, Report report) {
    store.reported(peer, report);
    if (!quarantine.convicts(peer, report, store.members())) {
      jobs.reported(peer, report);
    }
  }

  @Override
  public void left(Session peer) {
    store.left(peer);
    jobs.left(peer);
  }

  private void greet(Link from, Hello hello) {
    try {
      sessionManager.hello(from, quarantine.screen(authorizer.screen(from.remote(), hello)));
    } catch (Refused refused) {
      SessionManager.dismiss(
          from, hello.getBoot(), hello.getSession(), refused.toMessage().getMessage());
    }
  }

  private void tick() {
    if (!deposed) {
      sessionManager.tick();
      store.tick();
      jobs.tick();
      authorizer.tick();
      loop.after(TICK_MILLIS, this::tick);
    }
  }

  private Reply.Builder status() {
    Seating seating = log.seating();
    var status =
        ClusterStatus.newBuilder()
            .setLeader(seating.getLeader().getName())
            .addAllSeats(seating.getSeatsList().stream().map(Contact::getName).toList())
            .addAllStandbys(seating.getStandbysList().stream().map(Contact::getName).toList());
    store.describe(status);
    jobs.describe(status);
    quarantine.describe(status);
    authorizer.describe(status);

    return Reply.newBuilder().setStatus(status);
  }

  private boolean anyJobMayWait() {
    return jobs.anyWaiting()
        || inTurn.values().stream()
            .anyMatch(other -> other.request.getJob().getSubmit().getAfterCount() > 0);
  }

  /** A request on its way to its answer. */
  private final class Pending implements Call {
    private Link link;
    private final Request request;

    Pending(Link link, Request request) {
      this.link = link;
      this.request = request;
    }

    void handle() {
      Pending first = inTurn.get(request.getId());
      if (request.getGreeting()) {
        answer(Reply.newBuilder());
      } else if (first != null && first.caller().equals(caller())) {
        // Deciding and logging a repeat would only lengthen the wait that caused it.
        first.link = link;
      } else {
        orRefuse(this::dispatch);
      }
    }

    @Override
    public void decide(Runnable decision) {
      inTurn.put(request.getId(), this);
      jobs.decide(() -> orRefuse(decision));
    }

    private void dispatch() {
      RequestSizes.check(request);
      switch (request.getKindCase()) {
        case STORE -> store(request.getStore());
        case JOB -> jobs.handle(request.getJob(), this);
        case ACCESS -> access(request.getAccess());
        case STATUS -> read(Leader.this::status);
        case KIND_NOT_SET -> throw new Refused(Reason.INVALID, "the request is of no known kind");
      }
    }

    private void store(StoreRequest asked) {
      boolean mayAlterInput =
          switch (asked.getKindCase()) {
            case COMMIT_PUT, MOVE, REMOVE, RESTORE, SALVAGE -> true;
            default -> false;
          };
      if (mayAlterInput && anyJobMayWait()) {
        decide(() -> store.handle(asked, this));
      } else {
        store.handle(asked, this);
      }
    }

    /** A change's refusal is logged, so that every copy of the request gets the same answer. */
    private void orRefuse(Runnable step) {
      boolean heard = false;
      try {
        authorizer.screen(caller(), request);
        heard = true;
        step.run();
      } catch (Refused refused) {
        if (heard && request.getStamp() != 0) {
          change(
              LogRecord.newBuilder()
                  .setStore(StoreRecord.newBuilder().setRefusal(refused.toMessage())));
        } else {
          answer(Reply.newBuilder().setRefusal(refused.toMessage()));
        }
      }
    }

    private void access(AccessRequest access) {
      Consumer<Consumer<Reply>> logged =
          applied ->
              append(
                  LogRecord.newBuilder().setAccess(authorizer.toLog(access)),
                  reply ->
                      log.whenKept(
                          () -> {
                            if (reply.hasForgotten()) {
                              answer(reply.toBuilder());
                            } else {
                              applied.accept(reply);
                            }
                          }));
      if (access.hasQuarantine()) {
        quarantine.handle(access.getQuarantine(), this, logged);
      } else if (access.hasRelianceOn()) {
        read(
            () ->
                Reply.newBuilder()
                    .setAccess(AccessReply.newBuilder().setReliance(store.reliance(access))));
      } else {
        authorizer.handle(access, this, logged);
      }
    }

    @Override
    public Identity caller() {
      return link.remote();
    }

    @Override
    public void answer(Reply.Builder reply) {
      inTurn.remove(request.getId(), this);
      if (reply.getStore().hasMore() && request.getKnownLevel() == 0) {
        // The first release would take the page for the whole, and the next one looks the same.
        reply.setRefusal(FeatureLevel.outdatedClient().toMessage());
      }
      reply.setId(request.getId()).setSeen(log.position()).setStamp(answers.stamp());
      link.send(Message.newBuilder().setReply(reply).build());
    }

    @Override
    public void read(Supplier<Reply.Builder> read) {
      log.read(
          () -> {
            try {
              Reply.Builder reply = Answers.orRefusal(read);
              answerWhenSafe(reply);
            } catch (DamagedState damage) {
              refuseAndStop(damage);
            }
          });
    }

    /** The two waits run side by side. */
    private void answerWhenSafe(Reply.Builder reply) {
      var waits = new AtomicInteger(2);
      Runnable over =
          () -> {
            if (waits.decrementAndGet() == 0) {
              answer(reply);
            }
          };
      store.whenTagged(request, reply, over);
      log.whenKept(Stake.of(request, reply), over);
    }

    /** The caller is told first, or nobody might learn that this PC needs looking at. */
    private void refuseAndStop(DamagedState damage) {
      String why =
          "the leader, %s, found damage in its memory and is stopping. Nothing is lost: try again"
              .formatted(log.seating().getLeader().getName());
      answer(Reply.newBuilder().setRefusal(new Refused(Reason.UNAVAILABLE, why).toMessage()));
      loop.after(
          TICK_MILLIS,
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
              jobs.follow();
            }
            answerWhenSafe(reply.toBuilder());
          });
    }

    private void append(LogRecord.Builder record, Consumer<Reply> applied) {
      record
          .setTimeMillis(loop.wallClock())
          .setRequest(request.getId())
          .setStamp(request.getStamp())
          .setUser(caller().name())
          .setAdmin(caller().role() == Role.ADMIN);
      Instalments.append(log, rules, record.build(), applied);
    }
  }
}

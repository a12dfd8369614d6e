package org.deskfarm.core.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.access.leader.Authorizer;
import org.deskfarm.core.access.leader.Newcomers;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Notary;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.StepGuard;
import org.deskfarm.core.jobs.leader.JobLeader;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.quarantine.leader.QuarantineLeader;
import org.deskfarm.core.quarantine.state.Quarantine;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.leader.StoreLeader;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.Hello;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.SeatedPeer;
import org.deskfarm.format.wire.SendOut;
import org.jspecify.annotations.Nullable;

/** One spell of leading: hands each message and tick to the roster, the store or the jobs. */
final class Leader implements Replica.Leadership, SessionManager.Listener {
  private static final long TICK_MILLIS = 100;

  /** Filling much more of an empty heap would take seconds. */
  private static final long USUAL_STEP_BYTES = 150_000_000;

  private final Loop loop;
  private final SessionManager sessionManager;
  private final StoreLeader store;
  private final JobLeader jobs;
  private final Authorizer authorizer;
  private final QuarantineLeader quarantine;
  private final Newcomers newcomers;
  private final Departments departments;
  private final Map<RequestId, PendingRequest> inTurn = new HashMap<>();
  private boolean jobsTakenUp;
  private boolean deposed;

  Leader(
      Loop loop,
      Replica.Log log,
      Notary notary,
      Authorizer.Books books,
      JobTable jobTable,
      Quarantine quarantined,
      Answers answers) {
    this.loop = loop;
    sessionManager = new SessionManager(loop, log, this);
    store = new StoreLeader(loop, books.catalogue(), sessionManager, log);
    store.forJobs().quotas().consult(books.register(), jobTable);
    var guard = new StepGuard(loop, () -> budget(books.catalogue()));
    jobs =
        new JobLeader(
            loop, jobTable, books.register(), sessionManager, store.forJobs(), log, guard);
    authorizer = new Authorizer(loop, log, sessionManager, notary, books);
    newcomers = new Newcomers(loop, books.register(), books.catalogue().peers);
    quarantine =
        new QuarantineLeader(
            loop, log, sessionManager, quarantined, books.catalogue(), jobs::follow);
    departments = new Departments(loop, log, store, jobs, authorizer, quarantine, answers, guard);
    loop.execute(this::tick);
  }

  @Override
  public void receive(Link from, Message message) {
    takeUpJobs();
    boolean fromPeer = from.remote().role() == Role.PEER;
    if (message.hasRequest()) {
      new PendingRequest(departments, inTurn, from, message.getRequest()).handle();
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
    return store.forJobs().members();
  }

  @Override
  public boolean isRevoked(String peer) {
    return authorizer.isOut(peer);
  }

  @Override
  public boolean isUncallable(String peer) {
    return store.forJobs().departure(peer) == Departure.TOOK_NO_CALLS;
  }

  @Override
  public @Nullable Contact newcomer() {
    return newcomers.next();
  }

  @Override
  public void recordSeated(List<SeatedPeer> peers, Runnable recorded) {
    authorizer.recordSeated(peers, recorded);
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
    if (!quarantine.convicts(peer, report, store.forJobs().members())) {
      jobs.reported(peer, report);
    }
  }

  @Override
  public void left(Session peer) {
    store.left(peer);
    jobs.left(peer);
  }

  @Override
  public void stayedAway(String peer, Departure how) {
    store.stayedAway(peer, how);
  }

  @Override
  public @Nullable SendOut wantedOfUncallable() {
    return store.wantedOfUncallable();
  }

  /** It grows with the catalogue, so that a step can always go through every file a few times. */
  private WorkBudget budget(Catalogue catalogue) {
    return new WorkBudget(
        () -> catalogue.names.footprint() / 3,
        () -> {
          long names = catalogue.names.footprint();
          long free = store.forJobs().memoryForJobs();
          return names / 12 + Math.clamp(free / 2, 0, USUAL_STEP_BYTES + names / 2);
        });
  }

  /** A large job takes a while, in which the news of this leader can reach the peers. */
  private void takeUpJobs() {
    if (!jobsTakenUp) {
      jobsTakenUp = true;
      jobs.follow();
    }
  }

  private void greet(Link from, Hello hello) {
    try {
      sessionManager.hello(from, quarantine.screen(authorizer.screen(from, hello)));
    } catch (Refused refused) {
      SessionManager.dismiss(
          from, hello.getBoot(), hello.getSession(), refused.toMessage().getMessage());
    }
  }

  private void tick() {
    if (!deposed) {
      takeUpJobs();
      sessionManager.tick();
      store.tick();
      jobs.tick();
      authorizer.tick();
      loop.after(TICK_MILLIS, this::tick);
    }
  }
}

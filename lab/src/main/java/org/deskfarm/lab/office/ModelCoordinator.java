package org.deskfarm.lab.office;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.leader.Waker;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.leader.StoreLeader;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualLoop;
import org.jspecify.annotations.Nullable;

/** The product's catalogue, roster and store leader, with no seats under them. */
final class ModelCoordinator implements SessionManager.Listener {
  final Catalogue catalogue = new Catalogue();
  final SessionManager roster;
  final StoreLeader store;
  final Ticker ticker;

  private final Timeline timeline;
  private final Loop loop;
  private final ModelLog log;
  private final Waker waker;

  ModelCoordinator(Timeline timeline, Scenario scenario) {
    this.timeline = timeline;
    loop = new VirtualLoop(timeline);
    catalogue.follow(scenario.rules());
    log = new ModelLog(loop, catalogue);
    var _ = log.apply(Scenario.wakingSeen().build());
    var stillLoop = new StillLoop();
    roster = new SessionManager(stillLoop, log, this);
    roster.announce(
        scenario.rules().policy().toBuilder()
            .setVersion(1)
            .addAllLinks(scenario.hardware().premises().links().getLinksList())
            .build());
    while (!roster.settled()) {
      stillLoop.now += 100;
      roster.tick();
    }
    store = new StoreLeader(loop, catalogue, roster, log);
    ticker = new Ticker(timeline, scenario, store);
    waker = new Waker(loop, roster, store.forJobs(), List::of);
    if (scenario.rules().wakes()) {
      keepWaking();
    }
  }

  /** For the store's own needs, and ahead of the job. */
  private void keepWaking() {
    waker.tick();
    timeline.after(Ticker.LONGEST_TICK_MILLIS, this::keepWaking);
  }

  /** Throws {@link Refused} as a client would. */
  StoreReply ask(StoreRequest.Builder request) {
    return ask(request, "");
  }

  StoreReply ask(StoreRequest.Builder request, String host) {
    var call = new ModelCall(host);
    store.handle(request.build(), call);
    timeline.runUntil(() -> call.reply != null, 2 * Ticker.LONGEST_TICK_MILLIS);
    Reply reply = Objects.requireNonNull(call.reply);
    if (reply.hasRefusal()) {
      throw new Refused(reply.getRefusal().getReason(), reply.getRefusal().getMessage());
    }
    return reply.getStore();
  }

  @Override
  public void joined(Session peer) {
    store.joined(peer);
    waker.joined(peer.name());
  }

  @Override
  public void reported(Session peer, Report report) {
    store.reported(peer, report);
  }

  @Override
  public void left(Session peer) {
    store.left(peer);
  }

  /** The roster's clock stands still in the far future, so that nobody misses a heartbeat. */
  private final class StillLoop implements Loop {
    private long now = Long.MAX_VALUE / 2;

    @Override
    public long now() {
      return now;
    }

    @Override
    public long wallClock() {
      return loop.wallClock();
    }

    @Override
    public void after(long millis, Runnable action) {
      loop.after(millis, action);
    }

    @Override
    public RandomGenerator random() {
      return loop.random();
    }

    @Override
    public void execute(Runnable action) {
      loop.execute(action);
    }
  }

  private final class ModelCall implements Call {
    private final String host;
    private @Nullable Reply reply;

    ModelCall(String host) {
      this.host = host;
    }

    @Override
    public String host() {
      return host;
    }

    @Override
    public Identity caller() {
      return ModelLog.USER;
    }

    @Override
    public void answer(Reply.Builder answer) {
      reply = answer.build();
    }

    @Override
    public void read(Supplier<Reply.Builder> read) {
      answer(read.get());
    }

    @Override
    public void change(LogRecord.Builder record) {
      answer(log.apply(record.getStore()));
    }
  }
}

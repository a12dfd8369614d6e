package org.deskfarm.lab.office;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Roster;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.seats.Replica;
import org.deskfarm.core.store.Catalogue;
import org.deskfarm.core.store.StoreLeader;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualLoop;
import org.jspecify.annotations.Nullable;

/** The product's catalogue and store leader, on a log that commits at once and never fails over. */
final class ModelCoordinator implements Replica.Log, Roster.Listener {
  static final Identity USER = new Identity(Identity.Role.USER, "analyst");

  /** The product ticks every 100 ms, which is more than a hundred days can afford. */
  private static final long LONGEST_TICK_MILLIS = 30_000;

  /** A tick looks at a fixed number of objects, so with more chunks than this they come sooner. */
  private static final int CHUNKS_AT_LONGEST_TICK = 16_000;

  /** What a real leader can order: 256 transfers in each tick. */
  private static final double REAL_ORDERS_PER_MILLI = 2.56;

  private static final int ORDERS_OF_A_BUSY_TICK = 20;
  private static final int QUIET_TICKS_UNTIL_CALM = 3;

  final Catalogue catalogue = new Catalogue();
  final Roster roster;
  final StoreLeader store;

  private final Timeline timeline;
  private final Loop loop;
  private final long calmMillis;
  private final double crossingMillis;
  private final double orderMillis;
  private int quietTicks;
  private int orders;
  private boolean crossedFloors;

  ModelCoordinator(Timeline timeline, Scenario scenario) {
    this.timeline = timeline;
    calmMillis =
        Math.clamp(
            LONGEST_TICK_MILLIS * CHUNKS_AT_LONGEST_TICK / scenario.chunks(),
            100,
            LONGEST_TICK_MILLIS);
    double chunkBytes = (double) scenario.chunkBytes();
    crossingMillis = 1_000 * chunkBytes / (scenario.hardware().trunkBytesPerSecond() / 2);
    double realChunks = chunkBytes / Scenario.REAL_CHUNK_BYTES;
    orderMillis = realChunks / REAL_ORDERS_PER_MILLI;
    loop = new VirtualLoop(timeline);
    var stillLoop = new StillLoop();
    roster = new Roster(stillLoop, this, this);
    while (!roster.settled()) {
      stillLoop.now += 100;
      roster.tick();
    }
    store = new StoreLeader(loop, catalogue, roster, this);
    timeline.after(0, this::tick);
  }

  /** Throws {@link Refused} as a client would. */
  StoreReply ask(StoreRequest.Builder request) {
    var call = new ModelCall();
    store.handle(request.build(), call);
    timeline.runUntil(() -> call.reply != null, 2 * LONGEST_TICK_MILLIS);
    Reply reply = Objects.requireNonNull(call.reply);
    if (reply.hasRefusal()) {
      throw new Refused(reply.getRefusal().getReason(), reply.getRefusal().getMessage());
    }
    return reply.getStore();
  }

  void ordered(boolean acrossFloors) {
    orders++;
    crossedFloors |= acrossFloors;
  }

  @Override
  public void append(LogRecord record, Consumer<Reply> applied) {
    loop.execute(
        () -> applied.accept(catalogue.apply(record.getStore(), USER, loop.wallClock()).build()));
  }

  @Override
  public void read(Runnable read) {
    loop.execute(read);
  }

  @Override
  public Position position() {
    return Position.getDefaultInstance();
  }

  @Override
  public Seating seating() {
    return Seating.getDefaultInstance();
  }

  @Override
  public void joined(Session peer) {
    store.joined(peer);
  }

  @Override
  public void reported(Session peer, Report report) {
    store.reported(peer, report);
  }

  @Override
  public void left(Session peer) {
    store.left(peer);
  }

  private void tick() {
    orders = 0;
    crossedFloors = false;
    store.tick();
    // The tick's orders have reached their PCs a moment later.
    timeline.after(1, () -> timeline.after(gap() - 1, this::tick));
  }

  /** Ticks come sooner while they may hold repair back, but never outrun a real leader. */
  private long gap() {
    quietTicks = crossedFloors || orders >= ORDERS_OF_A_BUSY_TICK ? 0 : quietTicks + 1;
    if (quietTicks >= QUIET_TICKS_UNTIL_CALM) {
      return calmMillis;
    }
    return Math.clamp((long) Math.max(crossingMillis, orders * orderMillis), 100, calmMillis);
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
    private @Nullable Reply reply;

    @Override
    public Identity caller() {
      return USER;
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
      answer(catalogue.apply(record.getStore(), USER, loop.wallClock()));
    }
  }
}

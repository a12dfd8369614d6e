package org.deskfarm.lab.office;

import org.deskfarm.core.store.leader.StoreLeader;
import org.deskfarm.lab.sim.Timeline;

/** Ticks the modelled leader as seldom as it can without holding repair back. */
final class Ticker {
  /** The product ticks every 100 ms, which is more than a hundred days can afford. */
  static final long LONGEST_TICK_MILLIS = 30_000;

  /** A tick looks at a fixed number of objects, so with more chunks than this they come sooner. */
  private static final int CHUNKS_AT_LONGEST_TICK = 16_000;

  /** What a real leader can order: 256 transfers in each tick. */
  private static final double REAL_ORDERS_PER_MILLI = 2.56;

  private static final int ORDERS_OF_A_BUSY_TICK = 20;
  private static final int QUIET_TICKS_UNTIL_CALM = 3;

  /** Each tick chooses targets for dozens of chunks that then must wait, however few it orders. */
  private static final int CROSSINGS_PER_TICK = 32;

  private final Timeline timeline;
  private final StoreLeader leader;
  private final long calmMillis;
  private final double crossingMillis;
  private final double orderMillis;
  private int quietTicks;
  private int orders;
  private boolean crossedFloors;

  Ticker(Timeline timeline, Scenario scenario, StoreLeader leader) {
    this.timeline = timeline;
    this.leader = leader;
    calmMillis =
        Math.clamp(
            LONGEST_TICK_MILLIS * CHUNKS_AT_LONGEST_TICK / scenario.chunks(),
            100,
            LONGEST_TICK_MILLIS);
    double chunkBytes = (double) scenario.chunkBytes();
    crossingMillis =
        CROSSINGS_PER_TICK * 1_000 * chunkBytes / (scenario.hardware().zoneBytesPerSecond() / 2);
    leader.ticksEvery(Math.clamp((long) crossingMillis, 100, calmMillis));
    double realChunks = chunkBytes / Scenario.REAL_CHUNK_BYTES;
    orderMillis = realChunks / REAL_ORDERS_PER_MILLI;
    timeline.after(0, this::tick);
  }

  void ordered(boolean acrossFloors) {
    orders++;
    crossedFloors |= acrossFloors;
  }

  private void tick() {
    orders = 0;
    crossedFloors = false;
    leader.tick();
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
}

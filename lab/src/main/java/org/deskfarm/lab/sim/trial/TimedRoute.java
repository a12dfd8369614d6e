package org.deskfarm.lab.sim.trial;

import org.deskfarm.core.env.Loop;
import org.deskfarm.lab.pc.Station;
import org.deskfarm.lab.pc.World;

/** Bytes that take a random time, whatever else is moving, and arrive even if given up on. */
final class TimedRoute implements World.Route {
  private static final long BYTES_PER_MILLI = 100_000;

  private final Loop loop;
  private long most;
  private boolean moved;

  TimedRoute(Loop loop) {
    this.loop = loop;
  }

  @Override
  public void send(Station from, Station to, long bytes) {
    most = Math.max(most, bytes);
  }

  @Override
  public void readDisk(Station at, long bytes) {}

  @Override
  public void writeDisk(Station at, long bytes) {}

  @Override
  public void start(long leastMillis, Runnable arrived) {
    loop.after(
        Math.max(leastMillis, 1 + loop.random().nextLong(1 + 2 * most / BYTES_PER_MILLI)),
        () -> {
          moved = true;
          arrived.run();
        });
  }

  @Override
  public double progress() {
    return moved ? 1 : 0;
  }

  @Override
  public void cancel() {}
}

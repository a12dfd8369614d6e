package org.deskfarm.core.coordinator;

import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.Replica;

/** The loop as the leader's code sees it: its wall clock is the one that the seats agree on. */
record AgreedTimeLoop(Loop loop, Replica.Log log) implements Loop {
  @Override
  public long wallClock() {
    return log.agreedTime(loop.wallClock());
  }

  @Override
  public long now() {
    return loop.now();
  }

  @Override
  public void execute(Runnable action) {
    loop.execute(action);
  }

  @Override
  public void after(long millis, Runnable action) {
    loop.after(millis, action);
  }

  @Override
  public void punctually(long millis, Runnable action) {
    loop.punctually(millis, action);
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public long cpuMicros() {
    return loop.cpuMicros();
  }

  @Override
  public void survive(Throwable fault) {
    loop.survive(fault);
  }
}

package org.deskfarm.core.quorum.log;

import java.util.function.Consumer;
import org.deskfarm.core.env.FakeLoop;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Seating;

/** A leader's log with no consensus: a real {@link Barrier}, and whatever commits its records. */
public class FakeLog implements Replica.Log {
  public Seating seating = Seating.getDefaultInstance();
  public final FakeLoop loop;
  private final Barrier barrier;

  public FakeLog(FakeLoop loop) {
    this.loop = loop;
    barrier = new Barrier(loop, this::commit);
  }

  FakeLog(FakeLoop loop, Barrier barrier) {
    this.loop = loop;
    this.barrier = barrier;
  }

  protected void commit(LogRecord record, Consumer<Reply> applied) {
    throw new AssertionError("nothing was to be logged");
  }

  @Override
  public void append(LogRecord record, Consumer<Reply> applied) {
    barrier.append(record, applied);
  }

  @Override
  public void decide(Runnable decision) {
    barrier.decide(decision);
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
    return seating;
  }
}

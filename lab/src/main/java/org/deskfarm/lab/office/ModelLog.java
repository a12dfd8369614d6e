package org.deskfarm.lab.office;

import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StoreRecord;

/** A log of the store's records that commits at once, and whose leader never leaves. */
record ModelLog(Loop loop, Catalogue catalogue) implements Replica.Log {
  static final Identity USER = new Identity(Identity.Role.USER, "analyst");

  Reply.Builder apply(StoreRecord record) {
    return catalogue.apply(record, USER, loop.wallClock());
  }

  @Override
  public void append(LogRecord record, Consumer<Reply> applied) {
    loop.execute(() -> applied.accept(apply(record.getStore()).build()));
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
}

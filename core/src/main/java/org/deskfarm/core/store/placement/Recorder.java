package org.deskfarm.core.store.placement;

import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRecord;

/** Logs the leader's own records about the store. */
public record Recorder(Loop loop, Replica.Log log) {
  public void append(StoreRecord.Builder record, Runnable applied) {
    ask(record, _ -> applied.run());
  }

  public void ask(StoreRecord.Builder record, Consumer<Reply> applied) {
    var dated =
        LogRecord.newBuilder()
            .setTimeMillis(loop.wallClock())
            .setStore(record)
            .setAdmin(record.hasAbortPut());
    log.append(dated.build(), applied);
  }
}

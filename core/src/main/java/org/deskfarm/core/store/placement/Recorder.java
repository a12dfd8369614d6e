package org.deskfarm.core.store.placement;

import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.StoreRecord;

/** Logs the leader's own records about the store. */
public record Recorder(Loop loop, Replica.Log log) {
  public void append(StoreRecord.Builder record, Runnable applied) {
    var dated =
        LogRecord.newBuilder()
            .setTimeMillis(loop.wallClock())
            .setStore(record)
            .setAdmin(record.hasAbortPut());
    log.append(dated.build(), _ -> applied.run());
  }
}

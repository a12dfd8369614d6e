package org.deskfarm.core.store;

import org.deskfarm.core.env.Loop;
import org.deskfarm.core.seats.Replica;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.StoreRecord;

/** Logs the leader's own records about the store. */
record Recorder(Loop loop, Replica.Log log) {
  void append(StoreRecord.Builder record, Runnable applied) {
    var dated =
        LogRecord.newBuilder()
            .setTimeMillis(loop.wallClock())
            .setStore(record)
            .setAdmin(record.hasAbortPut());
    log.append(dated.build(), _ -> applied.run());
  }
}

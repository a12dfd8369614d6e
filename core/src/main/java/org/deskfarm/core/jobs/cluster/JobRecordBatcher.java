package org.deskfarm.core.jobs.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.Instalments;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;

/**
 * Lets the scheduler's records share an entry of the log, in their order. An entry costs every seat
 * a sync and two round trips, which is more than a small map costs its own peer.
 */
public final class JobRecordBatcher {
  private static final long LONGEST_WAIT_MILLIS = 80;

  private record Waiting(LogRecord record, Consumer<Reply> applied) {}

  private final Loop loop;
  private final Replica.Log log;
  private final List<Waiting> waiting = new ArrayList<>();

  JobRecordBatcher(Loop loop, Replica.Log log) {
    this.loop = loop;
    this.log = log;
  }

  /** A record that may not wait takes along those that are waiting. */
  public void append(JobRecord.Builder record, boolean mayWait, Consumer<Reply> applied) {
    waiting.add(new Waiting(dated(record), applied));
    if (!mayWait) {
      flush();
    } else if (waiting.size() == 1) {
      loop.after(LONGEST_WAIT_MILLIS, this::flush);
    }
  }

  /** For a {@linkplain Replica.Log#decide decision}, whose record no waiting one may precede. */
  public void appendDecided(JobRecord.Builder record, Consumer<Reply> applied) {
    Instalments.append(log, dated(record), applied);
  }

  private LogRecord dated(JobRecord.Builder record) {
    return LogRecord.newBuilder().setTimeMillis(loop.wallClock()).setJob(record).build();
  }

  private void flush() {
    List<Waiting> batch = List.copyOf(waiting);
    waiting.clear();
    batch.forEach(each -> log.append(each.record, each.applied));
  }
}

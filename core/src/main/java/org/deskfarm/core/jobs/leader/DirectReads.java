package org.deskfarm.core.jobs.leader;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.DurabilityLevel;
import org.deskfarm.core.quorum.log.Instalments;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.RecordedRead;
import org.deskfarm.format.wire.RecordedReads;

/**
 * Puts direct queries on the record of reads. A record costs every seat a sync, so only a user's
 * first read of a table in each minute waits for one. The rest are logged together within a second.
 */
final class DirectReads {
  private static final long BATCH_MILLIS = 1_000;
  private static final long KNOWN_MILLIS = 60_000;

  private final Loop loop;
  private final Replica.Log log;
  private final RecordedReads.Builder unlogged = RecordedReads.newBuilder();
  private final Set<RecordedRead> known = new HashSet<>();
  private long knownSince;
  private long loggedAt;
  private int onTheirWay;

  DirectReads(Loop loop, Replica.Log log) {
    this.loop = loop;
    this.log = log;
  }

  /** Runs the action once the query may begin. */
  void note(String user, Collection<String> paths, Runnable action) {
    if (loop.now() - knownSince >= KNOWN_MILLIS) {
      known.clear();
      knownSince = loop.now();
    }
    List<RecordedRead> reads =
        paths.stream()
            .map(path -> RecordedRead.newBuilder().setWho(user).setPath(path).build())
            .toList();
    unlogged.addAllReads(reads);
    if (known.containsAll(reads)) {
      action.run();
    } else {
      whenLogged(
          () -> {
            known.addAll(reads);
            action.run();
          });
    }
  }

  void tick() {
    if (unlogged.getReadsCount() > 0 && loop.now() - loggedAt >= BATCH_MILLIS) {
      whenLogged(() -> {});
    }
  }

  /** Runs the action once the log has every read that has been noted. */
  void whenLogged(Runnable action) {
    if (unlogged.getReadsCount() == 0 && onTheirWay == 0) {
      action.run();
      return;
    }
    LogRecord record =
        LogRecord.newBuilder().setTimeMillis(loop.wallClock()).setReads(unlogged).build();
    unlogged.clear();
    loggedAt = loop.now();
    onTheirWay++;
    Instalments.append(
        log,
        record,
        _ -> {
          onTheirWay--;
          log.whenKept(DurabilityLevel.CATALOGUE, action);
        });
  }
}

package org.deskfarm.core.jobs.leader;

import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.wire.HoldWriters;
import org.deskfarm.format.wire.Refusal.Reason;

/**
 * A plan holds for one version of its tables, so a writer that commits more often than a reader can
 * plan would shut that reader out. Such a reader has new jobs and puts there wait a moment. That
 * only costs time, so it is not logged.
 */
public final class WriterHolds {
  /** No writer waits longer, however many readers ask. */
  private static final long LONGEST_MILLIS = 60_000;

  private static final long LOOK_MILLIS = 1_000;
  private static final int MOST_NAMES = 2_000;

  private final Loop loop;
  private final JobStorage storage;

  /** When each ends, by its name or pattern. */
  private final Map<String, Long> holds = new TreeMap<>();

  WriterHolds(Loop loop, JobStorage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  void add(HoldWriters asked, Identity reader) {
    holds.values().removeIf(end -> end <= loop.now());
    if (holds.size() + asked.getPathsCount() > MOST_NAMES) {
      throw new Refused(Reason.UNAVAILABLE, "too many queries are waiting for busy tables");
    }
    // Only what the reader may read, and what is there.
    asked.getPathsList().forEach(storage.selection(reader)::matches);
    long end = loop.now() + Math.min(asked.getMillis(), LONGEST_MILLIS);
    asked.getPathsList().forEach(typed -> holds.merge(typed, end, Math::max));
  }

  /** Goes on with a request to write at this path, once no reader holds it. */
  public void afterReaders(String path, Call call, Runnable step) {
    if (millisLeft(path) == 0) {
      step.run();
    } else {
      call.postpone();
      await(path, call, step, loop.now() + LONGEST_MILLIS);
    }
  }

  private void await(String path, Call call, Runnable step, long latest) {
    long left = Math.min(millisLeft(path), latest - loop.now());
    if (left <= 0) {
      call.resume(step);
    } else {
      call.encourage();
      loop.after(Math.min(left, LOOK_MILLIS), () -> await(path, call, step, latest));
    }
  }

  private long millisLeft(String path) {
    holds.values().removeIf(end -> end <= loop.now());
    return holds.entrySet().stream()
        .filter(hold -> !path.isEmpty() && PendingOutputs.touches(hold.getKey(), Paths.tidy(path)))
        .mapToLong(hold -> hold.getValue() - loop.now())
        .max()
        .orElse(0);
  }
}

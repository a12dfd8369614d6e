package org.deskfarm.client.direct;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Refusal;

/**
 * One client's queries that are neither answered nor jobs yet. A burst of any size is let in, but
 * once many are waiting and the first has waited long, more would only wait longer.
 */
public final class QueryBacklog {
  private static final int MANY = 128;
  private static final long LONG_NANOS = Duration.ofSeconds(3).toNanos();

  /** A place in it. */
  public final class Entry implements AutoCloseable {
    private final long since = clock.getAsLong();

    @Override
    public void close() {
      synchronized (entries) {
        entries.remove(this);
      }
    }
  }

  private final LongSupplier clock;
  private final SequencedSet<Entry> entries = new LinkedHashSet<>();

  QueryBacklog(LongSupplier nanos) {
    clock = nanos;
  }

  /** Throws {@link Refused} if it is too long. */
  public Entry enter() {
    synchronized (entries) {
      var entry = new Entry();
      if (entries.size() >= MANY && entry.since - entries.getFirst().since >= LONG_NANOS) {
        throw new Refused(
            Refusal.Reason.UNAVAILABLE,
            "%d earlier queries are still waiting; ask again in a moment"
                .formatted(entries.size()));
      }
      entries.add(entry);
      return entry;
    }
  }
}

package org.deskfarm.cli.gateway;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.NamedFile;
import org.jspecify.annotations.Nullable;

/**
 * The files that were just opened. Only an opening is on record, so the ranges of one read share
 * it, and a later read must have its own.
 */
final class RecentManifests {
  private static final int MOST = 64;
  private static final Duration KEPT = Duration.ofSeconds(10);

  private record Opened(NamedFile file, long nanos) {}

  private final LinkedHashMap<Entry, Opened> opened = new LinkedHashMap<>(16, 0.75f, true);
  private final LongSupplier nanos;

  RecentManifests(LongSupplier nanos) {
    this.nanos = nanos;
  }

  synchronized @Nullable NamedFile get(Entry entry) {
    Opened known = opened.get(entry);
    return known != null && nanos.getAsLong() - known.nanos < KEPT.toNanos() ? known.file : null;
  }

  synchronized void put(Entry entry, NamedFile file) {
    opened.put(entry, new Opened(file, nanos.getAsLong()));
    if (opened.size() > MOST) {
      opened.pollFirstEntry();
    }
  }
}

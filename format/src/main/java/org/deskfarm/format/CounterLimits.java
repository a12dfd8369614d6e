package org.deskfarm.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the names of a job's counters within bounds, because the coordinator holds them all. */
public final class CounterLimits {
  public static final int MAX_COUNTERS = 1000;
  public static final int MAX_NAME_BYTES = 100_000;

  private final Set<String> names = new HashSet<>();
  private long bytes;

  /** Notes the name and returns null, or returns why there is no room for it. */
  public @Nullable String admit(String name) {
    if (names.contains(name)) {
      return null;
    }
    long total = bytes + name.getBytes(UTF_8).length;
    if (names.size() >= MAX_COUNTERS || total > MAX_NAME_BYTES) {
      return ("A job may have %d counters, with %d kB of names, and '%.100s' is one too many."
              + " To count by key, emit records.")
          .formatted(MAX_COUNTERS, MAX_NAME_BYTES / 1000, name);
    }
    names.add(name);
    bytes = total;
    return null;
  }
}

package org.deskfarm.core.jobs.leader;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import org.deskfarm.core.store.state.FileList;

/**
 * Chooses the puts whose runs stay apart from the older files', so that correcting one is cheap.
 * Their runs are not folded, and so cost each night more to reduce.
 */
final class RecentPuts {
  /** So many are recent whenever they were put, if they are small or a fair part of the input. */
  private static final int FEW = 10;

  private static final long SMALL_BYTES = 1_000_000_000;
  private static final int FAIR_PART = 4;

  /** A week's puts may be many more, while they are a small part of it. */
  private static final int MANY = 1_000;

  private static final long WEEK_MILLIS = Duration.ofDays(8).toMillis();
  private static final int SMALL_PART = 16;

  private RecentPuts() {}

  static Set<Long> of(FileList files, IntToLongFunction putOf) {
    NavigableMap<Long, Long> bytesByPut = new TreeMap<>();
    for (int file = 0; file < files.count(); file++) {
      bytesByPut.merge(putOf.applyAsLong(file), files.manifest(file).size(), Long::sum);
    }
    long total = files.bytes();
    long taken = 0;
    Set<Long> recent = new TreeSet<>();
    for (Map.Entry<Long, Long> put : bytesByPut.descendingMap().entrySet()) {
      long with = taken + put.getValue();
      boolean amongFew = recent.size() < FEW && with <= Math.max(SMALL_BYTES, total / FAIR_PART);
      boolean thisWeek =
          recent.size() < MANY
              && bytesByPut.lastKey() - put.getKey() < WEEK_MILLIS
              && with <= total / SMALL_PART;
      // A put of most of the input is the history itself.
      if ((amongFew || thisWeek) && put.getValue() <= total / 2) {
        recent.add(put.getKey());
        taken = with;
      }
    }
    return recent;
  }
}

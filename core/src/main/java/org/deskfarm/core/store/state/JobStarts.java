package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import org.deskfarm.format.wire.HabitsFact;

/**
 * When the latest large jobs began, and so when the next is to be expected. The reasons for these
 * numbers are in journal/waking-ahead.md.
 */
public final class JobStarts {
  /** A smaller job is over before a woken PC could help it. */
  static final long LARGE_BYTES_PER_PEER = 1_000_000_000;

  /** A timer is as punctual as this. A person seldom is. */
  public static final long PUNCTUAL_MILLIS = Duration.ofMinutes(5).toMillis();

  /** A long weekend. */
  private static final int LONGEST_GAP_DAYS = 4;

  private static final int MOST = 16;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** Dates, the oldest first. */
  private final LongList starts = new LongArrayList();

  private boolean largeJobRuns;

  private long lastBytes;

  /** {@code bytes} is its input, as it is stored. */
  public void began(long date, long bytes) {
    lastBytes = bytes;
    starts.add(date);
    if (starts.size() > MOST) {
      starts.removeLong(0);
    }
  }

  /**
   * Whether a job is due within {@code leadMillis}, or is only a little late. It must have begun at
   * that time of day on two earlier days.
   */
  public boolean isNear(long date, long leadMillis) {
    if (largeJobRuns) {
      return false;
    }
    for (long start : starts) {
      long days = Math.floorDiv(date + leadMillis - start, DAY_MILLIS);
      long due = start + days * DAY_MILLIS;
      if (days >= 1
          && days <= LONGEST_GAP_DAYS
          && date <= due + PUNCTUAL_MILLIS
          && starts.getLong(starts.size() - 1) < due - leadMillis - PUNCTUAL_MILLIS
          && starts.longStream().anyMatch(other -> agreeOnOtherDays(start, other))) {
        return true;
      }
    }
    return false;
  }

  /** The stored size of the latest one's input. */
  public long lastBytes() {
    return lastBytes;
  }

  /** A job that begins outside the {@code usualHours} is somebody's query. */
  void note(long date, long bytesBeingRead, int peers, boolean usualHours) {
    boolean large = bytesBeingRead >= LARGE_BYTES_PER_PEER * Math.max(1, peers);
    if (large && !largeJobRuns && usualHours) {
      began(date, bytesBeingRead);
    }
    largeJobRuns = large;
  }

  void save(HabitsFact.Builder fact) {
    fact.addAllJobStarts(starts).setLargeJobRuns(largeJobRuns).setLargeJobBytes(lastBytes);
  }

  void load(HabitsFact fact) {
    starts.addAll(fact.getJobStartsList());
    largeJobRuns = fact.getLargeJobRuns();
    lastBytes = fact.getLargeJobBytes();
  }

  private static boolean agreeOnOtherDays(long start, long other) {
    long apart = Math.abs(start - other);
    return apart > DAY_MILLIS / 2 && (apart + PUNCTUAL_MILLIS) % DAY_MILLIS <= 2 * PUNCTUAL_MILLIS;
  }
}

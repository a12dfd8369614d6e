package org.deskfarm.core.jobs.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.roster.Session;

/**
 * About how long each holder needs to read the splits that its neighbours were given. A zone's last
 * splits lie on the few PCs that came last. Handed to all its idle peers at once, they would queue
 * at those disks, where no other zone could take them over.
 */
final class DiskQueues {
  /** Of input, from a desktop's disk that its own maps use too. */
  private static final long BYTES_PER_MILLI = 200_000;

  private static final long LONGEST_MILLIS = 15_000;

  private final Map<String, Long> busyUntil = new HashMap<>();

  /** Books the read with one of the holders, or returns false if all have enough to do. */
  boolean book(List<Session> holders, long bytes, long now) {
    String freest =
        holders.stream()
            .map(Session::name)
            .min(Comparator.comparingLong(name -> freeAt(name, now)))
            .orElseThrow();
    long start = freeAt(freest, now);
    if (start > now + LONGEST_MILLIS) {
      return false;
    }
    busyUntil.put(freest, start + bytes / BYTES_PER_MILLI);
    return true;
  }

  private long freeAt(String holder, long now) {
    return Math.max(now, busyUntil.getOrDefault(holder, now));
  }
}

package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Which jobs may begin. A job that has begun takes memory on every seat for each chunk of its
 * input, and one that waits takes next to none. So large jobs begin in order of priority and then
 * of age, as far as they fit in one budget.
 */
final class MemoryBudget {
  /** Left for puts and further submits, unless one job alone needs it. */
  private static final long MARGIN_BYTES = 50_000_000;

  /** A job that hasn't begun, and what it will take. */
  record Claim(long job, int priority, long bytes) {}

  /**
   * The jobs that begin now.
   *
   * @param reservedBytes what all begun jobs take, or what the largest waiting one will if more
   */
  record Grant(List<Long> jobs, long reservedBytes) {}

  private MemoryBudget() {}

  /**
   * With no other large job begun, the first always begins: it was admitted because it fits alone.
   *
   * @param takenBytes by the jobs that have begun
   */
  static Grant grant(List<Claim> waiting, long takenBytes, long budgetBytes) {
    List<Claim> queue = new ArrayList<>(waiting);
    queue.sort(Comparator.comparingInt(Claim::priority).reversed().thenComparingLong(Claim::job));
    List<Long> begun = new ArrayList<>();
    long taken = takenBytes;
    long largestWaiting = 0;
    for (Claim claim : queue) {
      boolean fits = taken == 0 || taken + claim.bytes <= budgetBytes - MARGIN_BYTES;
      if (claim.bytes == 0 || (largestWaiting == 0 && fits)) {
        begun.add(claim.job);
        taken += claim.bytes;
      } else {
        largestWaiting = Math.max(largestWaiting, claim.bytes);
      }
    }
    return new Grant(begun, Math.max(taken, largestWaiting));
  }
}

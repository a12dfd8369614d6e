package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes slots back for a job that has less than its share. While it waits it earns credit, in
 * proportion to the slots that it is owed, and it spends that on the work that it throws away. So
 * young attempts go first and at once, and an hour's work only after a long wait.
 */
final class Preemption {
  /** Starts a task of the job on a peer that is about to have a free slot, if it has one for it. */
  interface Dealer {
    boolean deal(JobExecution claimant, WorkerState worker);
  }

  /** The work that may be thrown away for each second that one slot is owed. */
  private static final int CREDIT_RATE = 20;

  /** An attempt that will end this soon is left to end. */
  private static final long SOON_MILLIS = 1_000;

  /** A job that has no task for so many peers is held up by something else. */
  private static final int MOST_REFUSALS = 50;

  private record Victim(JobExecution run, Attempt attempt, long lostMillis) {}

  private final Map<JobExecution, Long> credits = new HashMap<>();

  /** {@code runs} are in the order in which they get free slots. */
  void review(List<JobExecution> runs, long now, long sinceMillis, Dealer dealer) {
    Map<JobExecution, Long> earlier = Map.copyOf(credits);
    credits.clear();

    List<Victim> victims = null;
    for (JobExecution claimant : runs) {
      long surplus = runs.stream().mapToLong(other -> surplus(other, claimant)).sum();
      long owed = surplus > 0 && claimant.hasWork() ? claimant.planner.waitingTasks() : 0;
      if (owed > 0 && !earlier.containsKey(claimant)) {
        // It gets the free slots first.
        credits.put(claimant, 0L);
      } else if (owed > 0) {
        victims = victims == null ? victims(runs, now) : victims;
        long credit =
            earlier.getOrDefault(claimant, 0L)
                + CREDIT_RATE * Math.min(owed, surplus) * sinceMillis;
        credits.put(claimant, claim(claimant, credit, victims, dealer));
      }
    }
  }

  /** Returns the credit that is left. */
  private static long claim(
      JobExecution claimant, long credit, List<Victim> victims, Dealer dealer) {
    int refusals = 0;
    for (var each = victims.iterator(); each.hasNext() && refusals < MOST_REFUSALS; ) {
      Victim victim = each.next();
      if (surplus(victim.run, claimant) == 0) {
        continue;
      } else if (victim.lostMillis > credit) {
        return credit;
      }

      if (dealer.deal(claimant, victim.attempt.worker)) {
        victim.run.preempt(victim.attempt);
        credit -= victim.lostMillis;
        each.remove();
      } else {
        refusals++;
      }
    }
    return 0;
  }

  /** The slots that {@code holder} would give up to {@code claimant}. */
  private static int surplus(JobExecution holder, JobExecution claimant) {
    int rank = Integer.compare(holder.priority(), claimant.priority());
    return rank < 0
        ? holder.demand()
        : rank > 0 ? 0 : Math.max(0, (holder.demand() - claimant.demand()) / 2);
  }

  /** The cheapest first. */
  private static List<Victim> victims(List<JobExecution> runs, long now) {
    List<Victim> victims = new ArrayList<>();
    for (JobExecution run : runs) {
      for (Attempt attempt : run.attempts()) {
        if (attempt.needsSlot(now)
            && !attempt.reported
            && attempt.worker.load(now) >= attempt.worker.slots()
            && !attempt.worker.session.quiet(now)
            && run.planner.millisLeft(attempt) > SOON_MILLIS) {
          victims.add(new Victim(run, attempt, now - attempt.startedAt));
        }
      }
    }
    victims.sort(Comparator.comparingLong(Victim::lostMillis));
    return victims;
  }
}

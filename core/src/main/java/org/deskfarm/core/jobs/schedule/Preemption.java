package org.deskfarm.core.jobs.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.format.wire.Stage;

/**
 * Takes slots and memory back for a job that has less than its share. While it waits it earns
 * credit, in proportion to the slots that it is owed, and it spends that on the work that it throws
 * away. So young attempts go first and at once, and an hour's work only after a long wait.
 */
final class Preemption {
  /** Starts a task of the job on a peer that is about to have a free slot, if it has one for it. */
  interface Starter {
    boolean deal(JobExecution claimant, WorkerState worker);
  }

  /** The work that may be thrown away for each second that one slot is owed. */
  private static final int CREDIT_RATE = 20;

  /**
   * An attempt that will end this soon is left to end, if it is a slot that lacks. Memory might
   * never come free all at once.
   */
  static final long SOON_MILLIS = 1_000;

  /** A small range is soon fetched again, so its home is worth only this much more lost work. */
  private static final long HOME_MILLIS = 5_000;

  /** A job that has no task for so many peers is held up by something else. */
  private static final int MOST_REFUSALS = 50;

  private record Victim(JobExecution run, Attempt attempt, long lostMillis) {}

  private record Victims(List<Victim> cheapestFirst, Map<WorkerState, List<Victim>> left) {
    /** Those that are left on this one's peer. */
    List<Victim> beside(Victim victim) {
      return requireNonNull(left.get(victim.attempt.worker));
    }
  }

  private final Map<JobExecution, Long> credits = new HashMap<>();

  /** {@code claimants} are some of the {@code runs}, in the order in which they get free slots. */
  void review(
      List<JobExecution> runs,
      List<JobExecution> claimants,
      long now,
      long sinceMillis,
      Starter dealer) {
    Map<JobExecution, Long> earlier = Map.copyOf(credits);
    credits.clear();

    Victims victims = null;
    // A thousand jobs may wait, but only as many as there are slots can give one up.
    List<JobExecution> holders = runs.stream().filter(run -> run.demand() > 0).toList();
    for (JobExecution claimant : claimants) {
      long surplus = holders.stream().mapToLong(other -> surplus(other, claimant)).sum();
      long owed =
          surplus > 0 && claimant.hasWork()
              ? claimant.slotsFor(claimant.planner.waitingTasks())
              : 0;
      if (owed > 0 && !earlier.containsKey(claimant)) {
        // It gets the free slots first.
        credits.put(claimant, 0L);
      } else if (owed > 0) {
        victims = victims == null ? victims(runs, now) : victims;
        long credit =
            earlier.getOrDefault(claimant, 0L)
                + CREDIT_RATE * Math.min(owed, surplus) * sinceMillis;
        credits.put(claimant, claim(claimant, credit, victims, dealer, now));
      }
    }
  }

  /** Returns the credit that is left. */
  private static long claim(
      JobExecution claimant, long credit, Victims victims, Starter dealer, long now) {
    int refusals = 0;
    boolean saving = false;
    for (Victim first : nearInputFirst(victims.cheapestFirst(), claimant)) {
      if (refusals == MOST_REFUSALS) {
        break;
      } else if (!mustYield(first, claimant) || !victims.beside(first).contains(first)) {
        continue;
      } else if (first.lostMillis > credit) {
        return credit;
      }
      List<Victim> room = makeRoom(claimant, victims.beside(first), now);
      long cost = room.stream().mapToLong(Victim::lostMillis).sum();
      if (room.isEmpty() || cost > credit) {
        saving |= cost > credit;
      } else if (dealer.deal(claimant, first.attempt.worker)) {
        room.forEach(victim -> victim.run.preempt(victim.attempt));
        victims.beside(first).removeAll(room);
        credit -= cost;
      } else {
        refusals++;
      }
    }
    return saving ? credit : 0;
  }

  private static List<Victim> nearInputFirst(List<Victim> cheapestFirst, JobExecution claimant) {
    long least =
        cheapestFirst.stream()
            .filter(each -> mustYield(each, claimant))
            .mapToLong(Victim::lostMillis)
            .findFirst()
            .orElse(0);
    long most = claimant.job.winners.mapsComplete() ? least + HOME_MILLIS : Long.MAX_VALUE;
    Map<Boolean, List<Victim>> preferred =
        cheapestFirst.stream()
            .collect(
                Collectors.partitioningBy(
                    each ->
                        each.lostMillis <= most && claimant.chooser.prefers(each.attempt.worker)));
    return Stream.of(true, false).map(preferred::get).flatMap(List::stream).toList();
  }

  /**
   * Those of one peer's attempts that must go for a task to have both a slot and memory. None if it
   * has them already, or can't get them.
   */
  private static List<Victim> makeRoom(JobExecution claimant, List<Victim> candidates, long now) {
    WorkerState worker = candidates.getFirst().attempt.worker;
    long memory = claimant.job.taskMemory();
    List<Victim> room = new ArrayList<>();
    var next = candidates.stream().filter(victim -> mustYield(victim, claimant)).iterator();
    while (!worker.hasRoom(memory, 1, room.stream().map(Victim::attempt).toList(), now)) {
      if (!next.hasNext() || !worker.everFits(memory)) {
        return List.of();
      }
      room.add(next.next());
    }
    return room;
  }

  private static boolean mustYield(Victim victim, JobExecution claimant) {
    return surplus(victim.run, claimant) > 0;
  }

  /** The slots that {@code holder} would give up to {@code claimant}. */
  private static int surplus(JobExecution holder, JobExecution claimant) {
    int rank = Integer.compare(holder.priority(), claimant.priority());
    return rank < 0
        ? holder.demand()
        : rank > 0 ? 0 : Math.max(0, (holder.demand() - claimant.demand()) / 2);
  }

  private static Victims victims(List<JobExecution> runs, long now) {
    long mostMemory = runs.stream().mapToLong(run -> run.job.taskMemory()).max().orElse(0);
    List<Victim> victims = new ArrayList<>();
    for (JobExecution run : runs) {
      for (Attempt attempt : run.attempts()) {
        if (attempt.needsSlot(now)
            && !attempt.reported
            && !(attempt.worker.everFits(mostMemory) && attempt.worker.hasRoom(mostMemory, now))
            && !attempt.worker.session.quiet(now)
            && (attempt.worker.load(now) < attempt.worker.slots()
                || run.planner.millisLeft(attempt) > SOON_MILLIS)) {
          long worked = attempt.stage == Stage.QUEUED ? attempt.stageSince : now;
          victims.add(new Victim(run, attempt, worked - attempt.startedAt));
        }
      }
    }
    victims.sort(Comparator.comparingLong(Victim::lostMillis));
    return new Victims(
        victims,
        victims.stream()
            .collect(groupingBy(each -> each.attempt.worker, toCollection(ArrayList::new))));
  }
}

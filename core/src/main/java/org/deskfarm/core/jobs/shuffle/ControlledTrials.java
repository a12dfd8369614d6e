package org.deskfarm.core.jobs.shuffle;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.repair.TrialCopies.Finding;

/**
 * Compares the trial copies of the runs that readers miss. One that fails proves little, since the
 * PCs that tried may be the ill ones. But it does if another succeeds meanwhile, among other PCs,
 * or if readers on two floors have missed the run. If each of two floors misses runs that nobody
 * can copy, waiting will tell no more, and the floor that last finished a task is believed.
 */
final class ControlledTrials {
  private static final long MEMORY_MILLIS = 120_000;

  private static final class MissedRun {
    final List<Session> firstHolders;
    final Set<String> readersFloors = new HashSet<>();
    long missedAt;

    /** Of the last trial that ended. */
    Finding finding = Finding.PENDING;

    MissedRun(List<Session> firstHolders) {
      this.firstHolders = firstHolders;
    }
  }

  private final SchedulerContext context;
  private final Map<Long, MissedRun> runs = new LinkedHashMap<>();

  ControlledTrials(SchedulerContext context) {
    this.context = context;
  }

  void missed(long run, Session reader) {
    MissedRun missed =
        runs.computeIfAbsent(run, _ -> new MissedRun(context.store.presentHolders(run)));
    missed.missedAt = context.now();
    missed.readersFloors.add(reader.floor());
  }

  /** The runs that nobody could copy, and whose holders seem to be the cause. */
  List<Long> withheld(String lastSuccessOn) {
    runs.values().removeIf(run -> context.now() - run.missedAt > MEMORY_MILLIS);
    runs.keySet().removeIf(run -> context.store.presentHolders(run).isEmpty());
    Set<Session> sound = new HashSet<>();
    Set<String> thwartedFloors = new HashSet<>();
    runs.forEach(
        (run, missed) -> {
          Finding finding = context.store.tryCopy(run);
          missed.finding = finding == Finding.PENDING ? missed.finding : finding;
          if (missed.finding == Finding.NOT_COPIED) {
            thwartedFloors.addAll(missed.readersFloors);
          } else if (finding == Finding.COPIED) {
            context.store.presentHolders(run).stream()
                .filter(holder -> !missed.firstHolders.contains(holder))
                .forEach(sound::add);
          }
        });
    Predicate<Set<String>> believed =
        floors ->
            floors.size() > 1 || (thwartedFloors.size() > 1 && floors.contains(lastSuccessOn));
    return runs.entrySet().stream()
        .filter(run -> !sound.isEmpty() || believed.test(run.getValue().readersFloors))
        .map(Map.Entry::getKey)
        .filter(run -> context.store.tryCopy(run) == Finding.NOT_COPIED)
        .filter(run -> Collections.disjoint(sound, context.store.presentHolders(run)))
        .toList();
  }
}

package org.deskfarm.core.jobs.shuffle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.repair.TrialCopies;
import org.deskfarm.core.transfer.FetchPlanner;
import org.deskfarm.format.Replication;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;

/**
 * Finds a way round PCs that answer the leader but pass no data, once a task's backup stands as
 * still as its first attempt. The older one makes way for a backup on another floor. If that stands
 * still too, the fault is with the holders of the runs that neither could fetch, unless another PC
 * can copy those. If it succeeds while nothing moves on the first floor, the fault is that floor's.
 */
final class StalledFetchDetector {
  /** How long the job does without such PCs before it tries them again. */
  static final long DOUBT_MILLIS = 600_000;

  /** So many PCs of one floor are not ill by chance. */
  private static final int MANY_STUCK = 5;

  private record Reader(String peer, int band) {}

  /** The objects that a reader last asked for in vain. It names only so many. */
  private record Wants(List<Long> objects, boolean more) {
    boolean include(long object) {
      return more || objects.contains(object);
    }
  }

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Consumer<List<Session>> doubt;
  private final Consumer<List<Session>> shun;
  private final ControlledTrials trials;
  private final Map<Reader, Wants> wants = new HashMap<>();

  /** By floor, the PCs on which an attempt has been stuck since one last succeeded there. */
  private final Map<String, Set<String>> stuckOn = new HashMap<>();

  /** By reduce, when two attempts at it first stood still. */
  private final Map<TaskName, Long> stillSince = new HashMap<>();

  /** The runs that readers have missed, while other PCs try to copy them. */
  private final Set<Long> disputed = new LinkedHashSet<>();

  /** Some PCs there, or all, get no tasks, so it may have no reader to agree. */
  private final Set<String> doubtedFloors = new HashSet<>();

  /** The floor of the last attempt that succeeded. */
  private String lastSuccessOn = "";

  /**
   * {@code doubt} is told of PCs that have been found to pass no data, and {@code shun} of those
   * that should get no tasks, though their copies still count.
   */
  StalledFetchDetector(
      LoggedJob job,
      SchedulerContext context,
      Consumer<List<Session>> doubt,
      Consumer<List<Session>> shun) {
    this.job = job;
    this.context = context;
    this.doubt = doubt;
    this.shun = shun;
    trials = new ControlledTrials(context);
  }

  void wanted(String peer, int band, List<Long> objects) {
    if (!doubtedFloors.isEmpty()) {
      objects.stream().filter(run -> heldOnlyOn(doubtedFloors, run)).forEach(disputed::add);
    }
    var reader = new Reader(peer, band);
    if (objects.isEmpty()) {
      wants.remove(reader);
    } else {
      wants.put(reader, new Wants(objects, objects.size() >= FetchPlanner.MOST_WANTED));
    }
  }

  /**
   * Returns the attempts that must make way.
   *
   * @param excused those that wait for input which no other attempt could get either
   */
  List<Attempt> review(Collection<Attempt> attempts, Predicate<Attempt> excused) {
    long now = context.now();
    disputed.removeIf(this::judgeHolders);
    boolean nowhereToStore =
        context.store.outOfRoom() || context.sessionManager.present().size() < Replication.COPIES;
    Map<TaskName, List<Attempt>> byTask = new LinkedHashMap<>();
    for (Attempt attempt : List.copyOf(attempts)) {
      if (!context.sessionManager.settled()
          || excused.test(attempt)
          || (nowhereToStore && attempt.stage == Stage.STORING)) {
        attempt.excusedAt = now;
      } else if (!attempt.reported && attempt.stuck(now)) {
        byTask.computeIfAbsent(attempt.task, _ -> new ArrayList<>()).add(attempt);
        noteStuck(attempt);
      }
      if (attempt.task.hasRange() && attempt.stillMillis(now) > Attempt.STUCK_MILLIS / 2) {
        wantsOf(attempt).objects.forEach(run -> trials.missed(run, attempt.worker.session));
      }
    }
    trials.withheld(lastSuccessOn).forEach(disputed::add);
    List<Attempt> makingWay = new ArrayList<>();
    for (List<Attempt> rivals : byTask.values()) {
      if (rivals.size() > 1) {
        makingWay.add(rivals.getFirst());
        doubtHolders(rivals, now);
      }
    }
    // Those of a floor that has just been shunned are gone already.
    makingWay.retainAll(attempts);
    return makingWay;
  }

  /**
   * The PCs that the job should do without, now that this attempt has succeeded: those of a floor
   * where its rival is stuck, and has not been the only one.
   */
  List<Session> failingFloors(Attempt success, Collection<Attempt> attempts) {
    stillSince.remove(success.task);
    lastSuccessOn = success.worker.session.floor();
    stuckOn.remove(lastSuccessOn);
    doubtedFloors.remove(lastSuccessOn);
    if (stuckOn.isEmpty()) {
      return List.of();
    }
    Set<String> floors =
        attempts.stream()
            .filter(each -> each.task.equals(success.task) && each.stuck(context.now()))
            .map(each -> each.worker.session.floor())
            .filter(floor -> stuckOn.getOrDefault(floor, Set.of()).size() > 1)
            .collect(Collectors.toSet());
    return presentOn(floors);
  }

  /** A large floor that can't read its own runs is shunned, or backups would tour its PCs. */
  private void noteStuck(Attempt attempt) {
    String floor = attempt.worker.session.floor();
    Set<String> stuck = stuckOn.computeIfAbsent(floor, _ -> new HashSet<>());
    stuck.add(attempt.worker.name());
    if (stuck.size() >= MANY_STUCK
        && attempt.task.hasRange()
        && wantsOf(attempt).objects.stream().anyMatch(run -> heldOnlyOn(Set.of(floor), run))
        && floors(context.eligible.of(job)) > 1
        && doubtedFloors.add(floor)) {
      shun.accept(presentOn(Set.of(floor)));
    }
  }

  private List<Session> presentOn(Set<String> floors) {
    return context.sessionManager.present().stream()
        .filter(peer -> floors.contains(peer.floor()))
        .toList();
  }

  private void doubtHolders(List<Attempt> rivals, long now) {
    TaskName task = rivals.getFirst().task;
    if (!task.hasRange()) {
      return;
    }
    boolean overdue = now - stillSince.computeIfAbsent(task, _ -> now) >= DOUBT_MILLIS;
    Stream.concat(missedByAll(rivals), overdue ? missedByOne(rivals) : Stream.empty())
        .forEach(disputed::add);
  }

  /** Returns whether the matter is settled. */
  private boolean judgeHolders(long run) {
    TrialCopies.Finding finding = context.store.tryCopy(run);
    if (finding == TrialCopies.Finding.NOT_COPIED) {
      context.store.presentHolders(run).forEach(holder -> doubtedFloors.add(holder.floor()));
      doubt.accept(context.store.presentHolders(run));
    }
    return finding != TrialCopies.Finding.PENDING;
  }

  /** Nothing, unless they tried from two floors, or seem sound in an office of one. */
  private Stream<Long> missedByAll(List<Attempt> rivals) {
    List<Wants> all = rivals.stream().map(this::wantsOf).toList();
    boolean credible =
        rivals.stream().allMatch(each -> each.stage == Stage.FETCHING)
            && (floors(context.eligible.of(job)) > 1
                ? floors(rivals.stream().map(each -> each.worker).toList()) > 1
                : all.stream().noneMatch(this::blamesMost));
    return all.stream()
        .flatMap(each -> each.objects.stream())
        .filter(object -> credible && all.stream().allMatch(each -> each.include(object)));
  }

  /**
   * The last resort: one reader's word, from a floor that has stored output lately if it can be.
   */
  private Stream<Long> missedByOne(List<Attempt> rivals) {
    return rivals.stream()
        .filter(each -> !wantsOf(each).objects.isEmpty())
        .max(Comparator.comparing(each -> each.worker.session.floor().equals(lastSuccessOn)))
        .stream()
        .flatMap(each -> wantsOf(each).objects.stream());
  }

  private boolean heldOnlyOn(Set<String> floors, long run) {
    List<Session> holders = context.store.presentHolders(run);
    return !holders.isEmpty()
        && holders.stream().allMatch(holder -> floors.contains(holder.floor()));
  }

  private Wants wantsOf(Attempt reduce) {
    int band = job.shuffle.bandOf(reduce.task.getRange()).getNumber();
    return wants.getOrDefault(new Reader(reduce.worker.name(), band), new Wants(List.of(), false));
  }

  /** Such a reader is more likely to be ill than most of the office is. */
  private boolean blamesMost(Wants reader) {
    long blamed =
        reader.objects.stream()
            .flatMap(object -> context.store.presentHolders(object).stream())
            .distinct()
            .count();
    return 2 * blamed > context.sessionManager.present().size();
  }

  /** One, or more than one. */
  private static long floors(Collection<WorkerState> workers) {
    return workers.stream().map(worker -> worker.session.floor()).distinct().limit(2).count();
  }
}

package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.Planner.Search;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.Timing;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * Shares the office's slots between the running jobs: a free slot goes to the highest priority, and
 * there to the job with the fewest attempts; equals take turns. Running attempts are never
 * pre-empted.
 */
final class Scheduler {
  /** A new leader waits this long for peers to say what they are running and have gathered. */
  private static final long ADOPTION_MILLIS = 200;

  /**
   * A search far and wide that finds nothing has looked at all the waiting work. In a crowd, most
   * of which is idle at a job's end, only this many are allowed for each tick.
   */
  private static final int VAIN_SEARCHES = 16;

  /** A review looks at every peer and attempt, so above 1,000 peers not every tick has one. */
  private static final int PEERS_PER_REVIEW_MILLI = 10;

  private static final long LONGEST_REVIEW_GAP_MILLIS = 300;

  /** How many splits all jobs together may look up in one tick. */
  private static final int SURVEY_BUDGET = 15_000;

  /** Each split takes some microseconds to hand out, so the next pass gets the other peers. */
  private static final int SPLITS_PER_PASS = 5_000;

  private static final double LARGE_JOB_SHARE = 0.25;

  private static final Comparator<Run> FAIR =
      Comparator.<Run>comparingLong(run -> -(long) run.job.spec.getPriority())
          .thenComparingInt(Run::demand)
          .thenComparingLong(Run::servedAt);

  private final Office office;
  private final JobTable jobs;
  private final Runnable changed;
  private final Map<Long, Run> runs = new LinkedHashMap<>();

  /** Peers that may have room since the last pass. */
  private final Set<Hand> stirred = new LinkedHashSet<>();

  private final long startedAt;
  private long reviewedAt = Long.MIN_VALUE / 2;
  private boolean passDue;
  private int vainSearches;
  private int dealtSplits;

  /** {@code changed} is called whenever a record that the scheduler logged has been applied. */
  Scheduler(Office office, JobTable jobs, Runnable changed) {
    this.office = office;
    this.jobs = jobs;
    this.changed = changed;
    startedAt = office.now();
    follow();
  }

  @Nullable Run run(long job) {
    return runs.get(job);
  }

  /** Catches up with the log: starts running new jobs, and stops those that have ended. */
  void follow() {
    for (Run run : List.copyOf(runs.values())) {
      if (jobs.running(run.job.id()) == null) {
        runs.remove(run.job.id());
        run.close();
        Gazette.announce(run.job.story.status());
        stirAll();
      } else if (run.mapsJustCompleted()) {
        stirAll();
      }
    }
    for (Job job : jobs.running()) {
      if (!runs.containsKey(job.id())) {
        runs.put(job.id(), new Run(job, office, changed, this::stirAll));
        Gazette.announce(job.story.status());
        stirAll();
      }
    }
    office.store.shuffling(runs.values().stream().anyMatch(this::large));
  }

  void reported(Session session, Report report) {
    Hand hand = office.hand(session);
    if (hand == null) {
      // It has no slots now, whatever it had in an earlier session.
      report
          .getGatheringList()
          .forEach(each -> session.order(JobOrder.newBuilder().setForget(each.getJob()).build()));
      Stream.concat(
              report.getProgressList().stream().map(AttemptProgress::getAttempt),
              report.getDoneList().stream().map(AttemptDone::getAttempt))
          .forEach(id -> session.order(JobOrder.newBuilder().setRetire(id).build()));
      return;
    }
    boolean joining = report.getNumber() == 0;
    if (joining) {
      runs.values().forEach(run -> run.joined(hand));
    }
    for (Gather gather : report.getGatheringList()) {
      Run run = runs.get(gather.getJob());
      if (run == null) {
        hand.order(JobOrder.newBuilder().setForget(gather.getJob()));
      } else {
        run.gathered(hand, gather);
      }
    }
    for (AttemptProgress progress : report.getProgressList()) {
      Run run = runOf(progress.getJob(), progress.getAttempt(), hand);
      if (run != null) {
        run.progress(hand, progress, joining);
      }
    }
    for (AttemptDone done : report.getDoneList()) {
      Run run = runOf(done.getJob(), done.getAttempt(), hand);
      if (run != null) {
        run.done(hand, done, joining);
      }
    }
    stir(hand);
  }

  void left(Session session) {
    runs.values().forEach(run -> run.peerLeft(session));
    Hand hand = office.leave(session);
    if (hand != null) {
      stirred.remove(hand);
      runs.values().forEach(run -> run.left(hand));
    }
  }

  void tick() {
    vainSearches = 0;
    office.surveyBudget = SURVEY_BUDGET;
    if (adopted()) {
      runs.values().stream().sorted(FAIR).forEach(run -> run.planner.survey());
    }
    long gap = Math.min(office.hands().size() / PEERS_PER_REVIEW_MILLI, LONGEST_REVIEW_GAP_MILLIS);
    if (!runs.isEmpty() && adopted() && office.now() - reviewedAt >= gap) {
      reviewedAt = office.now();
      runs.values().stream().sorted(FAIR).forEach(Run::tick);
      stirAll();
    }
    runs.values().forEach(Run::publish);
  }

  /** This leader is deposed. */
  void close() {
    runs.values().forEach(run -> run.job.winners.watch(null));
    runs.clear();
  }

  private @Nullable Run runOf(long job, long attempt, Hand hand) {
    Run run = runs.get(job);
    if (run == null) {
      hand.retire(attempt);
    }
    return run;
  }

  /** Whether the job has work for a good part of the office, so that repair should yield to it. */
  private boolean large(Run run) {
    return LARGE_JOB_SHARE * office.slots()
        <= Math.max(run.job.splits.count(), run.job.winners.reduceTasks());
  }

  private boolean crowded() {
    return office.hands().size() >= Timing.CROWD;
  }

  private boolean adopted() {
    return office.now() - startedAt >= ADOPTION_MILLIS && !office.roster.crowdArriving();
  }

  private void stirAll() {
    List<Hand> hands = new ArrayList<>(office.hands());
    if (crowded()) {
      Collections.shuffle(hands, office.loop.random());
    }
    hands.forEach(this::stir);
  }

  /** However many events arrive together, they cause one pass. */
  private void stir(Hand hand) {
    stirred.add(hand);
    if (!passDue) {
      passDue = true;
      office.loop.execute(this::pass);
    }
  }

  private void pass() {
    passDue = false;
    dealtSplits = 0;
    long now = office.now();
    // A crowd is dealt with in turns, so that the leader is never deaf for long.
    List<Hand> hands = new ArrayList<>(stirred.stream().limit(Timing.CROWD).toList());
    hands.forEach(stirred::remove);
    stirred.stream().findFirst().ifPresent(this::stir);
    hands.retainAll(office.hands());
    List<Run> hungry = new ArrayList<>(runs.values());
    if (!adopted()) {
      return;
    }
    hungry.stream().filter(Run::leased).forEach(Run::layOutIfDue);
    hungry.removeIf(run -> !run.hasWork());
    if (hungry.isEmpty()) {
      return;
    }
    hands.removeIf(hand -> hand.session.quiet(now) || !office.store.reconciled(hand.session));
    hands.sort(Comparator.comparingInt(hand -> hand.load(now)));
    hungry.sort(FAIR);
    boolean shared = hungry.size() > 1;
    // A job on its own gives every peer its local work before any peer fetches. Among several, the
    // job whose turn it is comes first, or one with its input everywhere would take every slot.
    if (!shared) {
      fill(hands, hungry, List.of(Search.LOCAL), 1, now);
    }
    fill(hands, hungry, List.of(Search.LOCAL, Search.ANYWHERE), 1, now);
    if (!shared) {
      fill(hands, hungry, List.of(Search.AHEAD), 2, now);
    }
  }

  /** Deals tasks round the peers, one at a time, up to {@code depth} for each slot. */
  private void fill(
      List<Hand> hands, List<Run> hungry, List<Search> searches, int depth, long now) {
    List<Hand> open = new ArrayList<>(hands);
    while (!open.isEmpty()) {
      open.removeIf(
          hand -> hand.load(now) >= depth * hand.slots() || !deal(hand, hungry, searches));
    }
  }

  private boolean deal(Hand hand, List<Run> hungry, List<Search> searches) {
    if (dealtSplits >= SPLITS_PER_PASS) {
      stir(hand);
      return false;
    }
    for (Run run : hungry) {
      for (Search search : searches) {
        boolean rationed = search == Search.ANYWHERE && crowded();
        if (rationed && vainSearches >= VAIN_SEARCHES) {
          continue;
        }
        TaskName task = run.leased() ? run.planner.next(hand, search) : null;
        vainSearches += rationed && task == null ? 1 : 0;
        if (task != null) {
          run.start(task, hand);
          dealtSplits += task.getSplitsCount();
          hungry.sort(FAIR);
          return true;
        }
      }
    }
    return false;
  }
}

package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.doubts.Doubts;
import org.deskfarm.core.jobs.layout.Backlog;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.Crossings;
import org.deskfarm.core.jobs.layout.LayoutPlanner;
import org.deskfarm.core.jobs.layout.MapSizer;
import org.deskfarm.core.jobs.layout.PeerBlocklist;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.layout.Sampler;
import org.deskfarm.core.jobs.layout.SplitIndex;
import org.deskfarm.core.jobs.shuffle.Homes;
import org.deskfarm.core.jobs.shuffle.RunExchange;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.Replication;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.BandMove;
import org.deskfarm.format.wire.DoubtedOutput;
import org.deskfarm.format.wire.KeySample;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of one job's remaining work, kept in step as attempts start and end. The
 * {@link TaskChooser} picks from it.
 */
final class Planner {

  /** A map this large was not sized for rebuilding, which reads up to 32 times as much. */
  private static final long UNREBUILT_BYTES = 600_000_000;

  /** Input that crosses so soon costs far less than reading a parity group for each chunk. */
  private static final double QUICK_IMPORT_SECONDS = 0.25;

  private static final int SLIGHT_PART = 4;

  private static final long SHUNNED_MILLIS = 10 * Attempt.STUCK_MILLIS;

  /** Splits that are looked up when a job begins; and in each tick, however busy. */
  private static final int FIRST_SURVEY = 5_000;

  private static final int LEAST_SURVEY = 500;

  /** So many times as much while the job only waits to see who comes, and has nothing to deal. */
  private static final int IDLE_SURVEYS = 4;

  /** A new leader adopts thousands of maps at once, and judges a long one by its first splits. */
  private static final int SPLITS_WEIGHED_IF_ADOPTED = 8;

  /** An output that would take the trunk longer gets its copy on another floor after the commit. */
  private static final double PROMPT_CROSSING_SECONDS = 10;

  final RunExchange exchange;
  final DueMerges merges;
  final Sampler sampler;
  final PurityCheck purity;
  final RangeSizes sizes;
  final MapSizer sizer;
  final JobCrew crew;
  final TaskClaims claims;
  final Doubts doubts;
  final MapLeases leases;
  private final ScarceMaps scarceMaps;
  final SplitIndex index;
  final Homes homes;
  final Bands bands;
  final RebuildLimit rebuildLimit;
  final MapPlanner maps;
  final ReducePlanner reduces;
  final Backups backups;
  final PeerBlocklist blocklist = new PeerBlocklist();
  final FailureClassifier failures;
  final TaskCosts costs;
  final Speculator speculator;
  final AttemptQuota quota;
  final UrgentTasks urgent;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Crossings crossings;
  private final LayoutPlanner layouts;
  private final Paces<WorkerState> paces = new Paces<>();
  private final long startedAt;
  private Backlog backlog;
  private long progressedAt;

  Planner(LoggedJob job, SchedulerContext context, RunExchange.Crew ofExchange) {
    this.job = job;
    this.context = context;
    crew = new JobCrew(job, context, blocklist);
    backlog = new Backlog(job);
    index = new SplitIndex(job, context);
    // A new leader knows no holder yet, and would look through every split's parity.
    index.survey(backlog, context.sessionManager.crowdRushing() ? 0 : FIRST_SURVEY);
    bands = new Bands(job, context, index.zones);
    bands.review(crew.onDuty(context.eligible.of(job)));
    sizer = new MapSizer(job, context);
    sizes = new RangeSizes(job);
    sampler = new Sampler(job, context, index);
    purity = new PurityCheck(job, context, index);
    crossings = new Crossings(job, context, index.zones);
    layouts = new LayoutPlanner(job, context, index, bands.influx);
    rebuildLimit =
        new RebuildLimit(split -> job.splits.bytes(split) > 0 && index.holders(split).isEmpty());
    maps = new MapPlanner(job, context, index, bands, sizer, crossings, rebuildLimit);
    exchange = RunExchange.open(job, context, bands, sizes, ofExchange);
    homes = exchange.homes();
    claims = new TaskClaims(job, homes, index, maps, () -> backlog);
    costs = new TaskCosts(job, context, index, bands, blocklist, crew::onDuty);
    failures = new FailureClassifier(job, context, blocklist);
    doubts = new Doubts(job.spec.getProgram());
    job.winners
        .all()
        .filter(winner -> winner.getKeptFrom() == 0)
        .forEach(
            winner -> {
              failures.succeeded(winner.getTask(), winner.getPeer());
              doubts.given(winner.getTask(), winner.getPeer());
            });
    speculator = new Speculator(sizer, this::bytes);
    quota = new AttemptQuota(job.id(), speculator, this::bytes);
    leases = new MapLeases(job.id(), context, speculator::mapsAreShort);
    scarceMaps = new ScarceMaps(leases, split -> index.holders(split).size());
    merges = new DueMerges(job);

    reduces =
        new ReducePlanner(job, context, homes, merges, sizes, costs, speculator, crossings, paces);
    backups = new Backups(job, context, bands, crossings, costs, speculator);
    urgent = new UrgentTasks(job, context, this);
    job.doubts.all().forEach(this::recall);
    doubts.left().forEach(this::expel);
    startedAt = context.now();
    progressedAt = startedAt;
  }

  /** Of two doubted maps that share a split only one is held, or each would wait for the other. */
  private void recall(DoubtedOutput output) {
    doubts.take(output);
    TaskName task = output.getTask();
    if (!output.getSettled() && job.winners.open(task) && (task.hasRange() || isPending(task))) {
      claims.hold(task);
    }
  }

  /** The layout to log, once any sample is in and the peers that will work are known. */
  @Nullable ShuffleLayout dueLayout() {
    if (job.shuffle.laidOut() || context.eligible.of(job).isEmpty() || !sampler.finished()) {
      return null;
    }
    sampler.expansion().ifPresent(sizer::sampled);
    double shuffleBytes = sizer.expansion() * job.history.inputBytes();
    return layouts.awaitsWokenPcs(shuffleBytes)
        ? null
        : layouts.plan(sampler.boundaries(), shuffleBytes);
  }

  Backlog backlog() {
    return backlog;
  }

  /** Since a task last succeeded. */
  long lullMillis() {
    return context.now() - progressedAt;
  }

  boolean awaitsWokenPcs() {
    return layouts.waits() || exchange.awaitsWokenPcs();
  }

  void laidOut() {
    backlog = new Backlog(job);
    bands.review(crew.onDuty(context.eligible.of(job)));
    exchange.laidOut();
  }

  @Nullable BandMove dueMove() {
    long now = context.now();
    return bands.dueMove(
        now - startedAt, worker -> blocklist.banned(worker.name(), now + Timing.NAP_MILLIS));
  }

  /** The ledger has taken this task in, or put it out. */
  void changed(TaskName task) {
    if (task.hasRange()) {
      merges.changed(task.getRange());
    } else {
      backlog.refresh(task);
      index.returned(task, backlog);
    }
  }

  void left(WorkerState worker) {
    leases.left(worker);
    failures.left(worker);
    costs.left(worker);
    paces.left(worker);

    exchange.left(worker, slackMillis());
  }

  /** The job gives the peer no more work, unless it has no other. */
  void distrust(String peer, long until) {
    blocklist.ban(peer, until);
  }

  /** The job gives the peer no more work, even if it has no other. */
  void expel(String peer) {
    blocklist.expel(peer);
  }

  void joined(WorkerState worker) {
    index.invalidate();
    index.joined(worker.session);
  }

  void peerLeft(Session peer) {
    index.invalidate();
    index.left(peer);
  }

  /** How long the pending and the leased maps will take at least. */
  long slackMillis() {
    return (long) (1000 * maps.secondsLeft(backlog) + leases.millisForAll());
  }

  /** From the maps that have yet to start. 0 while there is nothing to go by. */
  double shuffleBytesToCome() {
    return !sizer.expansionKnown()
        ? 0
        : Tasks.bands(job.shuffle.allBands())
            .mapToDouble(
                band ->
                    sizer.expansion() * job.shuffle.share(1 << band) * backlog.pendingWeight(band))
            .sum();
  }

  /** Whether the job's output should get all its first copies on its writers' floors. */
  boolean outputStays() {
    long bytes = job.spec.getReducers() > 0 ? job.history.shuffleBytes() : job.history.inputBytes();
    return crossings.seconds((double) bytes / Replication.COPIES) > PROMPT_CROSSING_SECONDS;
  }

  /** False if {@link TaskChooser#next} is sure to find nothing, for any peer. */
  boolean hasWork() {
    return job.shuffle.laidOut()
        ? !backlog.isEmpty()
            || hasUrgentWork()
            || backups.count() > 0
            || (reducing() && !job.winners.complete())
        : sampler.hasWork();
  }

  boolean hasUrgentWork() {
    return urgent.any() || purity.hasWork();
  }

  /** Whether a map is waiting to start. */
  boolean wantsMap() {
    return !backlog.isEmpty() || claims.urgent().anyMatch(task -> !task.hasRange());
  }

  /** About how many more slots the job could use at once. */
  int waitingTasks() {
    if (!job.shuffle.laidOut()) {
      return sampler.hasWork() ? job.splits.count() : 0;
    }
    return backlog.size()
        + claims.retries.size()
        + claims.reruns.size()
        + backups.count()
        + (reducing() ? homes.unclaimed() : 0);
  }

  /** About how many tasks have yet to start. */
  int tasksLeft() {
    return backlog.size() + leases.all().size() + homes.unclaimed();
  }

  /** Until an attempt has computed, as far as that can be told. */
  double millisLeft(Attempt attempt) {
    return speculator.millisLeft(attempt, attempt.asOf(context.now()));
  }

  /** Whether a job of higher priority has work for the whole office. */
  boolean yielding() {
    return crossings.yielding;
  }

  void yielding(boolean yielding) {
    crossings.yielding = yielding;
  }

  /**
   * A band's reduces may start before the other bands' last maps have ended. With a kept base they
   * start before any has, and fetch it meanwhile.
   */
  boolean reducing() {
    boolean anyBandMapped = job.kept.hasBase();
    for (int band = 0; job.shuffle.allBands() >> band != 0; band++) {
      anyBandMapped |= job.winners.mapsComplete(band);
    }
    return anyBandMapped && backlog.isEmpty() && !exchange.awaitsWokenPcs();
  }

  /** Whether nobody has any part of this map. */
  boolean isPending(TaskName map) {
    int mask = job.shuffle.bandsOf(map);
    return !map.hasRange()
        && map.getSplitsList().stream().allMatch(split -> (backlog.pending(split) & mask) == mask);
  }

  /**
   * Whether a task that was just found for a busy peer goes into its lease. A rebuild begins at
   * once.
   */
  boolean suitsLease(TaskName task) {
    return !task.hasRange() && !maps.choseToRebuild(task);
  }

  boolean mapsAreShort() {
    return speculator.mapsAreShort();
  }

  /** How many maps such as this one a slot may have under way. */
  int window(Attempt map) {
    return quota.window(map);
  }

  /**
   * Whether the job is soon gone, or wants so few slots that it can have them between another's
   * maps.
   */
  boolean slight(long slotsWanted) {
    return sizer.passing() || SLIGHT_PART * slotsWanted <= context.slots();
  }

  /** An {@code adopted} attempt was started by an earlier leader. */
  void started(Attempt attempt, boolean adopted) {
    TaskName task = attempt.task;
    WorkerState worker = attempt.worker;
    if (task.getCheck()) {
      purity.started(task);
      return;
    } else if (task.getSample()) {
      sampler.started(task);
      return;
    }
    claims.claim(task);
    doubts.given(task, worker.name());
    backups.started(task);
    if (task.hasRange()) {
      reduces.started(attempt);
      return;
    }
    int count = task.getSplitsCount();
    List<Integer> weighed =
        task.getSplitsList()
            .subList(0, adopted ? Math.min(count, SPLITS_WEIGHED_IF_ADOPTED) : count);
    attempt.weight = weighed.stream().mapToLong(backlog::weight).sum() * count / weighed.size();
    attempt.crossingBytes = maps.crossingBytes(task, attempt.weight, worker);
    attempt.foreign = !costs.near(worker, task);
    attempt.localBytes = index.bytesOnMachineOf(weighed, worker) * count / weighed.size();
    if (attempt.leased) {
      // Or all the maps of its first lease would be as small as its second.
      sizer.finishedOn(worker.session);
    }
    crossings.started(attempt);
    rebuildLimit.started(task);
  }

  String zoneOf(WorkerState worker) {
    return index.zones.of(worker);
  }

  /** Whether the attempt should rebuild its input on its own floor, where that can be done. */
  boolean rebuilds(Attempt attempt) {
    return attempt.foreign
        && (maps.choseToRebuild(attempt.task)
            || (attempt.weight < UNREBUILT_BYTES
                && crossings.seconds(zoneOf(attempt.worker), (double) attempt.weight)
                    > QUICK_IMPORT_SECONDS));
  }

  void ended(Attempt attempt) {
    if (attempt.task.getCheck()) {
      purity.ended(attempt.task);
    } else if (attempt.task.getSample()) {
      sampler.ended();
    } else {
      if (doubts.isOpen(attempt.task) && job.winners.open(attempt.task)) {
        claims.retry(attempt);
      }
      claims.release(attempt.task);
      backups.ended(attempt);
    }
  }

  void succeeded(Attempt attempt, AttemptDone done) {
    TaskOutput output = done.getResult().getOutput();
    if (!attempt.task.hasRange()) {
      long weight = attempt.weight;
      sizer.mapFinished(attempt.worker.session, weight, output, done.getTimes().getRunMillis());
      output.getRunsList().forEach(sizes::add);
      leases.finished(attempt, done.getTimes(), window(attempt));
      if (maps.crossingBytes(attempt.task, weight, attempt.worker) > 0) {
        crossings.finished(attempt, done.getTimes());
      } else {
        crossings.finishedAtHome(done.getTimes());
      }
    }
    failures.succeeded(attempt.task, attempt.worker.name());
    if (claims.retries.isEmpty()) {
      context.eligible.succeeded(job, attempt.worker);
    }
    if (!attempt.leased) {
      sizer.finishedOn(attempt.worker.session);
    }
    costs.finished(attempt.worker, attempt.task);
    speculator.finished(attempt, done.getTimes());
    paces.finished(
        attempt.worker,
        attempt.task.hasRange(),
        bytes(attempt),
        done.getTimes().getRunMillis(),
        context.slots());
    progressedAt = context.now();
  }

  void sampled(Attempt attempt, KeySample sample) {
    sampler.reported(sample, backlog.weight(attempt.task));
  }

  /** The task is held together and retried first, elsewhere, so that a broken job fails fast. */
  FailureClassifier.Verdict failed(Attempt attempt, TaskResult result, Collection<Attempt> all) {
    boolean contested = claims.contested(attempt.task);
    if (!attempt.task.getCheck()) {
      claims.retry(attempt);
    }
    return failures.weigh(attempt, result, contested, () -> backups.failed(attempt, all));
  }

  /** If the input is there for others, this peer can't get it, and would only fail again. */
  void gaveUp(Attempt attempt) {
    if (urgent.runnable(attempt.task)) {
      blocklist.gaveUp(Tasks.key(attempt.task), attempt.worker.name());
      claims.retry(attempt);
    }
  }

  /** It stood still, so other peers are offered its task first. */
  void madeWay(Attempt attempt) {
    blocklist.gaveUp(Tasks.key(attempt.task), attempt.worker.name());
  }

  /** The same, and so are all other tasks for a while, since each would stop the job as long. */
  void heldUpTheJob(Attempt attempt) {
    madeWay(attempt);
    distrust(attempt.worker.name(), context.now() + SHUNNED_MILLIS);
  }

  /** Looks up where some more of the input is. */
  void survey() {
    int budget = Math.max(LEAST_SURVEY, context.surveyBudget);
    context.surveyBudget -= index.survey(backlog, layouts.waits() ? IDLE_SURVEYS * budget : budget);
  }

  /** Looks again at which outputs must be made again, and who is late. */
  void review(Collection<Attempt> attempts, List<TaskName> lost, Predicate<Attempt> excused) {
    Set<WorkerState> fit = crew.review();
    bands.review(crew.onDuty(fit));
    if (!job.shuffle.laidOut()) {
      return;
    }
    maps.review(backlog);
    crossings.review(attempts, leases.all());
    reduces.review(attempts);
    scarceMaps.review(context.store.departureRate());
    rebuildLimit.review(attempts, context.slots(), context.store.departureRate());
    homes.review(
        new Homes.Outlook(
            fit,
            crew.onDuty(fit),
            !backlog.isEmpty(),
            maps.farFromItsEnd(),
            slackMillis(),
            reduces.usualMillis(),
            paces::slowness,
            paces::knows,
            costs::isCold));
    claims.review(attempts, lost);
    // A passing job is as slow as its slowest task, and short maps make way with no work lost.
    boolean cloned = context.fullOfShortMaps && sizer.passing();
    backups.review(attempts, lost, excused, claims::doubled, doubts::isOpen, cloned);
    costs.offer(
        Stream.concat(claims.reruns.stream(), backups.wanted()).toList(),
        Stream.concat(claims.reruns.stream(), claims.retries.stream()).toList());
  }

  /** The splits that the job needs and can't read: some of them, and how many more there are. */
  record Stranded(List<Integer> splits, int more) {}

  Stranded stranded() {
    List<Integer> stranded = new ArrayList<>(index.someStranded());
    int more = index.strandedCount() - stranded.size();
    stranded.addAll(purity.stranded());
    for (Collection<TaskName> tasks : List.of(claims.retries, claims.reruns)) {
      for (TaskName task : tasks) {
        task.getSplitsList().stream().filter(s -> !index.readable(s)).forEach(stranded::add);
      }
    }
    return new Stranded(stranded, more);
  }

  private long bytes(Attempt attempt) {
    return attempt.task.hasRange() ? sizes.bytes(attempt.task.getRange()) : attempt.weight;
  }
}

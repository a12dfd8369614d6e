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
import org.deskfarm.format.wire.KeySample;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.jspecify.annotations.Nullable;

/** Chooses which of one job's tasks a peer should run next. */
final class Planner {
  /** What the scheduler is looking for; it tries them in this order. */
  enum Search {
    /** For a free slot: work that is urgent, or whose input is on the peer. */
    LOCAL,
    /** For a slot that found none: anything that would bring the end nearer. */
    ANYWHERE,
    /** For a peer that holds a lease, and so never has a free slot: what must go before that. */
    URGENT,
    /** For a busy peer: a map to lease, or a short reduce to queue. */
    AHEAD
  }

  /** A map this large was not sized for rebuilding, which reads up to 32 times as much. */
  private static final long UNREBUILT_BYTES = 600_000_000;

  /** Input that crosses so soon costs far less than reading a parity group for each chunk. */
  private static final double QUICK_IMPORT_SECONDS = 0.25;

  private static final long STILL_REBUILD_MILLIS = 5_000;
  private static final int SLIGHT_PART = 4;
  private static final int MOST_RERUNS_PER_SLOT = 4;

  /** Splits that are looked up when a job begins; and in each tick, however busy. */
  private static final int FIRST_SURVEY = 5_000;

  private static final int LEAST_SURVEY = 500;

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
  final SmallJobRules small;

  final TaskClaims claims;
  final Doubts doubts;
  final MapLeases leases;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final SplitIndex index;
  private final Homes homes;
  private final Bands bands;
  private final Crossings crossings;
  private final LayoutPlanner layouts;
  private final RebuildLimit rebuildLimit;
  private final MapPlanner maps;
  final ReducePlanner reduces;
  private final Paces<WorkerState> paces = new Paces<>();
  final Backups backups;
  private final PeerBlocklist blocklist = new PeerBlocklist();
  final FailureClassifier failures;
  private final TaskCosts costs;
  private final Speculator speculator;
  private final AttemptQuota quota;
  private final VainLooks vainLooks = new VainLooks();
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
    small = new SmallJobRules(job, context, sizer);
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
    merges = new DueMerges(job);

    reduces =
        new ReducePlanner(job, context, homes, merges, sizes, costs, speculator, crossings, paces);
    backups = new Backups(job, context, bands, crossings, costs, speculator);
    startedAt = context.now();
    progressedAt = startedAt;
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

  /** False if {@link #next} is sure to find nothing, for any peer. */
  boolean hasWork() {
    return job.shuffle.laidOut()
        ? !backlog.isEmpty()
            || !claims.retries.isEmpty()
            || !claims.reruns.isEmpty()
            || backups.count() > 0
            || purity.hasWork()
            || (reducing() && !job.winners.complete())
        : sampler.hasWork();
  }

  /** How many tasks a slot may have at once, while more lost maps are due than there are slots. */
  int rerunsPerSlot() {
    return !mapsAreShort()
        ? 1
        : Math.min(
            MOST_RERUNS_PER_SLOT, 1 + 2 * claims.reruns.size() / Math.max(1, context.slots()));
  }

  boolean hasUrgentWork() {
    return !claims.retries.isEmpty() || !claims.reruns.isEmpty() || purity.hasWork();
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

  @Nullable TaskName next(WorkerState worker, Search search) {
    long now = context.now();
    if (blocklist.barred(worker.name(), now)) {
      return null;
    } else if (!crew.onDuty(worker)) {
      return search == Search.LOCAL && job.shuffle.laidOut() ? forReserve(worker) : null;
    } else if (!job.shuffle.laidOut()) {
      return search == Search.AHEAD || search == Search.URGENT
          ? null
          : sampler.next(worker, backlog, search == Search.LOCAL);
    }
    if (search == Search.LOCAL || search == Search.URGENT) {
      TaskName urgent = urgent(worker, _ -> true);
      if (urgent == null && crew.trusted(worker.name(), now)) {
        urgent = purity.next(worker);
      }
      if (urgent != null || search == Search.URGENT) {
        return urgent;
      }
    }
    if (search == Search.AHEAD && !reducing()) {
      return forLease(worker, now);
    } else if (leases.heldBy(worker)
        && leases.countOf(worker) + worker.load(now) >= worker.slots()) {
      return null;
    }
    // Reduces may be waiting for the very maps that are pending or late, so they keep neither out.
    if (search == Search.ANYWHERE && reducing() && crew.trusted(worker.name(), now)) {
      TaskName map = backup(worker, late -> !late.task.hasRange());
      if (map != null) {
        return map;
      }
    }
    if (quota.isFilled(worker, reducing()) || !crew.trusted(worker.name(), now)) {
      return null;
    }
    if (search == Search.ANYWHERE && quota.portIsBusy(worker, reducing())) {
      return null;
    }
    TaskName task =
        reducing() ? reduce(worker, search, now - progressedAt) : map(worker, search, now);
    if (task != null || search != Search.ANYWHERE) {
      return task;
    }
    task = backup(worker, this::holdsJobUp);
    // A zone whose band is mapped, and that can't help with the others, needn't wait for them.
    return task == null
            && !reducing()
            && isMapped(bands.of(worker))
            && !quota.isFilled(worker, true)
        ? reduce(worker, Search.LOCAL, 0)
        : task;
  }

  private @Nullable TaskName reduce(WorkerState worker, Search search, long lullMillis) {
    return !job.kept.hasBase() && !reduces.areQueued() && quota.hasEnoughLongReduces(worker)
        ? null
        : reduces.next(worker, search, lullMillis);
  }

  private @Nullable TaskName forLease(WorkerState worker, long now) {
    return leases.wantsMore(worker, pendingPerSlot(worker))
            && crew.trusted(worker.name(), now)
            && !quota.isBehindWithStoring(worker)
        ? map(worker, Search.AHEAD, now)
        : null;
  }

  /** The weight of the pending maps for each slot of the peer's zone. */
  private double pendingPerSlot(WorkerState worker) {
    int own = bands.of(worker);
    double least = Double.POSITIVE_INFINITY;
    for (int mask = own == 0 ? bands.all() : own; mask != 0; mask &= mask - 1) {
      int band = Integer.numberOfTrailingZeros(mask);
      least = Math.min(least, (double) backlog.pendingWeight(band) / bands.slots(band));
    }
    return least;
  }

  /** Whether the map's input must be rebuilt from parity. */
  boolean hasNoHolder(TaskName map) {
    return rebuildLimit.rebuilds(map);
  }

  /** Whether nobody has any part of this map. */
  boolean isPending(TaskName map) {
    int mask = job.shuffle.bandsOf(map);
    return !map.hasRange()
        && map.getSplitsList().stream().allMatch(split -> (backlog.pending(split) & mask) == mask);
  }

  List<Attempt> surplusLeases() {
    return leases.surplus(this::pendingPerSlot);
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

  private boolean isMapped(int mask) {
    return !job.kept.hasBase() && Tasks.bands(mask).anyMatch(job.winners::mapsComplete);
  }

  /**
   * Slots idle behind a full link. A sleeper's map would be fetched across it, though it will soon
   * be back in the backlog.
   */
  private boolean holdsJobUp(Attempt late) {
    return !maps.farFromItsEnd() || late.stuck(context.now());
  }

  /**
   * Whether the job is soon gone, or wants so few slots that it can have them between another's
   * maps.
   */
  boolean slight(int demand) {
    return small.passing() || SLIGHT_PART * ((long) demand + waitingTasks()) <= context.slots();
  }

  /** Whether this is a passing job, and some of its next tasks' input is on the peer. */
  boolean prefers(WorkerState worker) {
    return small.passing()
        && crew.onDuty(worker)
        && (backlog.isEmpty() ? homes.isHome(worker) : index.anyNear(worker));
  }

  /** False if {@link #next} is sure to find nothing that this peer has room for. */
  boolean mayHaveWorkFor(WorkerState worker) {
    return (crew.onDuty(worker)
            || reducing()
            || backups.count() > 0
            || blocklist.anyFailure()
            || purity.anyFailure())
        && (leases.measured(worker)
            || (reducing() && reduces.areQueued())
            || worker.load(context.now()) < rerunsPerSlot() * worker.slots()
            || prefers(worker));
  }

  /** Only what it has gathered, and what needs another peer than those on duty. */
  private @Nullable TaskName forReserve(WorkerState worker) {
    TaskName task = blocklist.anyFailure() ? urgent(worker, costs::hasFailed) : null;
    if (task != null || !crew.trusted(worker.name(), context.now())) {
      return task;
    }
    task = purity.anyFailure() ? purity.next(worker) : null;
    task = task == null && reducing() ? reduces.next(worker, Search.LOCAL, 0) : task;
    String zone = zoneOf(worker);
    return task != null
        ? task
        : backup(
            worker,
            late ->
                zoneOf(late.worker).equals(zone)
                    && crew.onDuty(late.worker)
                    && bands.slots(zone) <= late.worker.slots());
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
    if (runnable(attempt.task)) {
      blocklist.gaveUp(Tasks.key(attempt.task), attempt.worker.name());
      claims.retry(attempt);
    }
  }

  /** The busy PCs that some task waits for, because a failure on any other would end the job. */
  List<String> awaitedForLastTries() {
    return claims.retries.stream()
        .filter(costs::hasWaitedAWhile)
        .limit(1)
        .flatMap(
            task ->
                context.eligible.of(job).stream()
                    .flatMap(worker -> costs.awaitedForLastTry(worker, task).stream()))
        .distinct()
        .toList();
  }

  /** It stood still, so other peers are offered its task first. */
  void madeWay(Attempt attempt) {
    blocklist.gaveUp(Tasks.key(attempt.task), attempt.worker.name());
  }

  /** Looks up where some more of the input is. */
  void survey() {
    context.surveyBudget -= index.survey(backlog, Math.max(LEAST_SURVEY, context.surveyBudget));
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
    backups.review(attempts, lost, excused, claims::doubled, small.cloned());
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

  private @Nullable TaskName urgent(WorkerState worker, Predicate<TaskName> wanted) {
    if (claims.reruns.isEmpty() && claims.retries.isEmpty()) {
      return null;
    }
    return claims
        .urgent()
        .filter(
            task ->
                claims.retries.contains(task)
                    ? rebuildLimit.admits(task)
                    : rebuildLimit.admitsRerun(task))
        .filter(task -> wanted.test(task) && isFor(worker, task) && runnable(task))
        .findFirst()
        .orElse(null);
  }

  private boolean isFor(WorkerState worker, TaskName urgent) {
    String ruledOut = doubts.ruledOut(urgent);
    return ruledOut == null ? costs.cheapest(worker, urgent) : !ruledOut.equals(worker.name());
  }

  private boolean runnable(TaskName task) {
    return task.getSplitsList().stream().allMatch(index::readable)
        && !job.winners.awaitsSegments(task);
  }

  private long bytes(Attempt attempt) {
    return attempt.task.hasRange() ? sizes.bytes(attempt.task.getRange()) : attempt.weight;
  }

  private @Nullable TaskName map(WorkerState worker, Search search, long now) {
    return switch (search) {
      case LOCAL, AHEAD, URGENT ->
          vainLooks.unlessResting(
              worker, backlog.size(), context.slots(), now, () -> maps.local(worker, backlog));
      case ANYWHERE ->
          small.waitsForHolders()
              ? null
              : maps.remote(
                  worker,
                  backlog,
                  Math.max(speculator.maps.meanMillis(), now - progressedAt) / 1000.0);
    };
  }

  /** A second rebuild would only slow the first down, unless that is getting nowhere. */
  private boolean mayDouble(Attempt late) {
    long now = context.now();
    return !rebuildLimit.rebuilds(late.task)
        || (rebuildLimit.hasRoom()
            && (late.worker.session.late(now) || late.stillMillis(now) > STILL_REBUILD_MILLIS));
  }

  private @Nullable TaskName backup(WorkerState worker, Predicate<Attempt> wanted) {
    return backups.next(
        worker,
        late ->
            wanted.test(late)
                && (!late.task.hasRange() || reduces.mayHelp(worker, context.now() - progressedAt))
                && !worker.name().equals(doubts.ruledOut(late.task))
                && mayDouble(late)
                && (late.replaces != 0 || job.winners.open(late.task))
                && (!claims.contested(late.task) || backups.unbacked(late.task)),
        this::runnable);
  }
}

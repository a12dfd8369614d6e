package org.deskfarm.core.node;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.deskfarm.core.env.TaskMemory;
import org.deskfarm.core.env.Timing;
import org.deskfarm.format.BoundaryPacking;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.PackedBoundaries;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * A peer's attempts: which of them have its slots and memory, and what the leader has yet to hear.
 * Attempts outlive sessions, and a result is kept until some leader retires it.
 */
public final class TaskSlots {
  /** A leased map that has been fetching for less is as good as unbegun. */
  private static final long PROMPT_FETCH_MILLIS = 500;

  /** As long as an idle worker stays. */
  private static final long WARM_MILLIS = 120_000;

  final SlotMeter meter;

  private final LongSupplier clock;
  private final Work work;
  private final Runnable news;
  private final Map<Long, Ticket> tickets = new LinkedHashMap<>();
  private final HeldMaps held = new HeldMaps();
  private final Map<Long, Gather> jobs = new LinkedHashMap<>();
  private final Set<Ticket> unreported = new LinkedHashSet<>();

  /** By job. The leader sends them with the first map only. */
  private final Map<Long, PackedBoundaries> boundaries = new HashMap<>();

  private int slots;
  private int freeSlots;
  private long memoryAllowance;
  private long memoryInUse;
  private long warmSince;
  private long leaderHeardAt;
  private long workedAt = Long.MIN_VALUE / 2;

  /** {@code news} is called when there is something that shouldn't wait for the next heartbeat. */
  TaskSlots(int slots, long memoryAllowance, LongSupplier clock, Work work, Runnable news) {
    this.clock = clock;
    this.work = work;
    this.news = news;
    this.slots = slots;
    freeSlots = slots;
    this.memoryAllowance = memoryAllowance;
    meter = new SlotMeter(clock, work.sensors(), slots, memoryAllowance);
  }

  /** Stops every attempt, and has this many slots and this much memory from now on. */
  void reset(int count, long memoryAllowance) {
    // No queued attempt may start in the place of one that is stopped.
    this.memoryAllowance = -1;
    held.clear();
    List.copyOf(tickets.keySet()).forEach(this::retire);
    // The leader sends a peer without slots no orders about jobs, not even to forget them.
    if (count == 0) {
      List.copyOf(jobs.keySet()).forEach(this::forget);
    }
    freeSlots += count - slots;
    slots = count;
    meter.resize(count, memoryAllowance);
    this.memoryAllowance = memoryAllowance;
  }

  /** For a task that takes no slot. It gets none that an attempt with a slot is waiting for. */
  boolean borrowMemory(long bytes) {
    boolean spare =
        slots > 0
            && memoryInUse + bytes <= memoryAllowance
            && (freeSlots <= 0 || tickets.values().stream().noneMatch(Ticket::queued));
    memoryInUse += spare ? bytes : 0;
    return spare;
  }

  void returnMemory(long bytes) {
    memoryInUse -= bytes;
    grantSlots();
  }

  boolean busy() {
    return !jobs.isEmpty() || !tickets.isEmpty() || !held.isEmpty();
  }

  /** Only between sessions, or the leader would wait for those maps. */
  void dropLeases() {
    held.clear();
  }

  void heardLeader() {
    leaderHeardAt = clock.getAsLong();
  }

  /** The leader gives their licences to others a little later. */
  void stopLicensedIfCutOff() {
    if (clock.getAsLong() - leaderHeardAt > Timing.LICENCE_MILLIS) {
      for (Ticket ticket : List.copyOf(tickets.values())) {
        if (ticket.licensed
            && ticket.result == null
            && ticket.progress.getStage() != Stage.STORING) {
          // It ends with no result, which a leader that is only slow must hear of.
          work.stop(ticket.progress.getAttempt());
        }
      }
    }
  }

  void obey(JobOrder order) {
    switch (order.getKindCase()) {
      case START -> accept(order.getStart());
      case HURRY -> held.hurry(order.getHurry());
      case RETIRE -> retire(order.getRetire());
      case GATHER -> {
        jobs.put(order.getGather().getJob(), order.getGather());
        work.gather(order.getGather());
      }
      case LISTING -> {
        takePartIn(order.getListing().getJob());
        work.listed(order.getListing());
      }
      case KEEP -> {
        takePartIn(order.getKeep().getName().getJob());
        work.keep(order.getKeep());
      }
      case FORGET -> forget(order.getForget());
      case KIND_NOT_SET -> {}
    }
  }

  /** Adds everything, for a new session. */
  void describeAll(Report.Builder report) {
    if (warm()) {
      report.setWarmMillis(clock.getAsLong() - warmSince);
    }
    report.addAllGathering(jobs.values());
    unreported.addAll(tickets.values());
    describe(report, true);
    held.describe(report);
  }

  void describeChanges(Report.Builder report) {
    describe(report, false);
  }

  /** A map's name lists hundreds of splits, and only a leader that must adopt it needs them. */
  private void describe(Report.Builder report, boolean named) {
    for (var each = unreported.iterator(); each.hasNext(); ) {
      Ticket ticket = each.next();
      if (ticket.asGoodAsUnbegun()) {
        if (named) {
          report.addLeased(ticket.describe().toBuilder().setTask(ticket.name));
        }
        continue;
      }
      each.remove();
      ticket.told = true;
      if (ticket.result == null) {
        AttemptProgress progress = ticket.describe();
        report.addProgress(named ? progress.toBuilder().setTask(ticket.name).build() : progress);
      } else {
        report.addDone(ticket.result);
      }
    }
    meter.describe(report, named);
  }

  private void accept(StartAttempt order) {
    long job = order.getTask().getJob();
    takePartIn(job);
    if (order.hasBoundaries()) {
      boundaries.put(job, order.getBoundaries());
    }
    if (order.getLeaseWindow() > 0) {
      held.add(order);
      beginHeld();
    } else {
      start(order);
    }
  }

  private void takePartIn(long job) {
    jobs.putIfAbsent(job, Gather.newBuilder().setJob(job).build());
  }

  private void beginHeld() {
    for (StartAttempt next = held.next(slots); next != null; next = held.next(slots)) {
      start(next);
    }
  }

  private void start(StartAttempt order) {
    var ticket = new Ticket(order);
    tickets.put(order.getTask().getAttempt(), ticket);
    if (ticket.memory <= memoryAllowance) {
      work.start(order, ticket);
    } else {
      var refusal = AttemptDone.newBuilder();
      refusal
          .getResultBuilder()
          .getFailureBuilder()
          .setBlame(TaskFailure.Blame.HOST)
          .setMessage(TaskMemory.objection(ticket.memory, memoryAllowance));
      ticket.close(refusal.build());
    }
  }

  private void retire(long attempt) {
    held.takeBack(attempt);
    Ticket ticket = tickets.remove(attempt);
    if (ticket != null) {
      unreported.remove(ticket);
      work.stop(attempt);
      grantSlots();
    }
  }

  private void forget(long job) {
    held.forget(job);
    boundaries.remove(job);
    meter.forget(job);
    if (jobs.remove(job) != null) {
      work.forget(job);
    }
  }

  private boolean warm() {
    return freeSlots < slots || clock.getAsLong() - workedAt < WARM_MILLIS;
  }

  private void grantSlots() {
    // Below zero, guests are sharing the slots.
    while (freeSlots > -slots) {
      Ticket next =
          tickets.values().stream()
              .filter(ticket -> ticket.queued() && (freeSlots > 0 || ticket.guest))
              .max(
                  Comparator.comparing((Ticket ticket) -> !ticket.ahead)
                      .thenComparingInt(ticket -> ticket.priority))
              .orElse(null);
      // A smaller task doesn't overtake, or a large one might never start.
      if (next == null || memoryInUse + next.memory > memoryAllowance) {
        return;
      }
      warmSince = warm() ? warmSince : clock.getAsLong();
      freeSlots--;
      memoryInUse += next.memory;
      next.hasSlot = true;
      next.enter(Stage.COMPUTING);
      next.compute.run();
    }
  }

  /** How the doing side tells of one attempt. To be called on the loop. */
  public final class Ticket {
    private final int priority;
    private final boolean ahead;
    private final boolean leased;
    private final boolean guest;
    private final boolean licensed;
    private final boolean unmeasured;
    private final long memory;
    private final TaskName name;
    private final PackedBoundaries packed;
    private final AttemptProgress.Builder progress;
    private final SlotMeter.Watch watch;
    private Runnable compute = () -> {};
    private boolean hasSlot;
    private boolean told;
    private long enteredAt = clock.getAsLong();
    private long steppedAt = enteredAt;
    private @Nullable AttemptDone result;

    private Ticket(StartAttempt order) {
      priority = order.getPriority();
      ahead = order.getAhead();
      guest = order.getGuest();
      licensed = order.getLicensed();
      leased = order.getLeaseWindow() > 0;
      unmeasured = order.getUnmeasured();
      memory = TaskMemory.need(order.getTask().getProgram());
      progress =
          AttemptProgress.newBuilder()
              .setAttempt(order.getTask().getAttempt())
              .setJob(order.getTask().getJob())
              .setReplaces(order.getReplaces());
      name = order.getName();
      watch = meter.begin(order);
      // A task that samples or checks has no boundaries, and may come between two maps.
      packed =
          order.getTask().getMap().getBandsCount() > 0 && !name.getSample()
              ? requireNonNull(boundaries.get(order.getTask().getJob()))
              : PackedBoundaries.getDefaultInstance();
    }

    /** Those of a map's ranges, which its order leaves out. */
    public List<Boundary> boundaries() {
      return BoundaryPacking.unpack(packed);
    }

    /** The order, as a worker needs it. */
    public StartAttempt withBoundaries(StartAttempt order) {
      if (packed.getStepsCount() == 0) {
        return order;
      }
      StartAttempt.Builder whole = order.toBuilder();
      whole.getTaskBuilder().getMapBuilder().addAllBoundaries(boundaries());
      return whole.build();
    }

    /** All the input that has arrived, and all the output that has been sent. */
    public void moved(long bytes) {
      progress.setMovedBytes(bytes);
      watch.moved();
      changed();
      // Until the leader hears that a reduce is waiting for pieces, it keeps the slot free.
      if (name.hasRange() && !told && progress.getStage() == Stage.FETCHING) {
        news.run();
      }
    }

    /** The output that has yet to be sent to other floors. */
    public void crossing(long bytes) {
      progress.setCrossingBytes(bytes);
      changed();
    }

    /** Whether its job's tasks leave their cores to others. It goes with the next news. */
    public void waiting(boolean waiting) {
      progress.setWaiting(waiting);
    }

    public void progress(double fraction, String status) {
      if ((float) fraction != progress.getFraction()) {
        steppedAt = clock.getAsLong();
      }
      progress.setFraction((float) fraction).setStatus(status);
      changed();
    }

    /** The input is here; {@code compute} is run once the attempt has a slot. */
    public void ready(Runnable compute) {
      this.compute = compute;
      enter(Stage.QUEUED);
      grantSlots();
      if (name.hasRange() && told) {
        news.run();
      }
    }

    /** The slot is free again, and the output is being copied. */
    public void computed() {
      enter(Stage.STORING);
      yieldSlot();
      if (leased) {
        held.computed();
      }
      carryOn(false);
    }

    /** The attempt is over, in whatever way. */
    public void close(AttemptDone ended) {
      AttemptDone.Builder done = ended.toBuilder();
      if (unmeasured && done.getResult().hasOutput()) {
        done.getResultBuilder()
            .getOutputBuilder()
            .getRunsBuilderList()
            .forEach(MapOutput.Builder::clearSectionBytes);
      }
      result =
          done.setAttempt(progress.getAttempt())
              .setJob(progress.getJob())
              .setTask(name)
              .setReplaces(progress.getReplaces())
              .build();
      watch.end(result, !equals(tickets.get(progress.getAttempt())));
      changed();
      yieldSlot();
      if (leased) {
        if (progress.getStage() != Stage.STORING) {
          held.computed();
        }
        held.ended();
      }
      carryOn(!done.getResult().hasOutput());
    }

    /** While the lease is ample, good news can wait for the heartbeat. */
    private void carryOn(boolean setback) {
      beginHeld();
      if (!leased || setback || held.ranLow()) {
        news.run();
      }
    }

    /** The leader is not told of it, and so may still take it back. */
    private boolean asGoodAsUnbegun() {
      return leased
          && !told
          && result == null
          && (queued()
              || (progress.getStage() == Stage.FETCHING
                  && clock.getAsLong() - enteredAt < PROMPT_FETCH_MILLIS));
    }

    private boolean queued() {
      return progress.getStage() == Stage.QUEUED && result == null;
    }

    private AttemptProgress describe() {
      long now = clock.getAsLong();
      return progress.setStageMillis(now - enteredAt).setFractionMillis(now - steppedAt).build();
    }

    private void enter(Stage stage) {
      enteredAt = clock.getAsLong();
      progress.setStage(stage);
      watch.enter(stage);
      changed();
    }

    private void changed() {
      if (equals(tickets.get(progress.getAttempt()))) {
        unreported.add(this);
      }
    }

    private void yieldSlot() {
      if (hasSlot) {
        hasSlot = false;
        workedAt = clock.getAsLong();
        freeSlots++;
        memoryInUse -= memory;
        grantSlots();
      }
    }
  }
}

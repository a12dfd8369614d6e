package org.deskfarm.core.node;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.deskfarm.core.env.TaskMemory;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.SlotUse;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskUsage;

/**
 * Measures what a PC's slots spend their time on, for {@code job explain}. Every moment of every
 * slot goes into the {@link PhaseAccount} of each phase that the PC has a part in, exactly once.
 */
final class SlotMeter {
  /** A peer that misses its ticks for this long was frozen. */
  private static final long FROZEN_MILLIS = 2_000;

  /** A transfer that has moved nothing for this long waits for another PC. */
  private static final long STUCK_MILLIS = 500;

  /** A job that leaves the PC alone for less than this has not let go of it. */
  private static final long BREAK_MILLIS = 500;

  private record Spell(long since, long until) {}

  private final LongSupplier clock;
  private final Sensors sensors;
  private final List<PhaseAccount> accounts = new ArrayList<>();
  private final List<Watch> watches = new ArrayList<>();

  /** The latest work for each job, or each query. */
  private final Map<Long, Spell> spells = new LinkedHashMap<>();

  private int slots;
  private long memoryAllowance;
  private long presentSince;
  private long countedUntil;
  private long diskMicros;
  private long leaderMicros;

  SlotMeter(LongSupplier clock, Sensors sensors, int slots, long memoryAllowance) {
    this.clock = clock;
    this.sensors = sensors;
    countedUntil = clock.getAsLong();
    resize(slots, memoryAllowance);
  }

  void resize(int slots, long memoryAllowance) {
    tick();
    presentSince = this.slots == 0 ? countedUntil : presentSince;
    this.slots = slots;
    this.memoryAllowance = memoryAllowance;
  }

  /** To be called when an attempt begins to fetch its input. */
  Watch begin(StartAttempt order) {
    tick();
    PhaseAccount account = account(order.getTask().getJob(), phaseOf(order.getName()));
    account.begin(order.getRepeat(), TaskMemory.need(order.getTask().getProgram()));
    var watch = new Watch(account, order);
    watches.add(watch);
    return watch;
  }

  void forget(long job) {
    accounts.removeIf(account -> account.job == job);
  }

  /** Adds the accounts that are due, or for a new session all of them. */
  void describe(Report.Builder report, boolean all) {
    tick();
    for (PhaseAccount account : accounts) {
      if (all || account.due(countedUntil)) {
        report.addTimes(account.describe(countedUntil));
      }
    }
  }

  /** Counts the time since the last call. To be called a few times a second. */
  void tick() {
    long now = clock.getAsLong();
    sensors.drainUsage(this::used);
    if (now > countedUntil) {
      long disk = sensors.diskMicros();
      long leader = sensors.leaderMicros();
      if (!accounts.isEmpty()) {
        count(now, (disk - diskMicros) / 1e3, (leader - leaderMicros) / 1e3);
      }
      presentSince = now - countedUntil > FROZEN_MILLIS ? now : presentSince;
      diskMicros = disk;
      leaderMicros = leader;
      countedUntil = now;
    }
  }

  private void count(long now, double diskMillis, double leaderMillis) {
    long millis = now - countedUntil;
    if (millis > FROZEN_MILLIS || slots == 0) {
      accounts.forEach(account -> account.add(SlotUse.USE_ABSENT, (double) millis * account.slots));
      return;
    }
    int transfers = 0;
    long freeMemory = memoryAllowance;
    for (Watch watch : watches) {
      transfers += watch.transfers() ? 1 : 0;
      if (watch.stage == Stage.COMPUTING) {
        freeMemory -= watch.account.taskMemory;
        watch.heldMillis += millis;
      }
    }
    double asking = transfers == 0 ? 0 : Math.min(1, leaderMillis / transfers / millis);
    double syncing = (1 - asking) * Math.min(1, diskMillis / millis);
    for (PhaseAccount account : accounts) {
      count(account, millis, asking, syncing, freeMemory);
    }
  }

  /** A free slot is put down to a transfer of the phase, if there is one for it. */
  private void count(
      PhaseAccount account, long millis, double asking, double syncing, long freeMemory) {
    int free = account.slots;
    int transfers = 0;
    double stuckMillis = 0;
    for (Watch watch : watches) {
      boolean own = watch.account.equals(account);
      if (watch.stage == Stage.COMPUTING && free > 0) {
        free--;
        if (own) {
          account.hold(millis);
        } else {
          boolean kin = StageIds.shown(watch.account.job) == StageIds.shown(account.job);
          account.add(kin ? SlotUse.USE_OTHER_TASKS : SlotUse.USE_OTHER_JOBS, (double) millis);
        }
      } else if (own && watch.transfers()) {
        transfers++;
        stuckMillis += Math.clamp(countedUntil + millis - watch.movedAt - STUCK_MILLIS, 0, millis);
      }
    }
    if (transfers > 0) {
      int waiting = Math.min(free, transfers);
      double all = (double) waiting * millis;
      double rest = all * (1 - asking - syncing);
      double stuck = stuckMillis / transfers / millis;
      account.add(SlotUse.USE_LEADER, all * asking);
      account.add(SlotUse.USE_DISK, all * syncing);
      account.add(SlotUse.USE_OTHER_PCS, rest * stuck);
      account.add(SlotUse.USE_SENDING, rest * (1 - stuck));
      free -= waiting;
    }
    long fitting = Math.clamp(freeMemory / Math.max(1, account.taskMemory), 0, free);
    account.add(SlotUse.USE_MEMORY, (double) (free - fitting) * millis);
    account.idle(fitting * millis);
  }

  private void used(long job, boolean reduces, TaskUsage usage) {
    for (Watch watch : watches) {
      PhaseAccount account = watch.account;
      if (watch.stage == Stage.COMPUTING
          && account.job == job
          && reduces == (account.phase == Phase.REDUCE_PHASE)) {
        account.used(usage);
        return;
      }
    }
  }

  private PhaseAccount account(long job, Phase phase) {
    long now = countedUntil;
    long owner = StageIds.shown(job);
    spells
        .entrySet()
        .removeIf(each -> now - each.getValue().until > BREAK_MILLIS && !works(each.getKey()));
    spells.putIfAbsent(owner, new Spell(now, now));
    for (PhaseAccount account : accounts) {
      if (account.job == job && account.phase == phase) {
        return account;
      }
    }
    long others = 0;
    long own = 0;
    for (var spell : spells.entrySet()) {
      long millis = now - spell.getValue().since;
      own = spell.getKey() == owner ? millis : own;
      others = spell.getKey() == owner ? others : Math.max(others, millis);
    }
    var account = new PhaseAccount(job, phase, Math.max(1, slots), sensors, now);
    account.before(now - presentSince, others, own);
    accounts.add(account);
    return account;
  }

  private boolean works(long owner) {
    return watches.stream().anyMatch(watch -> StageIds.shown(watch.account.job) == owner);
  }

  private static Phase phaseOf(TaskName task) {
    return task.hasRange()
        ? Phase.REDUCE_PHASE
        : task.getSample() ? Phase.SAMPLE_PHASE : Phase.MAP_PHASE;
  }

  /** Follows one attempt. */
  final class Watch {
    private final PhaseAccount account;
    private final Repeat repeat;
    private final int number;
    private Stage stage = Stage.FETCHING;
    private long movedAt = countedUntil;
    private long heldMillis;

    private Watch(PhaseAccount account, StartAttempt order) {
      this.account = account;
      repeat = order.getRepeat();
      number =
          order.getName().hasRange()
              ? order.getName().getRange()
              : order.getTask().getMap().getIndex();
    }

    void enter(Stage next) {
      tick();
      stage = next;
      movedAt = countedUntil;
    }

    void moved() {
      tick();
      movedAt = countedUntil;
    }

    /** It was {@code stopped} if the leader no longer wanted it. */
    void end(AttemptDone done, boolean stopped) {
      tick();
      if (watches.remove(this)) {
        long now = countedUntil;
        spells.computeIfPresent(StageIds.shown(account.job), (_, old) -> new Spell(old.since, now));
        account.end(number, repeat, heldMillis, done.getResult(), stopped, now);
      }
    }

    private boolean transfers() {
      return stage == Stage.FETCHING || stage == Stage.STORING;
    }
  }
}

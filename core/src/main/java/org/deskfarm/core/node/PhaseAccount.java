package org.deskfarm.core.node;

import java.util.Arrays;
import org.deskfarm.format.wire.PcTime;
import org.deskfarm.format.wire.Phase;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.SlotUse;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.TaskUsage;

/** One PC's sums for one phase of a job, from which it makes its {@link PcTime}. */
final class PhaseAccount {
  private static final int PACES_KEPT = 64;

  /** While the PC works, the leader hears of it every tenth of the time so far, within these. */
  private static final long LEAST_GAP_MILLIS = 1_000;

  private static final long LONGEST_GAP_MILLIS = 30_000;

  /** CPU time comes in steps of 10 ms. */
  private static final long CPU_STEP_MILLIS = 10;

  /** A task that is stopped may not have told of its last fifth of a second. */
  private static final long TELLING_MILLIS = 1_000;

  final long job;
  final Phase phase;
  final int slots;

  /** Negative until its first attempt. */
  long taskMemory = -1;

  private final Sensors sensors;
  private final long beganAt;
  private final long peerCpuAtStart;
  private final PcTime.Builder told;
  private final double[] spent = new double[SlotUse.USE_ABSENT_VALUE + 1];
  private final float[] paces = new float[PACES_KEPT];

  /** What its tasks' time in the slots went to is known only from their workers. */
  private final TaskUsage.Builder usage = TaskUsage.newBuilder();

  private long heldMillis;

  /** Since the last task came. Whether the slots waited for the leader shows only with the next. */
  private long idleMillis;

  private int attempts;
  private long endedAt;
  private long finishedAt = Long.MIN_VALUE;
  private long toldAt;
  private boolean untold;

  PhaseAccount(long job, Phase phase, int slots, Sensors sensors, long now) {
    this.job = job;
    this.phase = phase;
    this.slots = slots;
    this.sensors = sensors;
    beganAt = now;
    toldAt = now;
    peerCpuAtStart = sensors.peerCpuMicros();
    told = PcTime.newBuilder().setJob(job).setPhase(phase).setSlots(slots);
  }

  void before(long present, long otherJobs, long ownJob) {
    told.setPresentBefore(present).setOtherJobsBefore(otherJobs).setOwnJobBefore(ownJob);
  }

  void add(SlotUse use, double slotMillis) {
    spent[use.getNumber()] += slotMillis;
  }

  void hold(long slotMillis) {
    heldMillis += slotMillis;
  }

  void idle(long slotMillis) {
    idleMillis += slotMillis;
  }

  void used(TaskUsage more) {
    usage
        .setCpuMicros(usage.getCpuMicros() + more.getCpuMicros())
        .setRunningLooks(usage.getRunningLooks() + more.getRunningLooks())
        .setDiskLooks(usage.getDiskLooks() + more.getDiskLooks())
        .setIdleLooks(usage.getIdleLooks() + more.getIdleLooks());
  }

  /** No leader could have given a repeated task sooner. */
  void begin(Repeat repeat, long memory) {
    add(
        repeat == Repeat.FIRST_TRY ? SlotUse.USE_LEADER : SlotUse.USE_OTHER_TASKS,
        (double) idleMillis);
    idleMillis = 0;
    told.setFirstRepeat(taskMemory < 0 ? repeat : told.getFirstRepeat()).setLatestRepeat(repeat);
    untold |= taskMemory < 0;
    taskMemory = memory;
    attempts++;
  }

  void end(int number, Repeat repeat, long millis, TaskResult result, boolean stopped, long now) {
    boolean lostBackup = stopped && repeat == Repeat.AFTER_DELAY;
    long records = result.getOutput().getInputRecords();
    if (result.hasOutput()) {
      paces[told.getTasks() % PACES_KEPT] = (float) millis / Math.max(1, records);
      told.setTasks(told.getTasks() + 1)
          .setRecords(told.getRecords() + records)
          .setTaskMillis(told.getTaskMillis() + millis);
      if (records > told.getLargestOrBuilder().getRecords()) {
        told.getLargestBuilder().setNumber(number).setRecords(records).setMillis(millis);
      }
    } else if (!stopped) {
      told.setFaults(told.getFaults() + 1);
    }
    if (!lostBackup) {
      finishedAt = now;
      told.setLastRepeat(repeat);
      if (millis >= told.getLongestOrBuilder().getMillis() && (stopped || result.hasOutput())) {
        told.getLongestBuilder().setNumber(number).setRecords(records).setMillis(millis);
      }
    }
    if (--attempts == 0) {
      sumUp(now);
      untold = true;
    }
  }

  boolean due(long now) {
    long gap = Math.clamp((now - beganAt) / 10, LEAST_GAP_MILLIS, LONGEST_GAP_MILLIS);
    return untold || (attempts > 0 && now - toldAt >= gap);
  }

  PcTime describe(long now) {
    if (attempts > 0) {
      sumUp(now);
    }
    untold = false;
    toldAt = now;
    if (finishedAt != Long.MIN_VALUE) {
      told.setFinishedAgo(now - finishedAt);
    }
    return told.setWorking(attempts > 0)
        .setBeganAgo(now - beganAt)
        .setEndedAgo(now - endedAt)
        .build();
  }

  private void sumUp(long now) {
    endedAt = now;
    double[] all = spent.clone();
    all[SlotUse.USE_OTHER_TASKS_VALUE] += (double) idleMillis;
    divideHeldTime(all);
    told.clearSlotMillis();
    for (double millis : all) {
      told.addSlotMillis(Math.round(millis));
    }
    float[] latest = Arrays.copyOf(paces, Math.min(told.getTasks(), PACES_KEPT));
    Arrays.sort(latest);
    told.setUsualPace(latest.length == 0 ? 0 : latest[latest.length / 4]);
  }

  /** The CPU time is exact. The workers' looks divide the rest. */
  private void divideHeldTime(double[] all) {
    double held = (double) heldMillis;
    boolean measured = !sensors.equals(Sensors.NONE);
    double computing = measured ? Math.min(held, usage.getCpuMicros() / 1e3) : held;
    double looks = (double) usage.getRunningLooks() + usage.getDiskLooks() + usage.getIdleLooks();
    double disk = looks == 0 ? 0 : held * usage.getDiskLooks() / looks;
    double asleep = looks == 0 ? 0 : held * usage.getIdleLooks() / looks;
    double fit = disk + asleep == 0 ? 0 : Math.min(1, (held - computing) / (disk + asleep));
    double coreless = Math.max(0, held - computing - fit * (disk + asleep));
    // The peer's own transfers take cores from its tasks.
    double sending = Math.clamp((sensors.peerCpuMicros() - peerCpuAtStart) / 1e3, 0, coreless);
    all[SlotUse.USE_COMPUTING_VALUE] += computing;
    all[SlotUse.USE_DISK_VALUE] += fit * disk;
    all[SlotUse.USE_PROGRAM_VALUE] += fit * asleep;
    all[SlotUse.USE_SENDING_VALUE] += sending;
    all[SlotUse.USE_CORES_VALUE] += coreless - sending;
    told.setStretch(
        held < TELLING_MILLIS ? 0 : (float) (held / Math.max(CPU_STEP_MILLIS, held - coreless)));
  }
}

package org.deskfarm.core.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.PcTime;
import org.deskfarm.format.wire.Repeat;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.SlotUse;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskUsage;
import org.junit.jupiter.api.Test;

class SlotMeterTest implements Sensors {
  private static final AttemptDone SUCCESS = success();

  private final List<TaskUsage> usages = new ArrayList<>();
  private long now;
  private long diskMicros;
  private long leaderMicros;
  private SlotMeter meter = meter(1);

  @Test
  void whateverHappensEachAccountAddsUpToItsSlotsTime() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      int slots = 1 + random.nextInt(4);
      meter = meter(slots);
      List<SlotMeter.Watch> open = new ArrayList<>();
      for (int step = 0; step < 100; step++) {
        now += random.nextInt(30) == 0 ? 5_000 : random.nextInt(400);
        diskMicros += random.nextInt(300_000);
        leaderMicros += random.nextInt(300_000);
        usages.add(
            usage(random.nextInt(500), random.nextInt(2), random.nextInt(2), random.nextInt(2)));
        int action = open.isEmpty() ? 0 : random.nextInt(5);
        if (action == 0) {
          open.add(begin(1 + random.nextInt(3), Repeat.forNumber(random.nextInt(3))));
        } else if (action == 1) {
          open.remove(random.nextInt(open.size())).end(SUCCESS, random.nextBoolean());
        } else {
          open.get(random.nextInt(open.size())).enter(Stage.forNumber(random.nextInt(4)));
        }
        for (PcTime account : accounts()) {
          assertThat(account.getSlotMillisList()).allMatch(millis -> millis >= 0);
          assertThat(account.getSlotMillisList().stream().mapToLong(Long::longValue).sum())
              .as("seed " + seed)
              .isCloseTo(slots * (account.getBeganAgo() - account.getEndedAgo()), within(6L));
        }
      }
    }
  }

  @Test
  void aTasksTimeInItsSlotGoesByWhatItsWorkerMeasured() {
    SlotMeter.Watch task = begin(1, Repeat.FIRST_TRY);
    task.enter(Stage.COMPUTING);
    now += 1_000;
    usages.add(usage(300, 5, 3, 2));
    task.end(SUCCESS, false);

    assertThat(spent(SlotUse.USE_COMPUTING)).isEqualTo(300);
    assertThat(spent(SlotUse.USE_CORES)).isEqualTo(200);
    assertThat(spent(SlotUse.USE_DISK)).isEqualTo(300);
    assertThat(spent(SlotUse.USE_PROGRAM)).isEqualTo(200);
  }

  @Test
  void aWorkerThatNeverGetsToReportHasWaitedForACore() {
    SlotMeter.Watch task = begin(1, Repeat.FIRST_TRY);
    task.enter(Stage.COMPUTING);
    now += 1_500;
    task.end(AttemptDone.getDefaultInstance(), true);

    assertThat(spent(SlotUse.USE_CORES)).isEqualTo(1_500);
    assertThat(accounts().getFirst().getStretch()).isGreaterThan(10);
  }

  @Test
  void aStoreIsDividedBetweenTheLeaderTheDiskTheNetworkAndOtherPcs() {
    SlotMeter.Watch task = begin(1, Repeat.FIRST_TRY);
    task.enter(Stage.STORING);
    now += 100;
    leaderMicros += 100_000;
    task.moved();
    now += 200;
    diskMicros += 200_000;
    task.moved();
    now += 1_500;
    task.end(SUCCESS, false);

    assertThat(spent(SlotUse.USE_LEADER)).isEqualTo(100);
    assertThat(spent(SlotUse.USE_DISK)).isEqualTo(200);
    assertThat(spent(SlotUse.USE_SENDING)).isEqualTo(500);
    assertThat(spent(SlotUse.USE_OTHER_PCS)).isEqualTo(1_000);
  }

  @Test
  void aGapIsTheLeadersUnlessNoTaskCouldHaveComeSooner() {
    begin(1, Repeat.FIRST_TRY).end(SUCCESS, false);
    now += 700;
    begin(1, Repeat.FIRST_TRY).end(SUCCESS, false);
    now += 900;
    begin(1, Repeat.AFTER_FAULT).end(SUCCESS, false);
    now += 1_100;

    assertThat(spent(SlotUse.USE_LEADER)).isEqualTo(700);
    assertThat(spent(SlotUse.USE_OTHER_TASKS)).isEqualTo(900);
  }

  @Override
  public long diskMicros() {
    return diskMicros;
  }

  @Override
  public long leaderMicros() {
    return leaderMicros;
  }

  @Override
  public void drainUsage(UsageListener listener) {
    usages.forEach(usage -> listener.used(1, false, usage));
    usages.clear();
  }

  private SlotMeter meter(int slots) {
    return new SlotMeter(() -> now, this, slots, 100);
  }

  private SlotMeter.Watch begin(long job, Repeat repeat) {
    StartAttempt.Builder order = StartAttempt.newBuilder().setRepeat(repeat);
    order.getTaskBuilder().setJob(job).getProgramBuilder().setMemoryBytes(20 * job);
    return meter.begin(order.build());
  }

  private List<PcTime> accounts() {
    Report.Builder report = Report.newBuilder();
    meter.describe(report, true);
    return report.getTimesList();
  }

  private long spent(SlotUse use) {
    return accounts().getFirst().getSlotMillis(use.getNumber());
  }

  private static TaskUsage usage(long cpuMillis, int running, int disk, int idle) {
    return TaskUsage.newBuilder()
        .setCpuMicros(1_000 * cpuMillis)
        .setRunningLooks((float) running)
        .setDiskLooks((float) disk)
        .setIdleLooks((float) idle)
        .build();
  }

  private static AttemptDone success() {
    AttemptDone.Builder done = AttemptDone.newBuilder();
    done.getResultBuilder().getOutputBuilder().setInputRecords(10);
    return done.build();
  }
}

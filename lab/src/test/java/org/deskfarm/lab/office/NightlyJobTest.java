package org.deskfarm.lab.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.lab.local.Trace;
import org.deskfarm.lab.local.Trace.Event;
import org.deskfarm.lab.office.OfficeForecast.Day;
import org.deskfarm.lab.office.Scenario.Policy;
import org.deskfarm.lab.office.Scenario.Routine;
import org.deskfarm.lab.office.Scenario.Start;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One job of 16 GB on 24 PCs, with one thing changed at a time. */
@Tag("slow")
class NightlyJobTest {
  private static final int PEERS = 24;
  private static final long DATA = 16_000_000_000L;
  private static final long THIN_TRUNK = 120_000_000;

  private Processor processor = new Processor(1, 1, 0);
  private Start start = Start.WARM;
  private List<Trace.Step> trace = List.of();
  private long trunk = 1_000_000_000_000L;
  private long disk = 100_000_000_000L;
  private long diskSpeed = 1_000_000_000;
  private int reducers;

  @Test
  void coresSetItsTimeWhenNothingElseIsScarce() {
    double computing = 16 * 9.0 / PEERS;
    double usual = seconds();
    assertThat(run().bottleneck()).isEqualTo(Bottleneck.CORES);
    assertThat(usual).isBetween(computing, 1.5 * computing);

    processor = new Processor(1, 0.25, 0);
    assertThat(seconds()).isCloseTo(4 * usual, withinPercentage(5));
    processor = new Processor(0.25, 1, 0);
    assertThat(seconds()).isCloseTo(4 * usual, withinPercentage(10));
  }

  @Test
  void aTunnelIsPaidForEachByteSent() {
    double usual = seconds();
    processor = new Processor(1, 1, 20);
    double sent = 16 * (3 * JobPlan.SHUFFLE + 2 * JobPlan.OUTPUT);
    assertThat(seconds() - usual).isCloseTo(20 * sent / PEERS / Prices.BUSY, withinPercentage(10));
  }

  @Test
  void coldPcsAndSmallPiecesCostTime() {
    double warm = seconds();
    start = Start.SPARE;
    double spare = seconds();
    start = Start.COLD;
    double cold = seconds();
    reducers = 2_000;
    assertThat(List.of(warm, spare, cold, seconds())).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void slowDisksAreNamed() {
    diskSpeed = 10_000_000;
    assertThat(run().bottleneck()).isEqualTo(Bottleneck.DISKS);
    assertThat(seconds()).isGreaterThan(DATA * JobPlan.SHUFFLE_ON_DISKS / PEERS / diskSpeed);
  }

  @Test
  void aThinTrunkHasBothFloorsMapEveryChunk() {
    double once = seconds();
    trunk = THIN_TRUNK;
    assertThat(seconds()).isBetween(1.2 * once, 1.5 * once);
  }

  @Test
  void aFloorRebuildsWhatItsAbsentPcsHold() {
    trunk = THIN_TRUNK;
    trace = first(3, 1, Event.CRASH).toList();
    assertThat(run().rebuildBytes()).isPositive();
    assertThat(run().bottleneck()).isEqualTo(Bottleneck.CORES);
  }

  @Test
  void aDepartureCostsTheReducesThatWereRunning() {
    double calm = seconds();
    int late = (int) (0.9 * calm);
    trace = Stream.concat(first(12, late, Event.SLEEP), first(12, late + 1, Event.WAKE)).toList();
    assertThat(seconds()).isGreaterThan(calm + 0.5);
  }

  @Test
  void itWaitsForInputThatIsAway() {
    trace = Stream.concat(first(21, 1, Event.LEAVE), first(21, 600, Event.JOIN)).toList();
    assertThat(seconds()).isBetween(600.0, 660.0);
    assertThat(run().bottleneck()).isEqualTo(Bottleneck.ABSENT_PCS);
  }

  @Test
  void anEmptyOfficeIsNotTakenForAFullOne() {
    trace = first(PEERS, 0, Event.CRASH).toList();
    assertThat(run().bottleneck()).isEqualTo(Bottleneck.ABSENT_PCS);
  }

  @Test
  void disksWithNoRoomForTheShuffleMissTheNight() {
    disk = 1_100_000_000;
    assertThat(run().onTime()).isFalse();
    assertThat(run().bottleneck()).isEqualTo(Bottleneck.ROOM);
  }

  private static Stream<Trace.Step> first(int peers, int second, Event event) {
    return IntStream.range(0, peers)
        .mapToObj(peer -> new Trace.Step(Duration.ofSeconds(second), peer, event));
  }

  private double seconds() {
    return 3_600 * run().jobHours();
  }

  private Day run() {
    var hardware = new Hardware(PEERS, processor, disk, diskSpeed, 10_000_000_000L, trunk);
    var job = new Scenario.Job(DATA, 9, start, 720, reducers);
    var scenario =
        new Scenario(
            hardware, Routine.CALM, new Trace(trace), Policy.DESKFARM, DATA, 240, job, 1, 1);
    return OfficeModel.run(scenario, _ -> {}).days().getFirst();
  }
}

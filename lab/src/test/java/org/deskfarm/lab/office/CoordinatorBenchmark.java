package org.deskfarm.lab.office;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Supplier;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.GroupFact;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StorePart;
import org.deskfarm.lab.local.Trace;
import org.junit.jupiter.api.Test;

/** Times the store's side of a leader with 4,000 peers and 2 million objects. Run it by name. */
class CoordinatorBenchmark {
  private static final int PEERS = 4_000;
  private static final int CHUNKS = 1_000_000;
  private static final int REJOINING = 3_000;
  private static final long DATA = 60_000_000_000_000L;

  private final Scenario scenario =
      new Scenario(
          new Hardware(
              PEERS,
              new Processor(2, 1, 0),
              100_000_000_000L,
              100_000_000,
              1_000_000_000,
              20_000_000_000L),
          Scenario.Routine.ANY,
          new Trace(List.of()),
          Scenario.Policy.DESKFARM,
          DATA,
          CHUNKS,
          new Scenario.Job(DATA, 11, Scenario.Start.COLD, 0, 0),
          1,
          1);
  private final StorageOffice office = new StorageOffice(scenario);
  private final ModelCoordinator coordinator = office.coordinator;

  @Test
  void measure() throws IOException {
    fill();
    List<ByteString> snapshot = List.of();
    for (int round = 0; round < 5; round++) {
      snapshot = timed("snapshot", coordinator.catalogue::snapshot);
    }
    List<ByteString> parts = snapshot;
    System.out.printf("snapshot: %d MB%n", parts.stream().mapToLong(ByteString::size).sum() >> 20);
    for (int round = 0; round < 3; round++) {
      long before = heapBytes();
      Catalogue copy = timed("restore", () -> Catalogue.restore(parts));
      long megabytes = (heapBytes() - before) >> 20;
      System.out.printf("a catalogue of %d GB: %d MB%n", copy.dataBytes() >> 30, megabytes);
      timed("status", this::status);
    }
    minute("calm");
    for (int number = 0; number < REJOINING; number++) {
      office
          .desks
          .get(number)
          .leaveFor(Clock.MINUTE + number * Clock.MINUTE / REJOINING, Trace.Event.CRASH);
    }
    minute("3,000 have left");
    minute("3,000 rejoin");
    minute("the minute after");
  }

  /** Parity is handed out as if it had been built, which would take the model a long while. */
  private void fill() throws IOException {
    office.desks.forEach(StoragePc::arrive);
    office.timeline.runFor(1);
    var store = new ProductStore(office, scenario);
    for (int put = 0; put < 100; put++) {
      store.put("/claims/" + put, scenario.storedHistoryBytes() / 100);
      office.timeline.runFor(0);
      coordinator.store.tick();
    }
    ObjectRef chunk = store.claims().getFirst();
    for (ByteString part : coordinator.catalogue.snapshot()) {
      for (StoreFact fact : StorePart.parseFrom(part).getFactsList()) {
        GroupFact group = fact.getGroup();
        for (int i = 0; i < group.getParityCount(); i++) {
          office.anyDesk().keep(chunk.toBuilder().setId(group.getFirstParity() + i).build());
        }
      }
    }
    office.timeline.runFor(0);
    for (int tick = 0; tick < 2_000; tick++) {
      coordinator.store.tick();
    }
    System.out.printf("%d objects%n", status().getObjects());
  }

  /** With the product's tick. The modelled PCs' own work is counted too. */
  private void minute(String what) {
    long total = 0;
    long longest = 0;
    for (int tick = 0; tick < 600; tick++) {
      long start = cpuNanos();
      office.timeline.runFor(100);
      coordinator.store.tick();
      long took = cpuNanos() - start;
      total += took;
      longest = Math.max(longest, took);
    }
    System.out.printf("%s: %.1f%% of a core, %.0f ms at most%n", what, total / 6e8, longest / 1e6);
  }

  private ClusterStatus status() {
    var status = ClusterStatus.newBuilder();
    coordinator.store.describe(status);
    return status.build();
  }

  private static <T> T timed(String what, Supplier<T> work) {
    long start = System.nanoTime();
    T result = work.get();
    System.out.printf("%s: %.0f ms%n", what, (System.nanoTime() - start) / 1e6);
    return result;
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}

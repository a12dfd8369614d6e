package org.deskfarm.lab.office;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.wire.ObjectRef;

/**
 * How many parity groups would be out of reach at full size, where each modelled one stands for
 * thousands. Those have their blocks on the same floors, and each copy is absent by chance, as
 * often as its floor's are now. See journal/dark-nights.md.
 */
final class ReachOdds {
  /** Parity is placed by other rules than chunks are, so its holders keep other hours. */
  private record Cohort(int floor, boolean parity) {}

  private static final class Attendance {
    final Set<String> holders = new HashSet<>();
    double copies;
    double absent;

    /** With half an absent PC more, since a few may all be present by luck. */
    double chanceAbsent() {
      return (absent / copies * holders.size() + 0.5) / (holders.size() + 0.5);
    }
  }

  private final StorageOffice office;
  private final ObjectTable table;
  private final Map<Cohort, Attendance> cohorts = new HashMap<>();

  private ReachOdds(StorageOffice office) {
    this.office = office;
    table = office.coordinator.catalogue.objects;
  }

  static double strandedGroups(
      StorageOffice office, List<ObjectRef> input, Predicate<StoragePc> inReach) {
    var odds = new ReachOdds(office);
    long[] firsts =
        input.stream().mapToLong(ObjectRef::getId).map(odds::first).distinct().toArray();
    LongStream.of(firsts).flatMap(odds::blocks).forEach(id -> odds.count(id, inReach));
    return LongStream.of(firsts)
        .mapToDouble(
            id ->
                odds.chanceStranded(id)
                    * Math.max(1, (double) odds.table.size(id) / Scenario.REAL_CHUNK_BYTES))
        .sum();
  }

  private long first(long chunk) {
    return blocks(chunk).findFirst().orElseThrow();
  }

  private LongStream blocks(long chunk) {
    ParityGroup group = table.group(chunk);
    return group == null ? LongStream.of(chunk) : group.all();
  }

  private void count(long id, Predicate<StoragePc> inReach) {
    for (PeerRecord holder : table.holders(id)) {
      Attendance attendance = attendance(id, holder);
      attendance.holders.add(holder.name());
      attendance.copies++;
      attendance.absent += inReach.test(office.desk(holder.name())) ? 0 : 1;
    }
  }

  private Attendance attendance(long id, PeerRecord holder) {
    var cohort =
        new Cohort(office.desk(holder.name()).floor, table.kind(id) == ObjectPurpose.PARITY);
    return cohorts.computeIfAbsent(cohort, _ -> new Attendance());
  }

  private double chanceStranded(long chunk) {
    ParityGroup group = table.group(chunk);
    return chanceOfFewer(
        group == null ? 1 : group.width(), blocks(chunk).mapToDouble(this::chanceAbsent).toArray());
  }

  private double chanceAbsent(long id) {
    return table.holders(id).stream()
        .map(holder -> attendance(id, holder))
        .mapToDouble(Attendance::chanceAbsent)
        .reduce(1, (a, b) -> a * b);
  }

  /** That fewer than {@code needed} of the blocks are present. */
  static double chanceOfFewer(int needed, double... absences) {
    double[] present = new double[needed];
    present[0] = 1;
    for (double absent : absences) {
      for (int count = needed - 1; count >= 0; count--) {
        present[count] =
            present[count] * absent + (count > 0 ? present[count - 1] * (1 - absent) : 0);
      }
    }
    return Arrays.stream(present).sum();
  }
}

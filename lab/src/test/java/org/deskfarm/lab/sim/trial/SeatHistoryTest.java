package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;

/** The record of who has held the catalogue, while leaders fall and seats wander. */
@Tag("slow")
class SeatHistoryTest {
  @EverySeed
  void noDiskHasALogBeforeThatIsCommitted(long seed) {
    Office office = new Scene(seed, 20).office;
    Set<String> held = new TreeSet<>();
    watchUntil(office, held, 11);

    for (int fallen = 1; fallen <= 3; fallen++) {
      office.leader().cutPower();
      watchUntil(office, held, held.size() + 1);
    }

    assertThat(office.history.books().seated).containsAll(held).hasSizeLessThan(20);
  }

  /** Looks at the disks after every event, until so many have had a log. */
  private static void watchUntil(Office office, Set<String> held, int count) {
    office.await(
        count + " PCs have had a log",
        120_000,
        () -> {
          for (Pc pc : office.pcs) {
            if (pc.seatDisk.holdsLog() && held.add(pc.name())) {
              assertThat(office.history.books().seated).contains(pc.name());
            }
          }
          return held.size() >= count;
        });
  }
}

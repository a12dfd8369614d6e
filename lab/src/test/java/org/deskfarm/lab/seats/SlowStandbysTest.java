package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seats under a large job, whose log grows fast and whose snapshots take seconds to load. */
@Tag("slow")
class SlowStandbysTest {
  private static final int PROMPT_MICROS = 250;

  private final Office office = new Office(1, 24);

  @Test
  void aStandbyThatIsSlightlyBehindNeedsNoSnapshot() {
    List<String> standbys = standbys().stream().map(Pc::name).toList();
    List<String> loaders = new ArrayList<>();
    office.network.transit(
        (_, to, message) -> {
          if (message.getSeat().hasSnapshotPart()) {
            loaders.add(to.name());
          }
          return standbys.contains(to.name()) ? 20_000 : PROMPT_MICROS;
        });

    logUntilASnapshot();
    office.timeline.runFor(1_000);

    assertThat(loaders).doesNotContainAnyElementsOf(standbys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewcomerKeepsItsPlaceWhileItRestoresOrWritesALargeSnapshot(boolean writing) {
    office.spareSnapshotParts = 200;
    office.sparePart = ByteString.copyFrom(new byte[1_000_000]);
    logUntilASnapshot();
    List<Pc> loaders = new ArrayList<>();
    Set<Long> members = new HashSet<>();
    office.network.transit(
        (_, to, message) -> {
          if (message.getSeat().getSnapshotPart().getNumber() == office.spareSnapshotParts
              && members.add(message.getSeat().getTo())) {
            loaders.add(
                office.pcs.stream()
                    .filter(pc -> pc.name().equals(to.name()))
                    .findAny()
                    .orElseThrow());
            long until = office.timeline.micros() + 20_000_000;
            if (writing) {
              loaders
                  .getLast()
                  .disk
                  .syncsTake(() -> Math.max(PROMPT_MICROS, until - office.timeline.micros()));
            } else {
              loaders.getLast().freezeFor(20_000);
            }
          }
          return PROMPT_MICROS;
        });

    standbys().getFirst().crash();
    office.timeline.runFor(60_000);

    assertThat(loaders).hasSize(1).isSubsetOf(standbys());
  }

  @Test
  void aNewcomerCatchesUpThoughASnapshotIsDueBeforeItHasLoadedTheLast() {
    office.spareSnapshotParts = 80;
    long gapMillis = logUntilASnapshot();
    snapshotPartsTake(gapMillis / 5);
    List<Pc> going = new ArrayList<>(standbys());
    going.add(office.followers().getFirst());

    going.forEach(Pc::crash);
    office.timeline.runFor(6 * gapMillis);

    assertThat(office.seats()).hasSize(9).doesNotContainAnyElementsOf(going);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30})
  void aNewcomerWhoseAnswersComeLateIsNotFloodedWithParts(int spareParts) {
    office.spareSnapshotParts = spareParts;
    logUntilASnapshot();
    var random = new SplittableRandom(spareParts);
    Map<String, Integer> sent = new HashMap<>();
    office.network.transit(
        (_, to, message) -> {
          if (message.getSeat().getSnapshotPart().hasContent()) {
            assertThat(sent.merge(to.name(), 1, Integer::sum)).isLessThan(3 * spareParts);
          }
          return message.getSeat().hasSnapshotPull() ? random.nextLong(2_000_000) : PROMPT_MICROS;
        });
    List<Pc> going = new ArrayList<>(standbys());
    going.addAll(office.followers().subList(0, 2));

    going.forEach(Pc::crash);
    office.timeline.runFor(1_000);
    office.timeline.runUntil(() -> office.seats().size() == 9, 60_000);

    assertThat(office.seats()).hasSize(9).doesNotContainAnyElementsOf(going);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theMajorityOutlastsSeatsThatGoOneByOneWhileNoStandbyIsReady(boolean asleep) {
    Client client = office.client();
    snapshotPartsTake(600_000);
    standbys().forEach(Pc::crash);

    for (Pc seat : office.followers().subList(0, 6)) {
      if (asleep) {
        seat.freezeFor(600_000);
      } else {
        seat.crash();
      }
      office.timeline.runFor(2_000);
    }

    assertThat(client.await(true, 5_000)).isPresent();
    office.assertOneHistory();
  }

  private long logUntilASnapshot() {
    long began = office.timeline.millis();
    int before = office.snapshots;
    for (int client = 0; client < 8; client++) {
      office.client().keepBusy(0);
    }
    assertThat(office.timeline.runUntil(() -> office.snapshots > before, 60_000)).isTrue();
    return office.timeline.millis() - began;
  }

  private void snapshotPartsTake(long millis) {
    office.network.transit(
        (_, _, message) ->
            message.getSeat().getSnapshotPart().hasContent() ? 1_000 * millis : PROMPT_MICROS);
  }

  private List<Pc> standbys() {
    return office.members().stream().filter(pc -> !office.seats().contains(pc)).toList();
  }
}

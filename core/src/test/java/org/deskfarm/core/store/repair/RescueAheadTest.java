package org.deskfarm.core.store.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.wire.KeptState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RescueAheadTest {
  private static final long UNTIL_DUE_MILLIS = 600_000;

  private final FakeOffice office = new FakeOffice(64, 1);

  @Test
  void aKeptRunWhoseHoldersAreAwayIsRebuiltJustBeforeTheJobAndOtherDataIsNot() {
    List<Long> history = office.putProtected("/claims", 64);
    List<Long> runs = office.putProtected("/runs", 64);
    keepAsState(runs);
    expectAJobThatReads(office.catalogue.objects.dataBytes());
    long run = runs.getFirst();
    long chunk = history.getFirst();
    office.holders(run).forEach(FakePeer::leave);
    office.holders(chunk).forEach(FakePeer::leave);

    office.run(UNTIL_DUE_MILLIS - 180_000);
    assertThat(office.leader().presentHolders(run)).isEmpty();

    office.run(170_000);
    assertThat(office.leader().presentHolders(run)).isNotEmpty();
    assertThat(office.fetch(run, "low")).isEqualTo(office.truth.get(run));
    assertThat(office.leader().presentHolders(chunk)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withoutAStateThatHoldsForPutFilesIfTheJobReadsMuchOfThem(boolean readsMuch) {
    long chunk = office.putProtected("/claims", 640).getFirst();
    expectAJobThatReads(office.catalogue.objects.dataBytes() / (readsMuch ? 1 : 100));
    office.holders(chunk).forEach(FakePeer::leave);

    office.run(UNTIL_DUE_MILLIS - 180_000);
    assertThat(office.leader().presentHolders(chunk)).isEmpty();

    office.run(170_000);
    assertThat(office.leader().presentHolders(chunk).stream().map(Session::floor).distinct())
        .hasSize(readsMuch ? 2 : 0);
    assertThat(office.fetch(chunk, "low")).isEqualTo(office.truth.get(chunk));
  }

  private void expectAJobThatReads(long bytes) {
    office.skip(Duration.ofDays(2).toMillis());
    long due = office.loop.wallClock() + UNTIL_DUE_MILLIS;
    for (int ago = 2; ago > 0; ago--) {
      office.catalogue.habits.starts.began(due - Duration.ofDays(ago).toMillis(), bytes);
    }
  }

  private void keepAsState(List<Long> runs) {
    var state = KeptState.newBuilder();
    var range = state.getBaseBuilder().addRangesBuilder();
    runs.forEach(run -> range.addRunsBuilder().setObject(office.catalogue.objects.ref(run)));
    office.catalogue.states().reserve("/state", 1, FakeOffice.ANN.name());
    office.catalogue.states().publish("/state", FakeOffice.ANN.name(), state.build());
  }
}

package org.deskfarm.core.store.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LessDiskTest {
  private static final int CHUNKS = 64;

  @ParameterizedTest
  @CsvSource({
    "wake=false, 6, 6",
    "wake=true, 6, 4.25",
    "wake=true disk_copies=6, 6, 6",
    "disk_copies=5, 5, 5"
  })
  void theLimitFallsWhileWakingIsSeenToWorkUnlessItIsSet(
      String settings, double before, double after) {
    var policy = Policy.newBuilder();
    for (String setting : settings.split(" ", -1)) {
      String[] parts = setting.split("=", 2);
      policy.addSettingsBuilder().setKey(parts[0]).setValue(parts[1]);
    }

    var office = new FakeOffice(4, 1);
    office.catalogue.follow(new OfficePolicy(policy.build()));
    assertThat(office.catalogue.holdings.diskLimit()).isEqualTo(before);

    office.leader().sawWaking();
    office.run(100);
    Catalogue restored = Catalogue.restore(office.catalogue.snapshot());
    restored.follow(new OfficePolicy(policy.build()));
    assertThat(office.catalogue.holdings.diskLimit())
        .isEqualTo(after)
        .isEqualTo(restored.holdings.diskLimit());

    office.loop.wallClockError = Duration.ofDays(31).toMillis();
    office.run(20_000);
    assertThat(office.catalogue.holdings.diskLimit()).isEqualTo(before);
  }

  @Test
  void theTrashKeepsOnlyThreeCopiesUntilItIsRestored() {
    var office = new FakeOffice(66, 7);
    office.catalogue.holdings.limitDisks(4.25);
    office.putProtected("/old", CHUNKS);

    office.ask(StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath("/old")));
    office.run(120_000);
    assertThat(office.copiesOnDisks()).isEqualTo(3 * CHUNKS);

    office.ask(StoreRequest.newBuilder().setRestore(Restore.newBuilder().setPath("/old")));
    office.run(120_000);
    assertThat(office.copiesOnDisks() / (double) CHUNKS).isBetween(4.0, 4.25);
  }

  @Test
  void itKeepsParityThatIsAllThatIsLeftOfAChunk() {
    var office = new FakeOffice(66, 7);
    office.catalogue.holdings.limitDisks(4.25);
    long id = office.putProtected("/old", CHUNKS).getFirst();
    office.holders(id).forEach(holder -> holder.rotten.add(id));

    office.ask(StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath("/old")));
    office.run(120_000);

    assertThat(office.fetch(id, "low")).isEqualTo(office.truth.get(id));
  }

  @Test
  void parityThatReturnsLateIsNotGivenUpOnAnOldReading() {
    var office = new FakeOffice(66, 7);
    office.catalogue.holdings.limitDisks(4.25);
    long id = office.putProtected("/old", CHUNKS).getFirst();
    long parity = office.catalogue.objects.group(id).parity().findFirst().orElseThrow();
    FakePeer late = office.holders(parity).getFirst();
    late.leave();
    office.ask(StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath("/old")));
    office.run(120_000);

    office.holders(id).forEach(holder -> holder.rotten.add(id));
    late.join();
    office.run(120_000);

    assertThat(office.holders(id)).anyMatch(holder -> holder.canRead(id));
  }

  @ParameterizedTest
  @ValueSource(strings = {"low high", "/a/1 /b/1 /c/1"})
  void aLowerLimitTakesTheFourthCopyOfOldAndNewDataUntilItIsRaised(String places) {
    var office = new FakeOffice(0, 7);
    office.floors = List.of(places.split(" "));
    office.add(66);
    office.run(4_000);
    List<Long> old = office.putProtected("/old", CHUNKS);

    office.catalogue.holdings.limitDisks(4.25);
    List<Long> fresh = office.putProtected("/new", CHUNKS);
    office.run(60_000);

    assertThat(office.copiesOnDisks() / (2.0 * CHUNKS)).isBetween(4.0, 4.25);
    assertThat(Stream.concat(old.stream(), fresh.stream()).map(office::holders))
        .allSatisfy(
            holders ->
                assertThat(holders)
                    .hasSizeGreaterThanOrEqualTo(3)
                    .extracting(FakePeer::floor)
                    .containsAll(office.floors));

    office.catalogue.holdings.limitDisks(6);
    office.run(120_000);

    assertThat(office.copiesOnDisks()).isEqualTo(5 * 2 * CHUNKS);
  }
}

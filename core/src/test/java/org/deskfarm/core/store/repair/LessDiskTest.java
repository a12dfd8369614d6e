package org.deskfarm.core.store.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LessDiskTest {
  private static final int CHUNKS = 64;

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

package org.deskfarm.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Locations;
import org.junit.jupiter.api.Test;

class ReadPlanTest {
  private static final long OBJECT = 7;
  private static final Contact NEAR = Contact.newBuilder().setName("near").setFloor("here").build();
  private static final Contact FAR = Contact.newBuilder().setName("far").setFloor("there").build();

  private final PeerChooser peers = new PeerChooser("here", () -> 0, new Random(1), _ -> false);
  private final ReadPlan plan = new ReadPlan(peers, List.of(OBJECT));

  @Test
  void holdersAreTriedInHasteThenWithPatienceAndThenTheLeaderIsToldOfThem() {
    var locations = Locations.newBuilder().addPeers(FAR).addPeers(NEAR);
    locations.addLocationsBuilder().addPresent(0).addPresent(1).getObjectBuilder().setId(OBJECT);
    assertThat(plan.nextQuestion()).isEqualTo(Locate.newBuilder().addObjects(OBJECT).build());

    List<String> tries = new ArrayList<>();
    for (var shares = plan.reads(locations.build()); !shares.isEmpty(); ) {
      ReadPlan.Share share = shares.getFirst();
      tries.add(share.holder().getName() + (share.hasty() ? " in haste" : ""));
      plan.broke(share);
      shares = plan.after(share);
    }

    assertThat(tries).containsExactly("near in haste", "far in haste", "near", "far");
    assertThat(plan.rebuilds()).isEmpty();
    assertThat(plan.nextQuestion())
        .isEqualTo(Locate.newBuilder().addObjects(OBJECT).addAvoid("far").addAvoid("near").build());
    assertThat(plan.reads(locations.build())).isEmpty();
    assertThat(plan.nextQuestion()).isNull();
    assertThat(plan.missing()).containsExactly(OBJECT);
  }

  @Test
  void aTaskTriesThreeTimesUnlessItHasWaitedLongForNothing() {
    var quick = new FetchTries(5, 0);
    assertThat(List.of(quick.again(5, 10), quick.again(5, 300), quick.again(5, 600)))
        .containsExactly(true, true, false);
    assertThat(new FetchTries(5, 0).again(1, 60_000)).isTrue();
    assertThat(new FetchTries(5, 0).again(5, 60_000)).isFalse();
  }
}

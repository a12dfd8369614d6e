package org.deskfarm.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Edition;
import org.deskfarm.format.wire.ListedPeer;
import org.deskfarm.format.wire.ListedRun;
import org.deskfarm.format.wire.MapOutputs;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FetchPlannerTest {
  private static final int NEAR = 0;
  private static final int FAR = 1;

  private final Set<String> suspects = new HashSet<>();
  private final FetchPlanner<Long> planner =
      new FetchPlanner<>(1, 0, contact("self", "up"), suspects::contains, new SplittableRandom(1));

  @BeforeEach
  void gatherOneRange() {
    planner.gather(Set.of(3));
    learn(1, false, peers());
  }

  @Test
  void aRangeIsWholeOnceTheFeedIsCompleteAndEveryRunHasArrivedFromItsOwnFloor() {
    learn(
        1,
        false,
        Edition.newBuilder().addRuns(run(10, 100, FAR, NEAR)).addRuns(run(20, 200, NEAR)));
    FetchPlanner.Read read = onlyRead(0);
    assertThat(read.holder.getName()).isEqualTo("near");

    finish(read);
    assertThat(planner.whole(3)).isFalse();
    learn(1, true, Edition.newBuilder());
    assertThat(planner.pieces(3)).containsExactly(100L, 200L);
    assertThat(planner.whole(3)).isTrue();
  }

  @Test
  void aHolderThatThisPeerWasWarnedOfIsPassedOver() {
    suspects.add("near");
    learn(1, true, Edition.newBuilder().addRuns(run(10, 100, NEAR, FAR)));

    assertThat(onlyRead(0).holder.getName()).isEqualTo("far");
  }

  @Test
  void aReadThatStandsStillIsOvertakenOnceAReduceWaits() {
    learn(1, true, Edition.newBuilder().addRuns(run(10, 100, NEAR, FAR)));
    onlyRead(0);

    assertThat(planner.plan(2_000, false)).isEmpty();
    FetchPlanner.Read second = onlyRead(2_000);
    assertThat(second.holder.getName()).isEqualTo("far");
    finish(second);
    assertThat(planner.whole(3)).isTrue();
  }

  @Test
  void aRunThatNoHolderGivesIsWantedUntilItsRerunArrives() {
    learn(1, true, Edition.newBuilder().addRuns(run(10, 100, NEAR, FAR)).addDeparted(FAR));
    planner.ended(onlyRead(0), false, 0);
    assertThat(planner.plan(0, true)).isEmpty();
    assertThat(planner.question().getWantedList()).containsExactly(10L);

    learn(1, true, peers().addRevoked(10).addRuns(run(11, 101, FAR)));
    finish(onlyRead(0));

    assertThat(planner.question().getWantedList()).isEmpty();
    assertThat(planner.pieces(3)).containsExactly(101L);
  }

  @Test
  void aNewLeadersFeedKeepsWhatHasArrivedAndDropsWhatItDoesNotList() {
    learn(1, true, Edition.newBuilder().addRuns(run(10, 100, NEAR)).addRuns(run(20, 200, NEAR)));
    finish(onlyRead(0));

    learn(2, true, peers().addRuns(run(10, 300, FAR)));

    assertThat(planner.plan(0, true)).isEmpty();
    assertThat(planner.pieces(3)).containsExactly(100L);
    assertThat(planner.question().getFrom()).isOne();
  }

  @Test
  void aRangeThatIsAddedWhileAReadIsUnderWayIsFetchedToo() {
    learn(1, true, Edition.newBuilder().addRuns(run(10, 100, NEAR)));
    FetchPlanner.Read first = onlyRead(0);
    planner.gather(Set.of(3, 4));
    finish(first);

    assertThat(planner.whole(3)).isTrue();
    assertThat(planner.whole(4)).isFalse();
    assertThat(onlyRead(0).wants.getFirst().ranges()).containsExactly(4);
  }

  private FetchPlanner.Read onlyRead(long now) {
    List<FetchPlanner.Read> reads = planner.plan(now, true);
    assertThat(reads).hasSize(1);
    return reads.getFirst();
  }

  /** A piece is the id of the object that it came from. */
  private void finish(FetchPlanner.Read read) {
    for (FetchPlanner.Want want : read.wants) {
      planner.arrived(read, want, Collections.nCopies(want.ranges().size(), want.object()), 0);
    }
    planner.ended(read, false, 0);
  }

  private void learn(long feed, boolean complete, Edition.Builder edition) {
    planner.learn(
        MapOutputs.newBuilder()
            .setFeed(feed)
            .setComplete(complete)
            .addEditions(edition.build().toByteString())
            .build());
  }

  private static Edition.Builder peers() {
    return Edition.newBuilder()
        .addPeers(ListedPeer.newBuilder().setNumber(NEAR).setContact(contact("near", "up")))
        .addPeers(ListedPeer.newBuilder().setNumber(FAR).setContact(contact("far", "down")));
  }

  private static ListedRun run(long digest, long object, Integer... holders) {
    return ListedRun.newBuilder()
        .setDigest(digest)
        .setObject(object)
        .addAllHolders(List.of(holders))
        .build();
  }

  private static Contact contact(String name, String floor) {
    return Contact.newBuilder().setName(name).setFloor(floor).build();
  }
}

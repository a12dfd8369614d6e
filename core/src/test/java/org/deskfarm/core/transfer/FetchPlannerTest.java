package org.deskfarm.core.transfer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderNews;
import org.deskfarm.format.wire.ListHead;
import org.deskfarm.format.wire.ListPage;
import org.deskfarm.format.wire.ListedShelf;
import org.deskfarm.format.wire.RunListing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FetchPlannerTest {
  private static final Contact NEAR = contact("near", "up");
  private static final Contact FAR = contact("far", "down");

  private final List<ByteString> pages = new ArrayList<>();
  private long listing;
  private final Set<String> suspects = new HashSet<>();

  /** By digest, the object that its pieces last came from. */
  private final Map<Long, Long> objects = new HashMap<>();

  private final FetchPlanner planner =
      new FetchPlanner(1, 0, contact("self", "up"), suspects::contains, new SplittableRandom(1));

  @BeforeEach
  void gatherOneRange() {
    planner.gather(Set.of(3));
  }

  @Test
  void aRangeIsWholeOnceTheListingIsCompleteAndEveryRunHasArrivedFromItsOwnFloor() {
    learn(
        1,
        false,
        ListPage.newBuilder().addShelves(run(10, 100, FAR, NEAR)).addShelves(run(20, 200, NEAR)));
    FetchPlanner.Read read = onlyRead(0);
    assertThat(read.holder.getName()).isEqualTo("near");

    finish(read);
    assertThat(planner.whole(3)).isFalse();
    learn(1, true, ListPage.newBuilder());
    assertThat(pieces(3)).containsExactly(100L, 200L);
    assertThat(planner.whole(3)).isTrue();
  }

  @Test
  void aHolderThatThisPeerWasWarnedOfIsPassedOver() {
    suspects.add("near");
    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100, NEAR, FAR)));

    assertThat(onlyRead(0).holder.getName()).isEqualTo("far");
  }

  @Test
  void aReadThatStandsStillIsOvertakenOnceAReduceWaits() {
    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100, NEAR, FAR)));
    onlyRead(0);

    assertThat(planner.plan(2_000, false)).isEmpty();
    FetchPlanner.Read second = onlyRead(2_000);
    assertThat(second.holder.getName()).isEqualTo("far");
    finish(second);
    assertThat(planner.whole(3)).isTrue();
  }

  @Test
  void aRunThatNoHolderGivesIsWantedUntilItsRerunArrives() {
    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100, NEAR)));
    planner.ended(onlyRead(0), false, 0);
    assertThat(planner.plan(0, true)).isEmpty();
    assertThat(missed(0)).containsExactly(10L);
    assertThat(planner.report(500)).isNull();
    assertThat(missed(1_000)).containsExactly(10L);

    learn(1, true, ListPage.newBuilder().addRevoked(10).addShelves(run(11, 101, FAR)));
    finish(onlyRead(0));

    assertThat(missed(2_000)).isEmpty();
    assertThat(planner.report(9_000)).isNull();
    assertThat(pieces(3)).containsExactly(101L);
  }

  @Test
  void aNewLeadersListingKeepsWhatHasArrivedAndDropsWhatItDoesNotList() {
    learn(
        1,
        true,
        ListPage.newBuilder().addShelves(run(10, 100, NEAR)).addShelves(run(20, 200, NEAR)));
    finish(onlyRead(0));

    learn(2, true, ListPage.newBuilder().addShelves(run(10, 300, FAR)));

    assertThat(planner.plan(0, true)).isEmpty();
    assertThat(pieces(3)).containsExactly(100L);
  }

  @Test
  void aRangeThatIsAddedWhileAReadIsUnderWayIsFetchedToo() {
    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100, NEAR)));
    FetchPlanner.Read first = onlyRead(0);
    planner.gather(Set.of(3, 4));
    finish(first);

    assertThat(planner.whole(3)).isTrue();
    assertThat(planner.whole(4)).isFalse();
    assertThat(onlyRead(0).wants.getFirst().ranges()).containsExactly(4);
  }

  @Test
  void aKeeperThatChangesAPageOrStandsStillIsPassedOverAndAtLastTheLeaderIsAsked() {
    list(1, true, ListPage.newBuilder().addShelves(run(10, 100, NEAR)));
    ListReader.Ask first = onlyAsk(0);
    assertThat(first.keeper).isEqualTo(NEAR);
    ByteString forged = ListPage.newBuilder().addShelves(run(10, 666, NEAR)).build().toByteString();
    planner.answered(first, EncodedPages.answer(first.request, List.of(forged)), 0);
    assertThat(planner.plan(0, true)).isEmpty();
    assertThat(planner.whole(3)).isFalse();

    ListReader.Ask second = onlyAsk(0);
    assertThat(second.keeper).isEqualTo(FAR);
    assertThat(planner.asks(500)).isEmpty();
    ListReader.Ask third = onlyAsk(2_000);
    assertThat(third.keeper).isNull();
    planner.answered(third, EncodedPages.answer(third.request, pages), 2_000);
    planner.answered(second, EncodedPages.answer(second.request, pages), 2_000);

    finish(onlyRead(2_000));
    assertThat(pieces(3)).containsExactly(100L);
    assertThat(planner.whole(3)).isTrue();
  }

  @Test
  void aSlowKeeperCostsNoSecondConnectionUntilTheMapsAreDone() {
    list(1, false, ListPage.newBuilder().addShelves(run(10, 100, NEAR)));
    assertThat(onlyAsk(0).keeper).isEqualTo(NEAR);

    assertThat(planner.asks(3_000)).isEmpty();

    list(1, true, ListPage.newBuilder());
    assertThat(onlyAsk(3_000).keeper).isEqualTo(FAR);
  }

  @Test
  void aRunStaysMissedThoughItIsListedAgainAndAgain() {
    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100, NEAR)));
    planner.ended(onlyRead(0), true, 0);
    assertThat(planner.plan(0, true)).isEmpty();

    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100, NEAR, FAR)));

    assertThat(onlyRead(0).holder).isEqualTo(FAR);
    assertThat(missed(0)).containsExactly(10L);
  }

  @Test
  void aReadFromAHolderThatIsNoLongerListedIsOvertakenAtOnce() {
    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100, NEAR)));
    onlyRead(0);
    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100, FAR)));

    assertThat(onlyRead(0).holder).isEqualTo(FAR);
  }

  @Test
  void onlyWhatAnotherHomeLacksOfARangeIsReadFromTheRuns() {
    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100)).addShelves(run(20, 200, NEAR)));
    RangeCopy copy = copyRangeFour();
    assertThat(planner.plan(0, true)).isEmpty();
    assertThat(planner.whole(4)).isFalse();

    objects.put(10L, 100L);
    planner.arrived(copy, 10);
    planner.ended(copy);
    assertThat(planner.whole(4)).isFalse();
    finish(onlyRead(0));

    assertThat(planner.whole(4)).isTrue();
    assertThat(pieces(4)).containsExactly(100L, 200L);
  }

  @Test
  void aCopyThatTricklesIsOvertakenByReadsOfTheRuns() {
    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100, NEAR)));
    RangeCopy copy = copyRangeFour();
    for (long now = 500; now <= 3_000; now += 500) {
      planner.advanced(copy, 1_000, now);
      assertThat(planner.copies(now, true)).isEmpty();
    }

    finish(onlyRead(3_000));

    assertThat(planner.whole(4)).isTrue();
  }

  @Test
  void aPieceThatIsDroppedIsTheOnlyOneToBeReadAgain() {
    learn(
        1,
        true,
        ListPage.newBuilder().addShelves(run(10, 100, NEAR)).addShelves(run(20, 200, NEAR)));
    finish(onlyRead(0));

    assertThat(planner.drop(3, digest -> digest == 20)).isTrue();

    assertThat(planner.whole(3)).isFalse();
    assertThat(onlyRead(0).wants).extracting(FetchPlanner.Want::object).containsExactly(200L);
  }

  @Test
  void listingWholeRunsAgainLooksAtNoRangeAlsoUnderANewLeader() {
    planner.gather(IntStream.range(0, 1_000).boxed().collect(Collectors.toSet()));
    var page = ListPage.newBuilder();
    IntStream.rangeClosed(1, 200).forEach(digest -> page.addShelves(run(digest, digest, NEAR)));
    learn(1, true, page);
    assertThat(planner.account.lookups).isLessThanOrEqualTo(200);
    finish(onlyRead(0));
    long before = planner.account.lookups;

    learn(1, true, page);
    learn(2, true, page);

    assertThat(planner.whole(999)).isTrue();
    assertThat(planner.account.lookups).isEqualTo(before);
  }

  /** The test's own record is a plain set of pieces for each range. */
  @Test
  void whateverHappensARangeIsWholeOnlyWithEveryPieceAndBecomesSo() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      Map<Integer, Set<Long>> here = new HashMap<>();
      List<FetchPlanner.Read> reads = new ArrayList<>();
      List<RangeCopy> copies = new ArrayList<>();
      planner.gather(Set.of());
      learn(listing + 1, true, ListPage.newBuilder());
      for (int step = 0; step < 200 || !reads.isEmpty() || !copies.isEmpty(); step++) {
        int range = random.nextInt(5);
        long digest = random.nextLong(12);
        switch (step < 200 ? random.nextInt(9) : 7 + step % 2) {
          case 0 ->
              learn(
                  listing,
                  true,
                  ListPage.newBuilder().addShelves(run(digest, 1, digest % 2 == 0 ? NEAR : FAR)));
          case 1 -> learn(listing, true, ListPage.newBuilder().addRevoked(digest));
          case 2 -> here.remove(range);
          case 3 -> here.putIfAbsent(range, new HashSet<>());
          case 4 -> {
            planner.copyFrom(range, FAR);
            here.putIfAbsent(range, new HashSet<>());
          }
          case 5 -> {
            planner.drop(range, each -> each % 3 == digest % 3);
            here.getOrDefault(range, new HashSet<>()).removeIf(each -> each % 3 == digest % 3);
          }
          case 6 ->
              copies.forEach(
                  copy -> {
                    planner.arrived(copy, digest);
                    here.getOrDefault(copy.range, new HashSet<>()).add(digest);
                  });
          case 7 -> {
            copies.forEach(planner::ended);
            copies.clear();
          }
          default -> {
            if (!reads.isEmpty()) {
              FetchPlanner.Read read = reads.remove(random.nextInt(reads.size()));
              finish(read);
              read.wants.forEach(
                  want ->
                      want.ranges()
                          .forEach(
                              each -> here.getOrDefault(each, new HashSet<>()).add(want.digest())));
            }
          }
        }
        planner.gather(new TreeSet<>(here.keySet()));
        copies.addAll(planner.copies(0, true));
        reads.addAll(planner.plan(0, true));
        here.forEach(
            (each, pieces) -> {
              assertThat(pieces)
                  .containsAll(Arrays.stream(planner.gathered(each)).boxed().toList());
              assertThat(
                      !planner.whole(each)
                          || Arrays.stream(planner.listed()).allMatch(pieces::contains))
                  .isTrue();
            });
      }
      assertThat(here.keySet()).as("seed " + seed).allMatch(planner::whole);
    }
  }

  @Test
  void aHolderThatTheLeaderSaysHasGoneIsLeftAtOnceAndIsCalledWhereItReturns() {
    learn(1, true, ListPage.newBuilder().addShelves(run(10, 100, NEAR, FAR)));
    FetchPlanner.Read first = onlyRead(0);

    tell(NEAR, HolderNews.State.ABSENT);
    FetchPlanner.Read second = onlyRead(0);
    assertThat(second.holder).isEqualTo(FAR);
    planner.ended(first, true, 0);
    planner.ended(second, true, 0);
    tell(FAR, HolderNews.State.ABSENT);
    assertThat(planner.plan(0, true)).isEmpty();
    assertThat(planner.plan(1_000, true)).isEmpty();
    assertThat(missed(1_000)).containsExactly(10L);

    Contact moved = NEAR.toBuilder().setPort(9).build();
    tell(moved, HolderNews.State.SUSPECTED);
    assertThat(onlyRead(2_000).holder).isEqualTo(moved);
  }

  @Test
  void aLongListComesInBoundedAnswersAndCountsOnlyOnceItIsVouchedFor() {
    for (int page = 0; page < 10; page++) {
      var shelf = ListedShelf.newBuilder().addHolders(NEAR);
      IntStream.range(5_000 * page, 5_000 * page + 5_000)
          .forEach(run -> shelf.addDigests(run).addObjects(run));
      list(1, true, ListPage.newBuilder().addShelves(shelf));
    }
    List<ByteString> forged = new ArrayList<>(pages);
    forged.set(0, pages.get(1));
    List<Contact> asked = new ArrayList<>();

    while (planner.listed().length == 0) {
      ListReader.Ask ask = onlyAsk(0);
      asked.add(ask.keeper);
      var answer = EncodedPages.answer(ask.request, NEAR.equals(ask.keeper) ? forged : pages);
      assertThat(answer.getSerializedSize()).isLessThan(2 * EncodedPages.MESSAGE_BYTES);
      planner.answered(ask, answer, 0);
    }

    assertThat(asked).containsExactly(NEAR, NEAR, NEAR, FAR, FAR, FAR);
    assertThat(planner.listed()).hasSize(50_000);
  }

  private void tell(Contact holder, HolderNews.State state) {
    var news = HolderNews.newBuilder().setContact(holder).setState(state);
    planner.heard(
        RunListing.newBuilder().setName(listing).setComplete(true).addHolders(news).build());
  }

  private RangeCopy copyRangeFour() {
    planner.copyFrom(4, FAR);
    planner.gather(Set.of(4));
    return planner.copies(0, true).getFirst();
  }

  private FetchPlanner.Read onlyRead(long now) {
    List<FetchPlanner.Read> reads = planner.plan(now, true);
    assertThat(reads).hasSize(1);
    return reads.getFirst();
  }

  /** A piece is the id of the object that it came from. */
  private List<Long> pieces(int range) {
    assertThat(planner.gathered(range)).contains(planner.listed());
    return Arrays.stream(planner.listed()).mapToObj(objects::get).toList();
  }

  private void finish(FetchPlanner.Read read) {
    for (FetchPlanner.Want want : read.wants) {
      objects.put(want.digest(), want.object());
      planner.arrived(read, want, 0);
    }
    planner.ended(read, false, 0);
  }

  private void learn(long name, boolean complete, ListPage.Builder page) {
    list(name, complete, page);
    for (ListReader.Ask ask : planner.asks(0)) {
      planner.answered(ask, EncodedPages.answer(ask.request, pages), 0);
    }
  }

  private void list(long name, boolean complete, ListPage.Builder page) {
    if (name != listing) {
      listing = name;
      pages.clear();
    }
    pages.add(page.build().toByteString());
    long hash = 0;
    for (ByteString each : pages) {
      hash = EncodedPages.hash(hash, each);
    }
    var head =
        ListHead.newBuilder().setPages(pages.size()).setHash(hash).addKeepers(NEAR).addKeepers(FAR);
    planner.heard(
        RunListing.newBuilder().setName(name).setComplete(complete).addHeads(head).build());
  }

  private ListReader.Ask onlyAsk(long now) {
    List<ListReader.Ask> asks = planner.asks(now);
    assertThat(asks).hasSize(1);
    return asks.getFirst();
  }

  private List<Long> missed(long now) {
    return requireNonNull(planner.report(now)).getDigestsList();
  }

  private static ListedShelf run(long digest, long object, Contact... holders) {
    return ListedShelf.newBuilder()
        .addDigests(digest)
        .addObjects(object)
        .addAllHolders(List.of(holders))
        .build();
  }

  private static Contact contact(String name, String floor) {
    return Contact.newBuilder().setName(name).setFloor(floor).build();
  }
}

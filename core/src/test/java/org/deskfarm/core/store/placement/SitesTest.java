package org.deskfarm.core.store.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.LinkRate;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Placement;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.Subnet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where data lies in an office of several buildings, and what crosses between them. */
class SitesTest {
  private static final long NARROW_BITS_PER_SECOND = 20_000_000;

  private final FakeOffice office = new FakeOffice(0, 7);

  @Test
  void aPutIsInAllThreeSitesWhenItIsAcknowledgedAndNothingMoreCrosses() {
    open("/a/1", "/a/2", "/b/1", "/b/2", "/c/1", "/c/2");

    List<Long> ids = office.put("/claims", 24);

    assertThat(ids).allSatisfy(id -> assertThat(sitesOf(id)).containsOnly("a", "b", "c"));
    office.run(60_000);
    assertThat(office.fsck().getUnprotected()).isZero();
    assertThat(crossings()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 0.5", "true, 0.2"})
  void aNarrowLinkHoldsNoPutUpAndCarriesOneCopyInTheStatedTime(boolean jobRuns, double share) {
    open("/hq/1", "/hq/2", "/hq/3", "/branch/1");
    narrow("branch");
    office.leader().shuffling(jobRuns);

    List<Long> ids = office.put("/claims", 24);

    assertThat(office.fsck().getInOneSite()).isEqualTo(24);
    office.run(
        5_000 + (long) (24 * FakeOffice.CHUNK_BYTES * 8_000 / (share * NARROW_BITS_PER_SECOND)));
    assertThat(office.fsck().getInOneSite()).isZero();
    office.run(120_000);
    assertThat(office.fsck().getUnprotected()).isZero();
    assertThat(crossings()).isEqualTo(24);
    assertThat(ids)
        .allSatisfy(id -> assertThat(sitesOf(id)).containsExactly("branch", "branch", "hq", "hq"));
  }

  @Test
  void aClientBehindANarrowLinkWritesAndReadsInItsOwnSite() {
    open("/hq/1", "/hq/2", "/hq/3", "/branch/1");
    narrow("branch");
    office.clientHost = "10.9.0.7";

    List<Long> ids = office.put("/claims", 8);

    assertThat(ids).allSatisfy(id -> assertThat(sitesOf(id)).containsOnly("branch"));
    var locate = StoreRequest.newBuilder().setLocate(Locate.newBuilder().addAllObjects(ids));
    assertThat(office.ask(locate).getLocations().getReaderSite()).isEqualTo("/branch/");
  }

  @Test
  void aJobsOutputCrossesANarrowLinkAsItIsWritten() {
    open("/hq/1", "/hq/2", "/hq/3", "/branch/1");
    narrow("branch");
    var part = StoreRequest.newBuilder().setPlace(Place.newBuilder().setCount(1).addHolders("0"));

    Placement placed =
        office.ask(new Identity(Identity.Role.PEER, "0"), part).getPlacements().getPlacements(0);

    assertThat(placed.getTargetsList()).anyMatch(target -> target.getFloor().equals("/branch/1"));
  }

  @Test
  void soDoesItsCode() {
    open("/hq/1", "/hq/2", "/hq/3", "/branch/1");
    narrow("branch");

    assertThat(office.place(Place.newBuilder().setCount(1).setPurpose(Purpose.CODE)).getFirst())
        .containsAnyElementsOf(peersIn("branch"));
  }

  @Test
  void codeIsPutAgainIfAllItsPresentHoldersAreInOneSite() {
    open("/a/1", "/b/1", "/c/1");
    var code = BeginPut.newBuilder().setPath("/.code/ann/jar").setCode(true);
    int lease = office.begin(code).getLease();
    long id = office.send(lease, 0, 1).getFirst();
    office.commit(lease, 1);
    office.run(30_000);
    assertThatThrownBy(() -> office.begin(code)).hasMessageContaining("exists already");

    office.holders(id).stream()
        .filter(peer -> !peersIn("a").contains(peer))
        .forEach(FakePeer::leave);
    office.run(10);

    assertThat(office.leader().presentHolders(id)).hasSize(2);
    assertThat(office.begin(code).getLease()).isGreaterThan(lease);
  }

  @Test
  void twoSitesWithFastLinksDoWithoutAThirdBehindANarrowOne() {
    open("/a/1", "/a/2", "/b/1", "/b/2", "/b/3", "/branch/1");
    narrow("branch");

    office.putProtected("/claims", 24);

    assertThat(office.fsck().getInOneSite()).isZero();
    assertThat(peersIn("branch")).allMatch(peer -> peer.disk.isEmpty());
  }

  @Test
  void whatIsPutWhileTheOtherSiteIsDarkIsCountedByAnyLeaderAndCrossesLater() {
    open("/a/1", "/a/2", "/b/1", "/b/2");
    peersIn("b").forEach(FakePeer::leave);
    office.run(10);
    office.putProtected("/claims", 12);
    office.failOver();
    office.run(20_000);
    assertThat(office.fsck().getInOneSite()).isEqualTo(12);

    peersIn("b").forEach(FakePeer::join);
    office.run(30_000);

    assertThat(office.fsck().getInOneSite()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {6, 4.25})
  void whatIsPutWhileOneOfThreeSitesIsDarkEvensOutWhenItReturns(double limit) {
    office.catalogue.holdings.limitDisks(limit);
    office.floors = List.of("/a/1", "/b/1", "/c/1");
    office.add(66);
    office.run(4_000);
    peersIn("c").forEach(FakePeer::leave);
    office.run(2_000);
    List<Long> ids = office.putProtected("/claims", 32);

    peersIn("c").forEach(FakePeer::join);
    office.run(120_000);

    assertThat(ids).allSatisfy(id -> assertThat(sitesOf(id)).containsOnly("a", "b", "c"));
    assertThat(
            office
                .catalogue
                .objects
                .group(ids.getFirst())
                .parity()
                .boxed()
                .flatMap(id -> sitesOf(id).stream())
                .collect(Collectors.groupingBy(site -> site, Collectors.counting()))
                .values())
        .containsExactlyInAnyOrder(12L, 12L, 8L);
    assertThat(office.copiesOnDisks() / 32.0).isLessThanOrEqualTo(limit);
    office.orders.clear();
    office.run(60_000);
    assertThat(office.acquires()).isEmpty();
  }

  @Test
  void aSiteThatIsLostIsMadeUpForInTheOtherTwo() {
    open("/a/1", "/b/1", "/c/1");
    List<Long> ids = office.putProtected("/claims", 24);

    peersIn("c").forEach(FakePeer::leave);
    office.run(120_000);
    office.skip(4 * 86_400_000L);
    office.run(120_000);

    assertThat(ids).allSatisfy(id -> assertThat(sitesOf(id)).startsWith("a", "a", "b", "b", "c"));
  }

  @Test
  void onManyFloorsAGroupIsReadOnceForAllItsParity() {
    office.floors = IntStream.range(0, 16).mapToObj(floor -> "" + floor).toList();
    office.add(160);
    office.run(4_000);

    List<Long> ids = office.putProtected("/claims", 64);

    assertThat(office.acquires())
        .filteredOn(given -> given.order().getAcquire().getParity())
        .hasSize(2);
    assertThat(ids)
        .allSatisfy(
            id ->
                assertThat(office.holders(id).stream().map(FakePeer::floor).distinct()).hasSize(2));
  }

  private void open(String... floors) {
    office.floors = List.of(floors);
    office.add(24);
    office.run(4_000);
  }

  private void narrow(String site) {
    office.term.sessionManager.announce(
        Policy.newBuilder()
            .setVersion(1)
            .addSubnets(Subnet.newBuilder().setAddresses("10.9.0.0/16").setSite(site))
            .addLinks(
                LinkRate.newBuilder()
                    .setTier("site")
                    .setPlace(site)
                    .setBitsPerSecond(NARROW_BITS_PER_SECOND))
            .build());
    office.run(2_000);
  }

  private List<FakePeer> peersIn(String site) {
    return office.peers.stream().filter(peer -> Tier.SITE.of(peer.info).equals(site)).toList();
  }

  private List<String> sitesOf(long id) {
    return office.holders(id).stream().map(peer -> Tier.SITE.of(peer.info)).sorted().toList();
  }

  /** The objects that repair has read from another site, or delivered to one. */
  private long crossings() {
    return office.acquires().stream()
        .flatMap(
            given -> {
              Acquire order = given.order().getAcquire();
              return Stream.of(
                      order.getSourcesList().stream().limit(1),
                      order.getRecipe().getTermsList().stream().map(term -> term.getHolders(0)),
                      order.getDeliveriesList().stream().map(delivery -> delivery.getTarget()))
                  .flatMap(ends -> ends)
                  .filter(end -> !Floors.sameSite(end.getFloor(), given.to().floor()));
            })
        .count();
  }
}

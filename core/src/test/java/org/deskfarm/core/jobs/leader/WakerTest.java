package org.deskfarm.core.jobs.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Policy;
import org.deskfarm.format.wire.PolicySetting;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WakerTest {
  private final FakeOffice office = new FakeOffice(24, 7);
  private final List<Long> input = new ArrayList<>();
  private final JobStatus.Builder job = JobStatus.newBuilder();
  private boolean jobRuns = true;
  private boolean awaitsAll;
  private int jobs = 1;
  private long memory;
  private int atOnce;
  private Waker waker;

  @BeforeEach
  void eachPcHasASlotAndAJobRuns() {
    for (FakePeer peer : office.peers) {
      peer.info = peer.info.toBuilder().setSlots(1).build();
      peer.join();
    }
    office.run(1_000);
    wake(true);
    waker =
        new Waker(
            office.loop,
            office.term.sessionManager,
            office.leader(),
            () ->
                Collections.nCopies(
                    jobRuns ? jobs : 0,
                    new Waker.Appetite(job.build(), missing(), awaitsAll, memory, atOnce)));
    office.loop.every(100, waker::tick);
  }

  @Test
  void aNeighbourWakesTheOneHolderThatHasAllAndTheOthersOnlyIfItStaysOff() {
    holdersOfTwoChunksLeave();

    office.run(Waker.RISING_MILLIS - 5_000);
    assertThat(called()).containsExactly("0");
    assertThat(office.peers)
        .filteredOn(peer -> !peer.woke.isEmpty())
        .extracting(peer -> Tier.SWITCH.of(peer.info))
        .containsExactly("low/switch0");

    office.run(20_000);
    assertThat(called()).hasSize(3).doesNotHaveDuplicates();

    office.run(10 * Waker.RISING_MILLIS);
    assertThat(called()).hasSize(3 * 5);
  }

  @Test
  void aHolderThatWasCalledBeforeTheRestIsNotTheirWave() {
    holdersOfTwoChunksLeave();
    office.run(30_000);
    awaitsAll = true;
    office.run(30_000);

    office.peers.getFirst().join();
    waker.joined("0");
    office.run(30_000);
    assertThat(waker.waveIsToCome()).isTrue();

    called().forEach(waker::joined);
    office.run(6_000);
    assertThat(waker.waveIsToCome()).isFalse();
  }

  @Test
  void aJobThatAwaitsTheHoldersOfItsBaseHasEveryPcCalled() {
    office.peers.subList(0, 4).forEach(FakePeer::leave);
    awaitsAll = true;

    office.run(10_000);

    assertThat(called()).containsExactlyInAnyOrder("0", "1", "2", "3");
  }

  @Test
  void aPcThatWasSwitchedOffWhileItRestedIsCalledForItsSlots() {
    for (int usual = 0; usual < 2; usual++) {
      FakePeer peer = office.peers.get(usual);
      peer.info = peer.info.toBuilder().setSlots(0).setUsualSlots(usual).build();
      peer.join();
      office.run(1_000);
      peer.leave();
    }
    awaitsAll = true;
    office.run(10_000);

    assertThat(called()).containsExactly("1");
  }

  @Test
  void nobodyIsWokenUnlessThePolicySaysSo() {
    wake(false);
    holdersOfTwoChunksLeave();

    office.run(60_000);

    assertThat(called()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"+00:00, false", "+12:00, true", "'', true"})
  void inWorkingHoursNobodyIsCalledAndNoReaderIsToldToWait(String zone, boolean wakes) {
    for (FakePeer peer : office.peers) {
      peer.info = peer.info.toBuilder().setTimeZone(zone).build();
      peer.join();
    }
    office.run(1_000);
    int hour = Instant.ofEpochMilli(office.loop.wallClock()).atZone(ZoneOffset.UTC).getHour();
    String hours = "Mon-Sun %02d:00-%02d:59".formatted(hour, Math.min(23, hour + 1));
    var policy = Policy.newBuilder();
    policy.addSettingsBuilder().setKey("wake").setValue("true");
    policy.addSettingsBuilder().setKey("working_hours").setValue(hours);
    office.term.sessionManager.announce(policy.build());
    holdersOfTwoChunksLeave();
    office.run(10_000);

    var locate = StoreRequest.newBuilder().setLocate(Locate.newBuilder().addAllObjects(input));
    assertThat(office.ask(locate).getLocations().getWaking()).isEqualTo(wakes);
    assertThat(called()).hasSize(wakes ? 1 : 0);
  }

  @Test
  void aChunkWhoseHoldersCannotBeWokenIsReachedThroughItsGroup() {
    input.add(office.putProtected("/claims", 12).getFirst());
    List<FakePeer> deaf = office.holders(input.getFirst());
    deaf.forEach(FakePeer::leave);
    for (int number = 0; missing().isEmpty(); number++) {
      office.peers.get(number).leave();
      office.run(10);
    }

    for (int round = 0; round < 10; round++) {
      office.run(Waker.RISING_MILLIS);
      called().stream()
          .map(office::peer)
          .filter(peer -> !peer.up && !deaf.contains(peer))
          .forEach(FakePeer::join);
    }

    assertThat(missing()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"120, 1000, 0", "270, 1000, 6", "3600, 1000, 18", "3600, 8, 2"})
  void moreAreWokenOnlyAsFarAsTheyWouldFindWork(long secondsLeft, int tasks, int woken) {
    job.setElapsedMillis(60_000).setMillisLeft(1_000 * secondsLeft).setSplits(tasks);
    office.peers.subList(6, 24).forEach(FakePeer::leave);

    office.run(60_000);

    assertThat(called()).hasSize(woken).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"12, 1, 0, 6", "6, 1, 0, 0", "1, 1000, 8, 2"})
  void theJobsWantsAddUpWithinTheirLicences(int count, int tasks, int licences, int woken) {
    jobs = count;
    atOnce = licences;
    job.setElapsedMillis(60_000).setMillisLeft(600_000).setSplits(tasks);
    office.peers.subList(6, 24).forEach(FakePeer::leave);

    office.run(60_000);

    assertThat(called()).hasSize(woken);
  }

  @Test
  void aJobThatNoPresentPcHasTheMemoryForHasOneCalledThatDoes() {
    for (FakePeer peer : office.peers) {
      long allowed = peer.name.equals("23") ? 16_000_000_000L : 2_000_000_000L;
      peer.info = peer.info.toBuilder().setTaskMemoryBytes(allowed).build();
      peer.join();
    }
    office.run(1_000);
    office.peers.subList(6, 24).forEach(FakePeer::leave);
    memory = 4_000_000_000L;
    job.setSplits(1);

    office.run(60_000);

    assertThat(called()).containsExactly("23");
  }

  @ParameterizedTest
  @CsvSource({"47, false", "48, true", "100, true"})
  void aPcIsCalledBeforeItIsGivenUpAndAfterwards(int hoursAway, boolean isCalled) {
    jobRuns = false;
    office.peers.getLast().leave();
    office.run(60_000);

    office.skip(Duration.ofHours(hoursAway).toMillis());
    office.run(1_300_000);

    assertThat(called().contains("23")).isEqualTo(isCalled);
  }

  @Test
  void aLargeInputHasPcsCalledAtOnceAndForAsLongAsTheyAreWanted() {
    job.setInputBytes(1_000_000_000_000L).setSplits(40_000);
    office.peers.subList(6, 24).forEach(FakePeer::leave);

    office.run(10_000);
    assertThat(called()).hasSize(18);

    office.run(5 * Waker.RISING_MILLIS);
    assertThat(called()).hasSize(6 * 18);
  }

  @Test
  void aPutWhoseHoldersFallAsleepAtOnceStillGetsItsParity() {
    long id = putAndLoseSightOfAChunk();
    office.run(30_000);
    assertThat(called()).hasSize(1);

    office.peer(called().getFirst()).join();
    office.run(60_000);
    office.holders(id).forEach(FakePeer::leave);
    office.run(10);

    assertThat(office.fetch(id, "low")).isEqualTo(office.truth.get(id));
  }

  @Test
  void holdersThatStayOffAreNotCalledForItAllNight() {
    putAndLoseSightOfAChunk();

    office.run(3_600_000);

    assertThat(called()).hasSizeBetween(3, 3 * 3);
  }

  @Test
  void aClientsReadHasAHolderWoken() {
    jobRuns = false;
    holdersOfTwoChunksLeave();
    office.run(30_000);
    assertThat(called()).isEmpty();

    office.ask(StoreRequest.newBuilder().setLocate(Locate.newBuilder().addAllObjects(input)));
    office.run(30_000);

    assertThat(called()).containsExactly("0");
  }

  @ParameterizedTest
  @CsvSource({"true, false, 0", "false, true, 1000000000", "false, false, 1000"})
  void aPcThatCannotTakeACopyKeepsNoSleeperFromBeingCalled(
      boolean witness, boolean draining, long free) {
    jobRuns = false;
    FakePeer third = office.peers.get(2);
    third.info = third.info.toBuilder().setStoresNothing(witness).setDraining(draining).build();
    third.freeBytes = free;
    third.join();
    office.peers.subList(3, 24).forEach(FakePeer::leave);
    office.run(10_000);
    var chunk = Place.newBuilder().setCount(1).setSize(FakeOffice.CHUNK_BYTES);

    for (int tries = 0; tries < 10; tries++) {
      assertThatThrownBy(() -> office.place(chunk))
          .isInstanceOfSatisfying(
              Refused.class,
              refused -> {
                assertThat(refused.reason()).isEqualTo(Refusal.Reason.UNAVAILABLE);
                assertThat(refused.toMessage().getWaking()).isTrue();
              });
      office.run(1_000);
    }

    assertThat(called()).hasSize(1);
    office.peer(called().getFirst()).join();
    office.run(1_000);
    assertThat(office.place(chunk).getFirst()).hasSize(3);
  }

  @Test
  void allAreWokenAndKeptAwakeJustBeforeAJobThatIsDueAndOnlyThen() {
    jobRuns = false;
    long due = office.loop.wallClock() + 600_000;
    for (int ago = 2; ago > 0; ago--) {
      office.catalogue.habits.starts.began(due - Duration.ofDays(ago).toMillis(), 0);
    }
    office.peers.subList(0, 3).forEach(FakePeer::leave);
    office.run(600_000 - Waker.AHEAD_MILLIS - 5_000);
    assertThat(called()).isEmpty();

    office.run(Waker.AHEAD_MILLIS);
    assertThat(called()).containsAll(office.peers.stream().map(peer -> peer.name).toList());
    assertThat(office.peers.subList(3, 24)).allMatch(peer -> peer.woke.contains(peer.name));
    assertThat(waker.wokeAhead()).isTrue();

    office.run(600_000);
    int calls = called().size();
    office.run(3_600_000);
    assertThat(called()).hasSize(calls);
    assertThat(waker.wokeAhead()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, true",
    "false, false, false",
    "false, true, false",
    "true, true, false"
  })
  void wakingIsSeenToWorkOnlyIfTheCalledComeAndTheOthersDoNot(
      boolean calledCome, boolean othersCome, boolean seen) {
    jobRuns = false;
    office.run(10_000);
    List<FakePeer> sleepers = office.peers.subList(0, 12);
    sleepers.forEach(FakePeer::leave);
    for (int minutes = 0; called().isEmpty(); minutes++) {
      assertThat(minutes).isLessThanOrEqualTo(60);
      office.run(60_000);
    }

    for (FakePeer sleeper : sleepers) {
      if (called().contains(sleeper.name) ? calledCome : othersCome) {
        sleeper.join();
        waker.joined(sleeper.name);
      }
    }
    office.run(Waker.RISING_MILLIS + 10_000);

    assertThat(office.catalogue.holdings.diskLimit()).isEqualTo(seen ? 4.25 : 6);
  }

  private long putAndLoseSightOfAChunk() {
    jobRuns = false;
    long id = office.put("/claims", 12).getFirst();
    office.holders(id).forEach(FakePeer::leave);
    return id;
  }

  private void holdersOfTwoChunksLeave() {
    for (int other : new int[] {1, 3}) {
      input.add(
          office.store(
              Purpose.FILE,
              IntStream.of(0, other, other + 1).mapToObj(office.peers::get).toList()));
    }
    office.peers.subList(0, 5).forEach(FakePeer::leave);
  }

  private void wake(boolean on) {
    var setting = PolicySetting.newBuilder().setKey("wake").setValue("" + on);
    Policy policy = Policy.newBuilder().addSettings(setting).build();
    office.term.sessionManager.announce(policy);
    office.catalogue.follow(new OfficePolicy(policy));
  }

  private List<Long> missing() {
    return input.stream().filter(id -> !office.leader().readable(id)).toList();
  }

  private List<String> called() {
    return office.peers.stream().flatMap(peer -> peer.woke.stream()).toList();
  }
}

package org.deskfarm.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.WriteOutcome;
import org.junit.jupiter.api.Test;

class WritePlanTest {
  private long now;
  private int named;
  private final PeerChooser peers = new PeerChooser("here", () -> now, new Random(1), _ -> false);
  private final WritePlan plan =
      new WritePlan(peers, ObjectRef.getDefaultInstance(), Place.getDefaultInstance(), List.of());

  @Test
  void aTargetThatWasGivenUpOnIsAvoidedHoweverLongTheNextTryTakes() {
    fail("a");
    now += 16_000;
    fail("b");

    assertThat(plan.questions(List.of()))
        .extracting(question -> List.copyOf(question.getAvoidList()))
        .containsExactly(List.of("a", "b"), List.of());
  }

  @Test
  void aSuspectThatIsATargetAfterAllIsWaitedForAndThenNeverUsedAgain() {
    assertThat(fail("a")).as("in haste").isTrue();
    assertThat(fail("a")).as("in haste").isFalse();

    assertThat(plan.questions(List.of())).containsExactly(Place.newBuilder().addAvoid("a").build());
  }

  @Test
  void aWriteThatEveryTargetFailsIsRefusedWithTheirReasons() {
    assertThatThrownBy(() -> IntStream.range(0, 100).forEach(peer -> fail("pc" + peer)))
        .isInstanceOf(Refused.class)
        .hasMessageContaining("three copies could not be written; peer pc3: it is full");
  }

  @Test
  void adviceIsTakenUntilATargetFails() {
    List<Contact> advised =
        Stream.of("a", "b").map(name -> Contact.newBuilder().setName(name).build()).toList();
    Place wish = Place.newBuilder().addAllAdvised(advised).build();
    var write = new WritePlan(peers, ObjectRef.getDefaultInstance(), wish, List.of());
    assertThat(write.known(List.of("self"))).isEqualTo(advised);
    assertThat(write.known(List.of())).as("without a copy of its own").isNull();

    fail("b");

    assertThat(write.known(List.of("self"))).isNull();
    assertThat(write.questions(List.of("self"))).allMatch(place -> place.getAdvisedCount() == 0);
  }

  @Test
  void aTaskAsksOnceForSeveralChunksAndStillSpreadsALargeOutput() {
    Map<List<Contact>, Long> chunks =
        Stream.generate(() -> storeChunk(true))
            .limit(100)
            .collect(Collectors.groupingBy(targets -> targets, Collectors.counting()));

    assertThat(chunks).hasSizeBetween(10, 25);
    assertThat(chunks.values()).allMatch(count -> count <= 10);
  }

  @Test
  void targetsAreNotUsedAgainAfterAFailureASuspicionOrAPause() {
    assertThat(storeChunk(false)).isNotEqualTo(storeChunk(true));

    List<Contact> suspected = storeChunk(true);
    peers.suspect(suspected.getLast().getName());
    List<Contact> stale = storeChunk(true);
    assertThat(stale).isNotEqualTo(suspected);

    now += 60_000;
    assertThat(storeChunk(true)).isNotEqualTo(stale);
  }

  /** Returns its targets. The leader names new ones each time. */
  private List<Contact> storeChunk(boolean delivered) {
    Place wish = Place.newBuilder().setPurpose(Purpose.FILE).setJob(1).build();
    var write = new WritePlan(peers, ObjectRef.getDefaultInstance(), wish, List.of());
    List<Contact> targets = write.known(List.of("self"));
    if (targets == null) {
      targets =
          Stream.generate(() -> Contact.newBuilder().setName("pc" + named++).build())
              .limit(2)
              .toList();
    }
    var _ = write.beginChain(targets);
    if (delivered) {
      write.chainEnded(WriteOutcome.getDefaultInstance());
    } else {
      write.abandon();
    }
    return targets;
  }

  /** Returns whether the try was a hasty one. */
  private boolean fail(String target) {
    assertThat(plan.needsAnotherTry()).isTrue();
    boolean hasty = plan.beginChain(List.of(Contact.newBuilder().setName(target).build()));
    var failure = HolderFailure.newBuilder().setPeer(target).setReason("it is full");
    plan.chainEnded(WriteOutcome.newBuilder().setFailure(failure).build());
    return hasty;
  }
}

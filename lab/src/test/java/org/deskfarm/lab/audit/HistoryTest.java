package org.deskfarm.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.lab.audit.Answer.DONE;
import static org.deskfarm.lab.audit.Answer.EXISTS;
import static org.deskfarm.lab.audit.Answer.NOT_FOUND;
import static org.deskfarm.lab.audit.Answer.UNKNOWN;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.deskfarm.client.get.ChunkLost;
import org.junit.jupiter.api.Test;

/** The checker must pass every history that could happen, and no doctored one. */
final class HistoryTest {
  private static final Answer FAILED = new Answer(Answer.Kind.FAILED, "too few peers");

  private final History history = new History();

  @Test
  void overlappingCallsMayTakeEffectInEitherOrder() {
    add(0, 10, new ShelfCall.Put("a", 1), EXISTS);
    add(1, 9, new ShelfCall.Put("a", 2), DONE);
    add(2, 8, new ShelfCall.Get("a"), NOT_FOUND);
    add(11, 12, new ShelfCall.Get("a"), read(2, 0));
    assertSound();
  }

  @Test
  void aLostPutIsCaught() {
    add(0, 1, new ShelfCall.Put("a", 1), DONE);
    assertCaughtBy(2, 3, new ShelfCall.Get("a"), NOT_FOUND);
  }

  @Test
  void aLossIsCaughtThoughTheFileIsThenRemoved() {
    add(0, 1, new ShelfCall.Put("a", 1), DONE);
    add(2, 3, new ShelfCall.Get("a"), Answer.failed(new IOException("its holders are absent")));
    add(6, 7, new ShelfCall.Remove("a"), DONE);
    assertSound();
    add(4, 5, new ShelfCall.Get("a"), Answer.failed(new ChunkLost("no sound copy")));
    assertThat(history.violations(true)).singleElement().asString().contains("no sound copy");
  }

  @Test
  void twoWinnersOfOneNameAreCaught() {
    add(0, 5, new ShelfCall.Put("a", 1), DONE);
    assertCaughtBy(0, 5, new ShelfCall.Put("a", 2), DONE);
  }

  @Test
  void aStaleReadIsCaught() {
    add(0, 1, new ShelfCall.Put("a", 1), DONE);
    add(2, 3, new ShelfCall.Remove("a"), DONE);
    add(4, 5, new ShelfCall.Put("a", 2), DONE);
    assertCaughtBy(6, 7, new ShelfCall.Get("a"), read(1, 0));
  }

  @Test
  void aMoveInTwoStepsIsCaught() {
    add(0, 1, new ShelfCall.Put("a", 1), DONE);
    add(2, 9, new ShelfCall.Move("a", "b"), DONE);
    assertCaughtBy(3, 4, new ShelfCall.ListNames(), Answer.found(List.of("a", "b")));
  }

  @Test
  void aRepeatedRequestThatIsAppliedTwiceIsCaught() {
    add(0, 1, new ShelfCall.Put("a", 1), DONE);
    add(2, 3, new ShelfCall.Remove("a"), UNKNOWN);
    add(4, 5, new ShelfCall.Put("a", 2), DONE);
    assertCaughtBy(6, 7, new ShelfCall.Get("a"), NOT_FOUND);
  }

  @Test
  void aRefusedPutThatLeftANameIsCaught() {
    add(0, 1, new ShelfCall.Put("a", 1), FAILED);
    assertCaughtBy(2, 3, new ShelfCall.Get("a"), read(1, 0));
  }

  @Test
  void anUnansweredPutMayLandLateOrNeverButCannotBeUndone() {
    add(0, 1, new ShelfCall.Put("a", 1), UNKNOWN);
    add(2, 3, new ShelfCall.Get("a"), NOT_FOUND);
    assertSound();
    add(4, 5, new ShelfCall.Get("a"), read(1, 0));
    assertCaughtBy(6, 7, new ShelfCall.Get("a"), NOT_FOUND);
  }

  @Test
  void anUnansweredPutCannotLandBeforeItWasSent() {
    add(2, 3, new ShelfCall.Put("a", 1), UNKNOWN);
    assertCaughtBy(0, 1, new ShelfCall.Get("a"), read(1, 0));
  }

  @Test
  void aJobReadsItsInputAsItWasAtSubmit() {
    add(0, 1, new ShelfCall.Put("a", 1), DONE);
    add(2, 3, new ShelfCall.Submit(9, "a", "b", false), DONE);
    add(4, 5, new ShelfCall.Remove("a"), DONE);
    add(6, 7, new ShelfCall.Put("a", 2), DONE);
    add(2, 8, new ShelfCall.Finish(9, "b", true), DONE);
    assertCaughtBy(9, 10, new ShelfCall.Get("b"), read(2, 9));
  }

  @Test
  void aPutOntoAReservedOutputIsCaught() {
    add(0, 1, new ShelfCall.Put("a", 1), DONE);
    add(2, 3, new ShelfCall.Submit(9, "a", "b", false), DONE);
    add(2, 8, new ShelfCall.Finish(9, "b", true), DONE);
    assertCaughtBy(4, 5, new ShelfCall.Put("b", 2), DONE);
  }

  @Test
  void aReplacementThatLeavesAGapIsCaught() {
    add(0, 1, new ShelfCall.Put("a", 1), DONE);
    add(2, 3, new ShelfCall.Submit(8, "a", "b", false), DONE);
    add(2, 4, new ShelfCall.Finish(8, "b", true), DONE);
    add(5, 6, new ShelfCall.Submit(9, "a", "b", true), DONE);
    add(5, 11, new ShelfCall.Finish(9, "b", true), DONE);
    assertCaughtBy(7, 8, new ShelfCall.Get("b"), NOT_FOUND);
  }

  @Test
  void theOutputOfACancelledJobIsCaught() {
    add(0, 1, new ShelfCall.Put("a", 1), DONE);
    add(2, 3, new ShelfCall.Submit(9, "a", "b", false), DONE);
    add(2, 8, new ShelfCall.Finish(9, "b", false), DONE);
    assertCaughtBy(4, 5, new ShelfCall.Get("b"), read(1, 9));
  }

  @Test
  void wrongBytesAreReportedAsTheyWereDescribed() {
    add(0, 1, new ShelfCall.Get("a"), Answer.wrong("promise 1: other bytes"));
    assertThat(history.violations(true)).singleElement().asString().contains("other bytes");
  }

  @Test
  void aMapMayRunAgainOnlyIfThreePeersWereOut() {
    history.reruns.add(new History.Rerun(9, 1, 10, 20));
    history.outages.add(new History.Outage(0, "crash", 5, 12));
    history.outages.add(new History.Outage(1, "sleep", 15, 30));
    history.outages.add(new History.Outage(1, "crash", 16, 30));
    history.outages.add(new History.Outage(2, "crash", 21, 30));
    assertThat(history.violations(true)).singleElement().asString().startsWith("promise 4");
    assertThat(history.violations(false)).isEmpty();

    history.outages.add(new History.Outage(3, "cut", 19, 30));
    assertSound();
  }

  @Test
  void longRandomHistoriesPassUntilOneReadIsMadeStale() {
    for (int seed = 0; seed < 50; seed++) {
      List<Operation> operations = randomHistory(new SplittableRandom(seed));
      assertThat(Linearizer.objection(operations)).as("seed %d", seed).isEmpty();

      // The first put was removed for good, long before this.
      operations.add(new Operation(0, 0, 2_000, 2_001, new ShelfCall.Get("a"), read(1, 0)));
      assertThat(Linearizer.objection(operations).orElse("")).contains("not linearizable");
    }
  }

  /** Calls take effect ten ticks apart, and each overlaps several others. */
  private static List<Operation> randomHistory(SplittableRandom random) {
    List<Operation> operations = new ArrayList<>();
    operations.add(new Operation(0, 0, 0, 1, new ShelfCall.Put("a", 1), DONE));
    operations.add(new Operation(0, 0, 2, 3, new ShelfCall.Remove("a"), DONE));
    Shelf shelf = Shelf.EMPTY;
    for (int at = 100; at < 4_000; at += 10) {
      String name = Shelf.NAMES.get(random.nextInt(3));
      ShelfCall call =
          switch (random.nextInt(5)) {
            case 0 -> new ShelfCall.Put(name, at);
            case 1 -> new ShelfCall.Move(name, Shelf.NAMES.get(random.nextInt(3)));
            case 2 -> new ShelfCall.Remove(name);
            case 3 -> new ShelfCall.ListNames();
            default -> new ShelfCall.Get(name);
          };
      Shelf.Step step = shelf.apply(call);
      boolean answered = random.nextInt(40) > 0;
      shelf = answered || random.nextBoolean() ? step.next() : shelf;
      int start = at - random.nextInt(40);
      operations.add(
          answered
              ? new Operation(0, 0, start, at + random.nextInt(40), call, step.answer())
              : new Operation(0, 0, start, start, call, UNKNOWN));
    }
    return operations;
  }

  private void assertCaughtBy(long start, long end, ShelfCall call, Answer answer) {
    assertSound();
    add(start, end, call, answer);
    assertThat(history.violations(true)).singleElement().asString().contains("not linearizable");
  }

  private void assertSound() {
    assertThat(history.violations(true)).isEmpty();
  }

  private void add(long start, long end, ShelfCall call, Answer answer) {
    history.operations.add(new Operation(0, 0, start, end, call, answer));
  }

  private static Answer read(int put, int job) {
    return Answer.found(new NumberedRecords(put, job));
  }
}

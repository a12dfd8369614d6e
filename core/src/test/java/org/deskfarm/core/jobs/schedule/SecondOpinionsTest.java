package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.jobs.schedule.SecondOpinions.Verdict.Plain.COUNTS;
import static org.deskfarm.core.jobs.schedule.SecondOpinions.Verdict.Plain.RUNS_AGAIN;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.schedule.SecondOpinions.Verdict;
import org.deskfarm.format.wire.Merit;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecondOpinionsTest {
  private static final TaskName TASK = task(0);

  private final List<String> present = new ArrayList<>(List.of("a", "b", "c"));
  private final List<String> members = new ArrayList<>(present);
  private final SecondOpinions opinions =
      new SecondOpinions(
          new SecondOpinions.Office() {
            @Override
            public Stream<String> present() {
              return present.stream();
            }

            @Override
            public Stream<String> members() {
              return members.stream();
            }

            @Override
            public Stream<String> leftUnseen() {
              return Stream.empty();
            }

            @Override
            public boolean settled() {
              return true;
            }

            @Override
            public Stream<Winner> winners() {
              return Stream.empty();
            }
          });

  @Test
  void fewerDoubtsDoNotDecideBetweenAsManyLinesIfEachPcHasItsOwn() {
    first(output(1, 200, "logger: not found", "Bad address"));

    assertStops(judge("b", output(1, 0, "zcat: not found")), "zcat");
    assertThat(judge("b", output(1, 0, "Bad address"))).isEqualTo(RUNS_AGAIN);
  }

  @Test
  void norNeedTheyIfTheOutputsAreAlike() {
    first(output(1, 200, "logger: not found", "Bad address"));

    assertThat(judge("b", output(1, 200, "zcat: not found"))).isEqualTo(RUNS_AGAIN);
  }

  @Test
  void aRandomSampleMayCarryAWarningWithTheTime() {
    first(output(17, 1, "09:59:58 pc1: No such file or directory"));

    assertThat(judge("b", output(19, 2, "10:00:01 pc2: No such file or directory")))
        .isEqualTo(RUNS_AGAIN);
    assertThat(judge("c", output(18, 3, "10:00:02 pc3: No such file or directory")))
        .isEqualTo(RUNS_AGAIN);
    assertAwaits("b");
    assertThat(judge("b", output(16, 4, "10:00:03 pc2: No such file or directory")))
        .isEqualTo(COUNTS);
  }

  @Test
  void norDoesItNeedThePcThatDrewTheMost() {
    first(output(19, 1, "warning"));
    removeForGood("a");

    assertThat(judge("b", output(17, 2, "warning"))).isEqualTo(RUNS_AGAIN);
    assertThat(judge("c", output(18, 3, "warning"))).isEqualTo(RUNS_AGAIN);
    assertThat(judge("c", output(16, 4, "warning"))).isEqualTo(COUNTS);
  }

  @Test
  void butAShorterOutputThatRepeatsItselfIsNoSample() {
    first(output(19, 1, "warning"));
    removeForGood("a");

    assertThat(judge("b", output(0, 0, "warning"))).isEqualTo(RUNS_AGAIN);
    assertThat(judge("c", output(0, 0, "warning"))).isEqualTo(RUNS_AGAIN);
    assertStops(judge("c", output(0, 0, "warning")), "different outputs");
  }

  @Test
  void aPassingDoubtOfTheBestPcStopsNoRandomMap() {
    first(output(9, 1, "warning"));

    for (String pc : List.of("a", "b", "c", "a")) {
      assertThat(judge(pc, output(9, 2, "warning", "little room"))).isEqualTo(RUNS_AGAIN);
    }
    assertThat(judge("a", output(9, 3, "warning"))).isEqualTo(COUNTS);
  }

  @Test
  void norDoesADoubtThatOnlyOnePcHas() {
    first(output(19, 1, "warning", "the disk was nearly full"));

    assertThat(judge("b", output(17, 2, "warning"))).isEqualTo(RUNS_AGAIN);
    assertAwaits("a");
    assertThat(opinions.mayTellMore(TASK, "c")).isFalse();
    assertThat(judge("a", output(16, 3, "warning", "the disk was nearly full")))
        .isEqualTo(RUNS_AGAIN);
    assertAwaits("b");
    assertThat(judge("b", output(18, 4, "warning"))).isEqualTo(RUNS_AGAIN);
    assertThat(judge("c", output(15, 5, "warning"))).isEqualTo(RUNS_AGAIN);
    assertThat(judge("b", output(14, 6, "warning"))).isEqualTo(COUNTS);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 0", "2, 1, 1", "3, 1, 1", "3, 2, 0", "12, 1, 1", "12, 6, 1", "12, 11, 1"})
  void whateverTheDrawsAndTheirOrder(int pcs, int full, int shared) {
    var random = new Random(pcs + full + shared);
    present.clear();
    IntStream.range(0, pcs).forEach(pc -> present.add("pc" + pc));
    members.addAll(present);

    for (int split = 0; split < 500; split++) {
      TaskName task = task(split);
      Verdict verdict = RUNS_AGAIN;
      for (int run = 0; run < 200 && verdict == RUNS_AGAIN; run++) {
        opinions.review(0);
        List<String> able =
            present.stream()
                .filter(any -> !opinions.waits(task) || opinions.mayTellMore(task, any))
                .toList();
        String pc = able.get(random.nextInt(able.size()));
        int count = shared + (present.indexOf(pc) < full ? 1 : 0);
        String[] doubts = Stream.of("warning", "nearly full").limit(count).toArray(String[]::new);
        verdict = judge(task, pc, output(random.nextInt(1_000), random.nextLong(), doubts));
        if (verdict == COUNTS) {
          assertThat(count).isEqualTo(shared);
          opinions.counted(task, pc, count, Merit.UNPROVEN);
        }
      }
      assertThat(verdict).as("split %d", split).isEqualTo(COUNTS);
    }
  }

  @Test
  void norOneThatHasPassed() {
    first(output(19, 1, "a program was stopped"));
    assertThat(judge("b", output(17, 2))).isEqualTo(RUNS_AGAIN);
    assertThat(judge("b", output(16, 3))).isEqualTo(RUNS_AGAIN);

    assertThat(judge("a", output(15, 4))).isEqualTo(COUNTS);
  }

  @Test
  void aPcThatDiesAtAnotherRecordEachTimeDrawsNoSample() {
    TaskResult whole = output(19, 1, "warning", "logger: not found");
    first(whole);
    assertThat(judge("b", output(17, 2, "warning"))).isEqualTo(RUNS_AGAIN);
    assertThat(judge("b", output(18, 3, "warning"))).isEqualTo(RUNS_AGAIN);

    assertStops(judge("a", whole), "different outputs");
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "5, 3"})
  void norDoesOneThatGivesNothingOrAlwaysLess(int leastDrawn, int mostOfFaulty) {
    first(output(19, 1, "warning", "logger: not found"));
    Verdict verdict = judge("b", output(0, 0, "warning"));

    for (int run = 0; run < 100 && verdict == RUNS_AGAIN; run++) {
      int faulty = run % (mostOfFaulty + 1);
      verdict =
          run % 2 == 0
              ? judge("a", output(leastDrawn + run, run, "warning", "logger: not found"))
              : judge("b", output(faulty, faulty, "warning"));
    }
    assertStops(verdict, "different outputs");
  }

  @Test
  void onePcsFewerDoubtsDoNotBeatATotalOnWhichTwoAgree() {
    TaskResult whole = output(1, 50, "an error (1)", "an error (2)");
    first(whole);
    assertThat(judge("b", whole)).isEqualTo(RUNS_AGAIN);

    assertStops(judge("c", output(1, 0, "an error (1)")), "different outputs");
  }

  @Test
  @KnownBug(
      slug = "stamped_zeros_still_beat_sound_pcs",
      rank = Rank.WRONG_ANSWER,
      summary =
          "If a script prints the time beside its totals and has harmless doubts, one PC on which"
              + " a tool fails before those can give its zeros for every task. Have the script exit"
              + " with an error when a tool fails.",
      failsWith = "COUNTS.*not to be equal")
  void norTotalsThatDifferOnlyByTheTime() {
    first(output(1, 50, "an error (1)", "an error (2)"));
    assertThat(judge("b", output(1, 51, "an error (1)", "an error (2)"))).isEqualTo(RUNS_AGAIN);
    Verdict verdict = RUNS_AGAIN;

    for (int run = 0; run < 20 && verdict == RUNS_AGAIN; run++) {
      verdict = judge("c", output(1, run, "an error (1)"));
    }
    assertThat(verdict).isNotEqualTo(COUNTS);
  }

  @ParameterizedTest
  @CsvSource({"a", "c", "d"})
  void norDoesItsSilenceWithoutASecondPc(String next) {
    TaskResult doubted = output(1, 50, "warning");
    first(doubted);
    assertThat(judge("b", doubted)).isEqualTo(RUNS_AGAIN);
    assertThat(judge("c", output(1, 0))).isEqualTo(RUNS_AGAIN);

    if (next.equals("d")) {
      assertThat(judge("d", output(1, 0))).isEqualTo(COUNTS);
    } else {
      present.remove("c");
      judge(next, next.equals("c") ? output(1, 0) : doubted);
      assertStops(judge("b", doubted), "different outputs");
    }
  }

  @ParameterizedTest
  @CsvSource({"9", "8"})
  void aNewDoubtThatLastsEndsTheReruns(int records) {
    first(output(9, 0, "warning"));
    Verdict verdict = RUNS_AGAIN;

    for (int run = 1; run < 20 && verdict == RUNS_AGAIN; run++) {
      verdict = judge(present.get(run % 3), output(records, run, "warning", "rates: gone"));
    }
    assertStops(verdict, "rates");
  }

  @Test
  void twoPcsThatStampTheSameSecondOutvoteNobody() {
    TaskResult stamped = output(1, 50, "no logger");
    first(stamped);
    assertThat(judge("b", stamped)).isEqualTo(RUNS_AGAIN);
    Verdict verdict = RUNS_AGAIN;

    for (int second = 51; second < 70 && verdict == RUNS_AGAIN; second++) {
      verdict =
          opinions.mayTellMore(TASK, "c")
              ? judge("c", output(1, second))
              : judge("b", output(1, second, "no logger"));
    }
    assertThat(verdict).isEqualTo(COUNTS);
  }

  @Test
  @KnownBug(
      slug = "varying_warnings_fail_sound_job",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A job fails with \"different outputs\" if a script's output and its harmless warnings,"
              + " such as \"No such file\", both vary from run to run. So does one whose output"
              + " varies if a new harmless warning arises in mid-job and lasts. Test for optional"
              + " files.",
      failsWith = "not to be an instance of")
  void aRandomSampleMayWarnOfWhatItDrew() {
    first(output(5, 1, "notes/ash: No such file"));

    assertThat(judge("b", output(5, 2, "notes/elm: No such file")))
        .isNotInstanceOf(Verdict.StopsJob.class);
  }

  @Test
  void onlyTheVerySameDoubtsAreKnownToBeHarmless() {
    for (String pc : present) {
      judge(pc, output(9, 1, "12:00 python2: not found"));
    }
    for (String pc : List.of("a", "b")) {
      assertThat(judge(task(1), pc, output(0, 0, "12:01 python3: not found")))
          .isEqualTo(RUNS_AGAIN);
      assertThat(judge(task(2), pc, output(9, 2, "12:02 python2: not found")))
          .isEqualTo(pc.equals("a") ? RUNS_AGAIN : COUNTS);
    }
  }

  @Test
  void aShorterOutputWithNoDoubtNeedsASecondPc() {
    first(output(200, 1, "Bad address"));
    TaskResult empty = output(0, 0);

    assertThat(judge("b", output(200, 1))).isEqualTo(COUNTS);
    assertThat(judge("b", empty)).isEqualTo(RUNS_AGAIN);
    assertThat(judge("c", empty)).isEqualTo(COUNTS);
    assertThat(judge("b", empty)).isEqualTo(RUNS_AGAIN);
    assertStops(judge("a", output(200, 1, "Bad address")), "different outputs");
  }

  @Test
  void theJobStopsIfThePcThatDidBetterIsGoneForGood() {
    TaskResult empty = outdoneByB();
    first(empty);
    assertThat(judge("c", empty)).isEqualTo(RUNS_AGAIN);

    removeForGood("b");

    assertStops(judge("c", empty), "zcat");
  }

  @Test
  void itWaitsIfThatPcIsOnlyAwayThoughOthersDidEasyTasks() {
    TaskResult empty = outdoneByB();
    present.forEach(pc -> opinions.counted(TASK, pc, 0, Merit.UNPROVEN));

    present.remove("b");

    for (String pc : List.of("a", "c", "a", "c")) {
      assertThat(judge(pc, empty)).isEqualTo(RUNS_AGAIN);
    }
    assertAwaits("b");
  }

  @Test
  void neitherIfItsOutputWasTheSame() {
    opinions.counted(task(1), "b", 0, Merit.UNPROVEN);
    first(output(200, 1, "logger: not found"));
    removeForGood("a");
    TaskResult same = output(200, 1, "logger: not found", "mail: not found");

    assertThat(judge("b", same)).isEqualTo(RUNS_AGAIN);
    assertThat(judge("c", same)).isEqualTo(COUNTS);
  }

  private TaskResult outdoneByB() {
    TaskResult empty = output(0, 0, "zcat: not found");
    first(empty);
    assertThat(judge("b", output(200, 1))).isEqualTo(COUNTS);
    opinions.counted(TASK, "b", 0, Merit.UNPROVEN);
    return empty;
  }

  private void removeForGood(String pc) {
    present.remove(pc);
    members.remove(pc);
  }

  private void first(TaskResult result) {
    assertThat(judge("a", result)).isEqualTo(RUNS_AGAIN);
  }

  private Verdict judge(String pc, TaskResult result) {
    return judge(TASK, pc, result);
  }

  private Verdict judge(TaskName task, String pc, TaskResult result) {
    return opinions.judge(task, pc, result, Stream.empty(), 0);
  }

  private void assertAwaits(String pc) {
    opinions.review(0);
    assertThat(opinions.awaited()).containsExactly(pc);
  }

  private static void assertStops(Verdict verdict, String words) {
    assertThat(verdict)
        .isInstanceOfSatisfying(
            Verdict.StopsJob.class, stop -> assertThat(stop.reason()).contains(words));
  }

  private static TaskName task(int split) {
    return TaskName.newBuilder().addSplits(split).build();
  }

  private static TaskResult output(long records, long hash, String... doubts) {
    return TaskResult.newBuilder()
        .setOutput(TaskOutput.newBuilder().setOutputRecords(records).setLinesDigest(hash))
        .addAllDoubts(List.of(doubts))
        .build();
  }
}

package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.PurityVerdict;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskOutput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Follows every record through a script's kept runs, over nights of puts, corrections and folds.
 */
class RandomNightsTest extends OnAJobLog {
  /** By each run's object. A split is one record. */
  private final Map<Long, List<String>> records = new HashMap<>();

  private final Random random = new Random(0);
  private int folds;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void everyNightGivesAFullRunsAnswer(int seed) {
    random.setSeed(seed);
    put(ANN, "/in/00/adjustments", 0);
    put(ANN, "/in/00/claims", 40);
    for (int day = 1; day < 70; day++) {
      date += 86_400_000;
      put(ANN, file(day, "adjustments"), 0);
      put(ANN, file(day, "claims"), 1 + random.nextInt(8));
      for (int change = random.nextInt(3); change > 0; change--) {
        date++;
        int earlier = Math.max(0, day - random.nextInt(random.nextInt(10) == 0 ? 70 : 12));
        boolean corrected = random.nextInt(6) == 0;
        String path = file(earlier, corrected ? "claims" : "adjustments");
        var remove = Remove.newBuilder().setPath(path).setPurge(random.nextBoolean());
        store(ANN, StoreRecord.newBuilder().setRemove(remove));
        put(ANN, path, corrected ? random.nextInt(5) : 0);
      }
      if (random.nextInt(4) > 0) {
        assertThat(night(seed % 2 == 0).getReuseNote()).doesNotContain("exactly once");
      } else {
        restart();
      }
    }
    assertThat(folds).isPositive();
  }

  static Stream<Consumer<KeptState.Builder>> flaws() {
    return Stream.of(
        state -> state.getFilesBuilder(0).clearInBase(),
        state -> state.getFilesBuilder(0).setCohort(7),
        state -> state.getFilesBuilder(1).clearCohort().setInBase(true),
        state -> state.clearBase(),
        state -> state.clearSplitHashes(),
        state -> state.getMapsBuilder(0).getTaskBuilder().clearSplits(),
        state -> state.getMapsBuilder(0).getTaskBuilder().addSplits(1_000),
        state -> state.getMapsBuilder(1).setTask(state.getMaps(0).getTask()),
        state ->
            state
                .setMaps(0, state.getMaps(0).toBuilder().mergeTask(state.getMaps(1).getTask()))
                .removeMaps(1));
  }

  @ParameterizedTest
  @MethodSource("flaws")
  void aStateThatIsInDoubtCostsAFullRun(Consumer<KeptState.Builder> flaw) {
    put(ANN, "/in/a", 5);
    for (String recent : List.of("/in/b", "/in/c")) {
      date++;
      put(ANN, recent, 1);
    }
    night(true);
    KeptState.Builder state = requireNonNull(catalogue.states().find("/state")).toBuilder();
    flaw.accept(state);
    catalogue.states().reserve("/state", 1, ANN.name());
    catalogue.states().publish("/state", ANN.name(), state.build());

    JobStatus doubted = night(true);

    assertThat(doubted.getReuseNote()).contains("exactly once");
    assertThat(doubted.getFigures().getReusedInputBytes()).isZero();
    assertThat(night(true).getFigures().getReusedInputBytes()).isEqualTo(7L * CHUNK_BYTES);
  }

  private static String file(int day, String name) {
    return "/in/%02d/%s".formatted(day, name);
  }

  private JobStatus night(boolean combines) {
    SubmitJob.Builder spec = incremental();
    spec.getProgramBuilder().setRecords(RecordKind.LINES).getStreamingBuilder();
    spec.getIncrementalBuilder().setFolds(combines);
    LoggedJob job = requireNonNull(jobs.running(submit(ANN, spec)));
    if (!job.shuffle.laidOut()) {
      log(
          job,
          JobRecord.newBuilder()
              .setLayout(ShuffleLayout.newBuilder().addBandRanges(1).addFloors("")));
    }
    log(job, JobRecord.newBuilder().setPurity(PurityVerdict.getDefaultInstance()));
    List<String> input =
        IntStream.range(0, job.splits.count())
            .mapToObj(split -> record(job, split))
            .sorted()
            .toList();
    mapTheRest(job);
    assertThat(reduce(job).stream().sorted().toList()).isEqualTo(input);
    assertThat(job.history.state()).isEqualTo(JobState.COMMITTED);
    return job.history.status();
  }

  private static String record(LoggedJob job, int split) {
    int file = job.splits.file(split);
    return job.splits.path(split)
        + " "
        + job.splits.files().manifest(file).start()
        + " "
        + (split - job.splits.firstSplit(file));
  }

  private void mapTheRest(LoggedJob job) {
    Map<Long, List<Integer>> byCohort = new TreeMap<>();
    IntStream.range(0, job.splits.count())
        .filter(split -> job.winners.won(split) == 0)
        .forEach(
            split ->
                byCohort
                    .computeIfAbsent(job.kept.cohort(split), _ -> new ArrayList<>())
                    .add(split));
    for (List<Integer> left : byCohort.values()) {
      Collections.shuffle(left, random);
      while (!left.isEmpty()) {
        List<Integer> splits = left.subList(0, Math.min(left.size(), 1 + random.nextInt(4)));
        Collections.sort(splits);
        AttemptDone.Builder map = map(job.id(), splits.getFirst());
        for (int split : splits.subList(1, splits.size())) {
          map.getTaskBuilder().addSplits(split);
          map.getResultBuilder().getOutputBuilder().addSplitHashes(0);
        }
        records.put(map.getAttempt(), splits.stream().map(split -> record(job, split)).toList());
        win(job.id(), map);
        splits.clear();
      }
    }
  }

  /** Does as the task's order says, and returns what the reducer was given. */
  private List<String> reduce(LoggedJob job) {
    AttemptDone.Builder done = attempt(job.id(), job.splits.count());
    var order = job.task(done.getAttempt(), done.getTaskBuilder().setRange(0).build()).getReduce();
    List<MapOutput> runs = new ArrayList<>(order.getBaseList());
    job.winners.maps().forEach(map -> runs.addAll(map.getOutput().getRunsList()));
    TaskOutput.Builder output = done.getResultBuilder().getOutputBuilder();
    if (order.hasFold()) {
      folds++;
      List<MapOutput> folded =
          runs.stream()
              .filter(run -> !order.getFold().getApartList().contains(run.getDigest()))
              .toList();
      records.put(done.getAttempt(), recordsOf(folded));
      runs.removeAll(folded);
      runs.add(
          output
              .getFoldBuilder()
              .setPiecesDigest(RunSums.of(folded.stream()).digest())
              .addRunsBuilder()
              .setObject(stored(done))
              .setDigest(random.nextLong())
              .build());
    }
    output.setPiecesDigest(RunSums.of(runs.stream()).digest());
    win(job.id(), done);
    return recordsOf(runs);
  }

  private List<String> recordsOf(List<MapOutput> runs) {
    return runs.stream()
        .flatMap(run -> requireNonNull(records.get(run.getObject().getId())).stream())
        .toList();
  }

  private void log(LoggedJob job, JobRecord.Builder record) {
    jobs.apply(record.setJob(job.id()).build(), ANN, 1);
  }
}

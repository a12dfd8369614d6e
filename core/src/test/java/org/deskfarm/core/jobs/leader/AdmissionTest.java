package org.deskfarm.core.jobs.leader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.OnAJobLog;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskFailed;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TimePassed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Submits, from the leader's decision to what every seat makes of its record. */
class AdmissionTest extends OnAJobLog {
  @Test
  void aJobAddsAFewBytesForEachFileToASnapshotAndNoneForChunks() {
    IntStream.range(0, 50).forEach(day -> put(ANN, "/claims/" + day, 200));
    put(ANN, "/single/0", 1);
    long bytes = bytesOfAJobOn("/claims");
    assertThat(bytes).isLessThan(350);
    assertThat(bytes - bytesOfAJobOn("/single")).isLessThan(2 * 50);
    assertThat(input(101).count()).isEqualTo(10_000);
  }

  private long bytesOfAJobOn(String input) {
    String output = input.substring(0, 4) + "/";
    submit(ANN, job(input, output + "first"));
    long before = snapshotBytes();
    IntStream.range(0, 100).forEach(each -> submit(ANN, job(input, output + each)));
    return (snapshotBytes() - before) / 100;
  }

  @Test
  void frozenInputOutlivesItsNamesAndARestartAndThenGoes() {
    put(ANN, "/in/a", 2);
    put(ANN, "/in/b", 1);
    put(ANN, "/in/c", 1);
    long first = submit(ANN, job("/in", "/x"));
    shareWithEveryone("/in");
    long second = submit(BOB, job("/in/[ab]", "/y"));
    List<Split> splits = splits(first);
    assertThat(splits)
        .extracting(Split::getPath)
        .containsExactly("/in/a", "/in/a", "/in/b", "/in/c");
    remove("/in/a");
    store(ANN, StoreRecord.newBuilder().setMove(Move.newBuilder().setFrom("/in/b").setTo("/d")));
    restart();
    assertThat(splits(first)).isEqualTo(splits);
    cancel(first);
    restart();
    assertThat(splits(second)).isEqualTo(splits.subList(0, 3));
    long purged = splits.getFirst().getChunks(0).getObject().getId();
    assertThat(catalogue.copies(purged)).isEqualTo(3);
    cancel(second);
    assertThat(catalogue.copies(purged)).isZero();
  }

  @Test
  void aFailedJobKeepsItsInputWithoutReadingItUntilItsTimeIsUp() {
    put(ANN, "/in/a", 2);
    put(ANN, "/in/b", 1);
    long job = submit(ANN, job("/in", "/out"));
    long chunk = splits(job).getFirst().getChunks(0).getObject().getId();
    var failure = TaskFailed.newBuilder().setAlone(true).setKeepMillis(1_000);
    failure.getTaskBuilder().addSplits(0);
    failure.getResultBuilder().getFailureBuilder().setBlame(TaskFailure.Blame.INPUT);
    jobs.apply(JobRecord.newBuilder().setJob(job).setFailed(failure).build(), ANN, 1);
    store(
        ANN,
        StoreRecord.newBuilder().setRemove(Remove.newBuilder().setPath("/in").setRecursive(true)));
    restart();
    assertThat(catalogue.copies(chunk)).isEqualTo(3);
    assertThat(requireNonNull(jobs.suspended(job)).splits.count()).isEqualTo(3);
    assertThat(requireNonNull(jobs.suspended(job)).expired()).isFalse();

    store(ADMIN, StoreRecord.newBuilder().setTimePassed(TimePassed.newBuilder().setMillis(1_000)));
    assertThat(requireNonNull(jobs.suspended(job)).expired()).isTrue();
    jobs.apply(JobRecord.newBuilder().setJob(job).setAbandon("its time is up").build(), ANN, 1);
    assertThat(jobs.suspended(job)).isNull();
    store(ANN, StoreRecord.newBuilder().setEmptyTrash(EmptyTrash.getDefaultInstance()));
    assertThat(catalogue.copies(chunk)).isZero();
  }

  @Test
  void aPatternThatWasOvertakenByAReplacementIsDecidedAgain() {
    put(ANN, "/a/part-0", 1);
    Submission.Builder decided = admission().decide(job("/a/part-*", "/b").build(), ANN, 4);
    remove("/a");
    put(ANN, "/a/part-0", 1);
    put(ANN, "/a/part-1", 1);
    assertThatThrownBy(() -> apply(ANN, decided))
        .isInstanceOfSatisfying(
            Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Refusal.Reason.CHANGED));
    assertThat(splits(submit(ANN, job("/a/part-*", "/b")))).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "/data/in, /data/in, own input",
    "/data/in/a.csv, /data, own input",
    "/data/*/a.csv, /data/in, own input",
    "/data, /data/totals, next run would read it",
    "/data/*, /data/totals/today, next run would read it",
    "/, /totals, next run would read it",
    "/data/in, /data/other, /data/other isn't one",
    "/data/in, /data/other/b, isn't one",
    "/data/in, /hadoop, /hadoop/part-00000 isn't part of one",
  })
  void anOutputNeverOverlapsTheInputNorReplacesWhatWasPut(String in, String out, String why) {
    put(ANN, "/data/in/a.csv", 1);
    put(ANN, "/data/other/b", 1);
    put(ANN, "/hadoop/_SUCCESS", 0);
    put(ANN, "/hadoop/part-00000", 1);
    assertThatThrownBy(() -> submit(ANN, job(in, out).setReplace(true))).hasMessageContaining(why);
    submit(ANN, job("/data/*/*.csv", "/data/totals"));
  }

  @Test
  void aTokenStandsForOneJobOnOneInputWhileItsOutputIsInPlace() {
    put(ANN, "/in/a", 0);
    SubmitJob.Builder job = job("/in", "/out").setToken("night").setReplace(true).setReducers(0);
    long first = submit(ANN, job);
    assertThat(jobs.history(first).state()).isEqualTo(JobState.COMMITTED);
    restart();
    assertThat(submit(ANN, job.clone().setName("again").setPriority(-1))).isEqualTo(first);
    assertThatThrownBy(() -> submit(ANN, job.clone().setOutput("/elsewhere")))
        .hasMessageContaining("whose output is /out");

    put(ANN, "/in/b", 0);
    assertThatThrownBy(() -> submit(ANN, job.clone().setReplace(false)))
        .hasMessageContaining("other code, options or input");
    assertThat(submit(ANN, job)).isEqualTo(first + 1);
    job.getProgramBuilder().putParameters("retention", "5");
    assertThat(submit(ANN, job)).isEqualTo(first + 2);
    remove("/out/_SUCCESS");
    assertThat(submit(ANN, job)).isEqualTo(first + 3);
    remove("/out");
    assertThat(submit(ANN, job)).isEqualTo(first + 4);
    assertThat(submit(ANN, job)).isEqualTo(first + 4);
  }

  @Test
  void aTokenJoinsNoOutputThatHasBeenLost() {
    put(ANN, "/in/a", 1);
    SubmitJob.Builder job = job("/in", "/out").setToken("night").setReducers(0);
    long first = submit(ANN, job);
    AttemptDone.Builder map = attempt(first, 0);
    map.getTaskBuilder().addSplits(0);
    map.getResultBuilder()
        .getOutputBuilder()
        .addChunksBuilder()
        .setObject(stored(map))
        .setLength(1);
    win(first, map);
    assertThat(submit(ANN, job)).isEqualTo(first);

    catalogue.departures().dismiss(List.of("1", "2"), true);
    assertThat(submit(ANN, job)).isEqualTo(first);
    catalogue.departures().dismiss(List.of("3"), true);
    assertThatThrownBy(() -> submit(ANN, job)).hasMessageContaining("has been lost; add --replace");
    assertThat(submit(ANN, job.setReplace(true))).isEqualTo(first + 1);
  }

  @Test
  void twoRecoveriesOfOneCopyNumberTheirJobsApart() {
    put(ANN, "/in/a", 1);
    CoordinatorImage copy = image();
    Set<Long> numbers = new HashSet<>();

    for (int recovery = 0; recovery < 10; recovery++) {
      jobs = new JobTable(catalogue, copy);
      jobs.recovered(1, new SplittableRandom(recovery));
      numbers.add(submit(ANN, job("/in", "/out" + recovery)));
    }

    assertThat(numbers).hasSize(10).allMatch(number -> number > 1_000_000);
  }

  @Test
  void aStateIsNotReusedOnceItsSlicesWouldCutTheInputToShreds() {
    put(ANN, "/in/a", 1);
    SubmitJob.Builder job = incremental().setMaps(200);
    runIncremental(job, Map.of());
    put(ANN, "/in/b", 1);
    long modest = submit(ANN, job);
    assertThat(input(modest).count()).isEqualTo(400);
    cancel(modest);

    put(ANN, "/in/history", 500);
    long grown = submit(ANN, job);
    assertThat(input(grown).count()).isEqualTo(502);
    assertThat(jobs.history(grown).status().getReuseNote()).contains("outgrown");
  }

  @Test
  void aStateAndTheJobThatReusesItHaveEachCountersNameOnce() {
    put(ANN, "/in/a", 50);
    put(ANN, "/in/b", 50);
    String name = "n".repeat(20_000);
    runIncremental(incremental(), Map.of(name, 2L));
    remove("/in/a");
    restart();

    long next = submit(ANN, incremental());
    assertThat(jobs.history(next).status().getFigures().getCountersMap())
        .isEqualTo(Map.of(name, 100L));
    assertThat(snapshotBytes()).isLessThan(10L * name.length());
  }

  @Test
  void aJobAndItsTokenAreRememberedForAsLongAsItsOutputIsStored() {
    put(ANN, "/in/a", 0);
    SubmitJob.Builder job = job("/in", "/kept").setToken("night").setReducers(0);
    long kept = submit(ANN, job);
    long purged = submit(ANN, job("/in", "/purged").setReducers(0));
    remove("/purged");
    SubmitJob.Builder other = job("/in", "/other").setReplace(true).setReducers(0);
    IntStream.range(0, 700).forEach(_ -> submit(ANN, other));
    restart();

    assertThat(submit(ANN, job)).isEqualTo(kept);
    assertThat(jobs.history(kept).recipe().getInputsList()).containsExactly("/in");
    assertThatThrownBy(() -> jobs.history(purged)).hasMessageContaining("there is no job");
    assertThat(jobs.histories().all().count()).isLessThan(610);
  }

  @Test
  void anInputThatIsAboutToChangeMustBeNamedWithItsVersion() {
    put(ANN, "/in/a", 1);
    put(ANN, "/risk/old", 1);
    long first = submit(ANN, job("/in", "/risk/new"));
    assertThatThrownBy(() -> submit(ANN, job("/risk", "/x"))).hasMessageContaining("--after 1");
    submit(ANN, job("/risk", "/x").setCurrentInput(true));
    shareWithEveryone("/risk");
    submit(BOB, job("/risk", "/y"));
    SubmitJob.Builder second = job("/risk", "/z").addAfter(first).setToken("second");
    long waiting = submit(ANN, second);
    restart();
    assertThat(submit(ANN, second)).isEqualTo(waiting);

    cancel(first);
    assertThat(jobs.history(waiting).state()).isEqualTo(JobState.FAILED);
    assertThatThrownBy(() -> submit(ANN, second)).hasMessageContaining("won't commit");
    put(ANN, "/z", 0);
  }

  @Test
  void foldersAndOutputsStayWithTheirOwner() {
    put(ANN, "/claims/2026/may", 0);
    assertThatThrownBy(() -> put(BOB, "/claims/june", 0))
        .hasMessage("/claims belongs to ann, and is not shared with bob");
    SubmitJob.Builder job = job("/claims", "/risk/latest").setReplace(true).setReducers(0);
    submit(ANN, job);
    submit(ADMIN, job);
    put(ADMIN, "/claims/july", 0);
    assertThatThrownBy(() -> put(BOB, "/risk/mine", 0))
        .hasMessage("/risk belongs to ann, and is not shared with bob");
    submit(ANN, job);
    remove("/claims");
  }

  @Test
  void splitsTileChunksThatAreSlicedOrStartNoRecord() {
    int lease = begin(ANN, "/in");
    var add = AddChunks.newBuilder().setLease(lease);
    int[] lineStarts = {0, -1, 7, 0};
    for (int i = 0; i < lineStarts.length; i++) {
      addChunk(add, i).setLineStart(lineStarts[i]);
    }
    commit(ANN, add);
    List<Split> splits = splits(submit(ANN, job("/in", "/out").setMaps(8)));
    assertThat(splits)
        .map(
            each ->
                each.getChunks(0).getOffset() / CHUNK_BYTES
                    + ":"
                    + each.getSlice()
                    + "+"
                    + each.getChunksCount())
        .containsExactly("0:0+3", "0:1+3", "2:0+1", "2:1+1", "3:0+1", "3:1+1");
  }
}

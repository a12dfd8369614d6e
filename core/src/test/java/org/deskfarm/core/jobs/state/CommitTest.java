package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.CopiesChanged;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.StorePart;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.UntaggedCommit;
import org.deskfarm.format.wire.Winner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommitTest extends OnAJobLog {
  private static final Copy THIRD = Copy.newBuilder().setPeer("3").setDisk(3).build();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartThatIsDownToTwoCopiesHoldsTheCommitUntilItHasThree(boolean damaged) {
    put(ANN, "/in", 2);
    long job = submit(ANN, job("/in", "/out").setReducers(0));
    long part = writePart(job, 0);
    var loss = CopiesChanged.newBuilder().setHolder(THIRD);
    change(damaged ? loss.addDamaged(part) : loss.addMissing(part));
    writePart(job, 1);

    assertThat(jobs.history(job).state()).isEqualTo(JobState.RUNNING);
    assertThat(catalogue.exists("/out")).isFalse();

    change(CopiesChanged.newBuilder().setHolder(THIRD).addGained(part));
    orderCommit(job);

    assertThat(jobs.history(job).state()).isEqualTo(JobState.COMMITTED);
    assertThat(catalogue.exists("/out/part-00001")).isTrue();
  }

  @Test
  void aCommitWhoseTagsAreOfOtherPartsIsNotMade() {
    put(ANN, "/in", 2);
    long job = submit(ANN, job("/in", "/out").setReducers(0));
    long part = writePart(job, 0);
    var tagged =
        Preparation.newBuilder().setNumber(1).setObjects(jobs.running(job).digestOfObjects());
    change(CopiesChanged.newBuilder().setHolder(THIRD).addMissing(part));
    writePart(job, 1);
    change(CopiesChanged.newBuilder().setHolder(THIRD).addGained(part));

    jobs.apply(JobRecord.newBuilder().setJob(job).setCommit(tagged).build(), ANN, 1);
    assertThat(catalogue.exists("/out")).isFalse();

    tagged.setObjects(jobs.running(job).digestOfObjects());
    jobs.apply(JobRecord.newBuilder().setJob(job).setCommit(tagged).build(), ANN, 1);
    assertThat(catalogue.exists("/out")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitOfTheLastReleaseThatAwaitedItsTagsStandsUnlessItHadFailed(boolean lost)
      throws Exception {
    put(ANN, "/in", 1);
    long job = submit(ANN, job("/in", "/out").setReducers(0));
    writePart(job, 0);
    StorePart.Builder part = StorePart.newBuilder().mergeFrom(catalogue.snapshot().getFirst());
    int tree = (int) part.getFactsList().stream().takeWhile(fact -> !fact.hasNode()).count();
    part.addFacts(
        tree,
        StoreFact.newBuilder().setUntagged(UntaggedCommit.newBuilder().setJob(job).setLost(lost)));
    var image = CoordinatorImage.newBuilder();
    jobs.save(image);

    Catalogue opened = Catalogue.restore(List.of(part.build().toByteString()));

    assertThat(opened.snapshot()).isEqualTo(catalogue.snapshot());
    assertThat(new JobTable(opened, image.build()).history(job).state())
        .isEqualTo(lost ? JobState.FAILED : JobState.COMMITTED);
  }

  private long writePart(long job, int split) {
    AttemptDone.Builder map = attempt(job, split);
    map.getTaskBuilder().addSplits(split);
    map.getResultBuilder()
        .getOutputBuilder()
        .addChunksBuilder()
        .setObject(stored(map))
        .setLength(1);
    win(job, map);
    return map.getAttempt();
  }

  private void change(CopiesChanged.Builder copies) {
    store(ADMIN, StoreRecord.newBuilder().setCopies(copies));
  }

  @ParameterizedTest
  @CsvSource({"3, part-00002", "100000, part-99999", "100001, part-100000"})
  void partsNamesSortAsTheirNumbersDo(int maps, String last) {
    long id =
        submit(
            ANN,
            SubmitJob.newBuilder().setOutput("/parts").setKey(KEY).setMaps(maps).setReducers(0));
    LoggedJob job = requireNonNull(jobs.running(id));
    for (int map = 0; map < maps; map++) {
      var _ =
          job.winners.add(
              Winner.newBuilder().setTask(TaskName.newBuilder().addSplits(map)).build());
    }

    List<String> names = new ArrayList<>();
    job.outputFiles().forEachRemaining(file -> names.add(file.getPath()));
    assertThat(names.subList(0, maps)).isSorted().endsWith(last);
  }
}

package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.Replication.COPIES;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.TaskMemory;
import org.deskfarm.core.store.state.CommitDraft;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.OutputTree;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.InputAgreement;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobResumption;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.LeaseRenewal;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Ousting;
import org.deskfarm.format.wire.PathVersion;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.PurityVerdict;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.ReusePlan;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.ShuffleImage;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Suspension;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailed;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskWon;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/** What the log knows of a running or suspended job, and how each of its records changes that. */
public final class LoggedJob {
  /** Its priority and its memory cap may change. */
  public SubmitJob spec;

  public final JobInput splits;
  public final Shuffle shuffle;
  public final Winners winners;
  public final JobHistory history;
  public final KeptWork kept;
  public final LoggedDoubts doubts;

  /** The release that its winners were made by. */
  public final String release;

  private final JobStorage storage;
  private final List<Integer> leases;
  private final RetryBudget retryBudget;
  private final InputAgreement agreement;
  private long leaseHolder;

  /** Good for as long as the winners stay as they are. */
  private @Nullable OutputDraft draft;

  /** Set from a failure until the retry, or until the job's work is given up. */
  private @Nullable Suspension suspension;

  LoggedJob(JobImage image, JobHistory history, JobStorage storage) {
    this.history = history;
    this.storage = storage;
    spec = image.getSpec();
    release = image.getRelease();
    splits = new JobInput(storage.input(history.id()), spec, image.getSliceBytes());
    shuffle = new Shuffle(spec.getReducers(), image.getShuffle());
    winners = new Winners(splits.count(), shuffle, image.getShuffle().getSplitHashes());
    agreement = new InputAgreement(spec.getProgram().getRecords());
    var _ = agreement.add(image.getInputTraits());
    for (Winner winner : image.getWinnersList()) {
      winners.add(winner);
    }
    leases = new ArrayList<>(image.getLeasesList());
    leaseHolder = image.getLeaseHolder();
    retryBudget = new RetryBudget(image.getStrikesList());
    doubts = new LoggedDoubts(image.getDoubtsList());
    kept = new KeptWork(this, storage, image.getKept());
    suspension = image.hasSuspension() ? image.getSuspension() : null;
  }

  JobImage.Builder image() {
    JobImage.Builder image = history.image();
    if (suspension != null) {
      image.setSuspension(suspension);
    }
    return image
        .setSpec(spec)
        .setKept(kept.image())
        .setRelease(release)
        .setInputTraits(agreement.traits())
        .setSliceBytes(splits.sliceBytes())
        .addAllLeases(leases)
        .setLeaseHolder(leaseHolder)
        .addAllWinners(winners.maps())
        .addAllWinners(winners.reduces())
        .setShuffle(shuffle.image().setSplitHashes(winners.splitHashes()))
        .addAllDoubts(doubts.all())
        .addAllStrikes(retryBudget.image());
  }

  public long id() {
    return history.id();
  }

  /** Otherwise it is a query's stage, whose output gets no name. */
  public boolean publishes() {
    return !spec.getProgram().hasStage() || spec.getProgram().getStage().getPublishes();
  }

  void setPriority(int priority) {
    spec = spec.toBuilder().setPriority(priority).build();
    history.setPriority(priority);
  }

  /** What each of its tasks takes of a PC's allowance. */
  public long taskMemory() {
    return TaskMemory.need(spec.getProgram());
  }

  /** The newest lease, if the leader with this mark opened it; otherwise 0. */
  public int leaseOf(long leader) {
    return leaseHolder == leader ? leases.getLast() : 0;
  }

  /** The chunks of code that the job keeps alive. */
  public Stream<Chunk> code() {
    return code(spec);
  }

  static Stream<Chunk> code(SubmitJob spec) {
    return spec.getShippedList().stream()
        .map(ShippedFile::getManifest)
        .flatMap(manifest -> manifest.getChunksList().stream());
  }

  /** Everything that a peer needs to know to make this attempt. */
  public Task task(long attempt, TaskName name) {
    var task =
        Task.newBuilder()
            .setAttempt(attempt)
            .setJob(id())
            .setUser(history.user())
            .setProgram(ScriptFacts.programOf(spec, splits.count()))
            .addAllShipped(spec.getShippedList())
            .setKey(spec.getKey())
            .setOutputColumns(spec.getOutputColumnsCount())
            .setReducers(spec.getReducers());
    if (name.hasRange()) {
      task.setReduce(
          shuffle.ranges().task(name.getRange()).addAllSummaries(winners.summaries(name)));
    } else {
      task.getMapBuilder().setIndex(Tasks.key(name)).setGenerators(splits.generators());
      shuffle.instruct(task.getMapBuilder(), name);
      if (splits.generators() == 0) {
        task.getMapBuilder().addAllSplitNumbers(name.getSplitsList());
        MapTask.Builder map = task.getMapBuilder();
        name.getSplitsList().forEach(split -> map.addSplits(splits.handOut(split)));
      }
    }
    task.setClusteredInput(splits.files().isClustered());
    kept.instruct(task, name);
    return task.build();
  }

  /** Enters the kept runs that the leader has chosen for a new job. */
  void reuse(ReusePlan plan) {
    for (Winner winner : kept.begin(plan)) {
      var _ = agree(winner.getOutput());
      var _ = winners.add(winner);
      var _ = kept.entered(winner);
      history.count(winner, splits.bytes(winner.getTask()), share(winner), 1);
    }
    kept.report();
    history.tasksChanged(winners);
  }

  /** Adds the readers of one start to those of the submit and of earlier starts. */
  void limitOutput(List<PrincipalSet> readers) {
    List<PrincipalSet> all =
        Stream.concat(spec.getInputReadersList().stream(), readers.stream()).distinct().toList();
    spec = spec.toBuilder().clearInputReaders().addAllInputReaders(all).build();
    storage.limitOutput(spec.getOutput(), history.submitter(), all);
  }

  void judge(PurityVerdict verdict) {
    if (!kept.judge(verdict)) {
      dropKeptRuns();
    }
  }

  void openLease(long leader) {
    leases.add(storage.openLease());
    leaseHolder = leader;
  }

  /** What any other attempt wrote, and any winner that is put out later, becomes garbage. */
  void renewLease(LeaseRenewal renewal) {
    leases.removeIf(lease -> !storage.narrowLease(lease, renewal.getAttemptsList()));
    openLease(renewal.getLeader());
  }

  /** Whether the job's leases leave this attempt a chance. */
  public boolean mayWin(long attempt) {
    return leases.contains(ObjectIds.lease(attempt)) && storage.leaseAdmits(attempt);
  }

  /** Names the attempt its task's winner, unless it is late, stale or short of copies. */
  void win(TaskWon won, long time) {
    AttemptDone done = won.getAttempt();
    Winner winner = kept.forLedger(asWinner(won), done.getResult().getOutput().getInputTraits());
    if (winner == null || !stored(winner, done) || !winners.admits(winner, won.getReplaces())) {
      history.discarded(done.getTimes().getRunMillis());
      return;
    }
    String disagreement = agree(done.getResult().getOutput());
    if (disagreement != null) {
      end(JobState.FAILED, disagreement, time);
      return;
    }
    for (int i = 0; i < done.getStoredCount(); i++) {
      storage.add(
          done.getStored(i),
          i < winner.getOutput().getRunsCount() ? Purpose.MAP_OUTPUT : Purpose.FILE);
    }
    oust(winners.add(winner), done.getTask());
    doubts.won(done.getTask());
    boolean pure = kept.entered(winner);
    history.count(winner, splits.bytes(winner.getTask()), share(winner), 1);
    history.won(done, won.getPeer(), input(done.getTask()), winners, time);
    if (!pure) {
      dropKeptRuns();
    }
  }

  void layOut(ShuffleLayout layout) {
    shuffle.layOut(layout);
    history.tasksChanged(winners);
  }

  void revoke(Ousting ousting) {
    if (ousting.getMapOnce()) {
      shuffle.mapOnce();
      kept.impure("two floors' maps of one split gave different records");
      dropKeptRuns();
    }
    Set<Long> named = Set.copyOf(ousting.getAttemptsList());
    revoke(
        winner ->
            named.contains(winner.getAttempt())
                || (shuffle.mapsOnce() && winner.getTask().getBands() != 0));
  }

  /** Gives up all that its tasks have done and found, and returns the job that takes its place. */
  LoggedJob restartedUnder(String next) {
    revoke(_ -> true);
    JobImage.Builder fresh =
        image()
            .setRelease(next)
            .setKept(kept.restartedUnder(next))
            .clearInputTraits()
            .clearStrikes()
            .clearDoubts()
            .setShuffle(ShuffleImage.newBuilder().setWantedRanges(shuffle.wantedAfresh()));
    var restarted = new LoggedJob(fresh.build(), history, storage);
    history.tasksChanged(restarted.winners);
    return restarted;
  }

  /** Has all that a PC won done again. */
  void discardWorkOf(String peer) {
    if (winners.maps().stream()
        .anyMatch(map -> map.getKeptFrom() != 0 && kept.isWorkOf(map, peer))) {
      kept.note("PC " + peer + " made kept runs, and was then put in quarantine");
    }
    revoke(winner -> kept.isWorkOf(winner, peer));
  }

  void fail(TaskFailed setback, long time) {
    TaskFailure failure = setback.getResult().getFailure();

    history.failed(setback, input(setback.getTask()));
    if (!setback.getExcused() && retryBudget.add(setback)) {
      String where = Tasks.label(setback.getTask()) + " on PC " + setback.getPeer();
      stop(failure.getMessage() + " (" + where + ")", setback.getKeepMillis(), time);
    }
  }

  /** Fails, and keeps its work for so long. */
  void stop(String why, long keepMillis, long time) {
    // Of a query's stages, only one that stores what a function gives is dear enough to keep.
    if (keepMillis > 0
        && (!StageIds.isStage(id()) || spec.getProgram().getFunctionColumnsCount() > 0)) {
      suspend(why, keepMillis, time);
    } else {
      end(JobState.FAILED, why, time);
    }
  }

  /** The PCs whose failures of the task count against the job. */
  public Set<String> failedOn(TaskName task) {
    return retryBudget.failedOn(Tasks.key(task));
  }

  /** Whether the task has failed on this PC, and the job would end if it did so again. */
  public boolean endsIfFailsAgainOn(TaskName task, String peer) {
    return failedOn(task).contains(peer) && retryBudget.isLastTry(Tasks.key(task), peer);
  }

  /** Whether every task has a winner, and every object of the output still has three copies. */
  public boolean ready() {
    return winners.complete() && !kept.unchecked() && published().stream().allMatch(this::safe);
  }

  /** The winners that wrote the output. */
  public Collection<Winner> published() {
    return keepsFiles() ? winners.published() : winners.parts();
  }

  private boolean keepsFiles() {
    return spec.getProgram().getStreaming().getKeepFilesCount() > 0;
  }

  public LongStream outputObjects() {
    return published().stream()
        .flatMap(part -> Tasks.lastingObjects(part.getOutput()).stream())
        .mapToLong(Long::longValue);
  }

  public long digestOfObjects() {
    return outputObjects().reduce(0, (sum, id) -> ObjectIds.hash(sum) + id);
  }

  private boolean safe(Winner part) {
    return Tasks.lastingObjects(part.getOutput()).stream()
        .allMatch(id -> storage.copies(id) >= COPIES);
  }

  /**
   * Why a job that is {@link #ready} must fail instead of committing; null if it need not. The
   * commit also audits the ledger.
   */
  public @Nullable String flaw() {
    ChangeOutput change = ChangeOutput.of(this, storage);
    if (change != null) {
      return change.flaw();
    }
    String flaw = flawOfReports();
    if (flaw == null && !writesParquet()) {
      flaw =
          agreement.conclude(
              IntStream.range(0, splits.files().count()).mapToObj(splits.files()::path).iterator());
    }
    return flaw == null && publishes() ? drafted().flaw() : flaw;
  }

  private @Nullable String flawOfReports() {
    if (winners.namedFiles() > Paths.FILES_PER_PUT) {
      return "its tasks wrote or kept over " + Paths.FILES_PER_PUT + " files";
    }
    return writesParquet() ? PartitionFiles.flaw(winners.parts()) : null;
  }

  /** About how many files its output has, once every task has won. */
  public long outputFileCount() {
    return winners.namedFiles() + (writesParquet() ? 0 : winners.parts().size());
  }

  /** Whether the commit of this complete job would take a seat too long, without more steps. */
  public boolean needsDrafting() {
    if (draft != null) {
      return !draft.isOver() && outputFileCount() - draft.added() > OutputDraft.FILES_PER_STEP;
    }
    return publishes()
        && outputFileCount() > OutputDraft.FILES_PER_STEP
        && ChangeOutput.of(this, storage) == null
        && flawOfReports() == null;
  }

  void draftSome() {
    if (winners.complete() && needsDrafting()) {
      drafted().step();
    }
  }

  private OutputDraft drafted() {
    if (draft == null) {
      draft = new OutputDraft(storage.newOutput(spec.getOutput()), outputFiles());
    }
    return draft;
  }

  Iterator<NamedFile> outputFiles() {
    return new OutputFiles(spec, winners, agreement.traits()).all();
  }

  private boolean writesParquet() {
    return spec.getProgram().getStage().hasParquet();
  }

  /** Empty unless it is a stage of an erasure. */
  public OptionalLong erasedTableSize() {
    return storage.tables().erasedBy(StageIds.shown(id()));
  }

  /** For the leader: what a job with no {@link #flaw} would publish, as its winners are now. */
  public Function<Preparation, CommitDraft> draft() {
    ChangeOutput change = ChangeOutput.of(this, storage);
    if (change != null) {
      List<NamedFile> files = change.files();
      return preparation -> storage.draft(spec.getOutput(), history.user(), files, preparation);
    }
    OutputTree tree = drafted().tree();
    return preparation -> storage.draft(spec.getOutput(), history.user(), tree, preparation);
  }

  /**
   * Publishes the whole output in this one step, unless other parts have won since it was tagged.
   */
  void commit(Preparation preparation, long time) {
    if (preparation.getNumber() != 0 && preparation.getObjects() != digestOfObjects()) {
      return;
    }
    String flaw =
        winners.audit() && kept.audit()
            ? flaw()
            : "the winning tasks don't account for each record exactly once";
    if (flaw != null) {
      end(JobState.FAILED, flaw, time);
      return;
    }
    ChangeOutput change = ChangeOutput.of(this, storage);
    if (publishes() && change != null) {
      storage.publish(spec.getOutput(), history.user(), change.files(), preparation);
    } else if (publishes()) {
      storage.publish(spec.getOutput(), history.user(), drafted().tree(), preparation);
    } else {
      storage.freezeInput(
          StageIds.outputOf(id()), StageOutputs.blocks(winners.parts(), spec.getKey()));
    }
    history.published(JobDigests.output(winners.parts()), splits.count());
    kept.publish();
    end(JobState.COMMITTED, "", time);
  }

  void end(JobState state, String failure, long time) {
    // A stage's output is reserved by its query.
    if (state != JobState.COMMITTED && !StageIds.isStage(id())) {
      storage.unreserve(spec.getOutput());
      kept.unreserve();
    }
    release();
    history.ended(state, failure, time);
  }

  /**
   * Fails, but keeps its input, its code and its winners. No attempt under way can win any more.
   */
  private void suspend(String failure, long keepMillis, long time) {
    storage.unreserve(spec.getOutput());
    kept.unreserve();
    leases.forEach(storage::closeLease);
    leases.clear();
    storage.setInputIdle(id(), true);
    leaseHolder = 0;
    draft = null;
    var held = Suspension.newBuilder().setExpires(storage.elapsedMillis() + keepMillis);
    guardedPaths()
        .forEach(path -> held.addGuardedBuilder().setPath(path).setVersion(storage.version(path)));
    suspension = held.build();
    history.ended(JobState.FAILED, failure, time);
    history.suspended(time + keepMillis);
  }

  /** What the commit would replace, and so must be as the job left it. */
  private List<String> guardedPaths() {
    return kept.active()
        ? List.of(spec.getOutput(), kept.plan().getPath())
        : List.of(spec.getOutput());
  }

  boolean suspended() {
    return suspension != null;
  }

  public boolean expired() {
    return suspension != null && storage.elapsedMillis() >= suspension.getExpires();
  }

  public void checkUnchanged() {
    for (PathVersion guarded : requireNonNull(suspension).getGuardedList()) {
      if (storage.version(guarded.getPath()) != guarded.getVersion()) {
        throw new Refused(
            Reason.INVALID,
            "job %d can't be retried: %s has changed since it failed; submit it again"
                .formatted(StageIds.shown(id()), guarded.getPath()));
      }
    }
  }

  /** Changes nothing if it is refused. */
  void resume(JobResumption resumption, long time) {
    checkUnchanged();
    if (kept.active()) {
      storage.states().check(kept.plan().getPath(), history.submitter());
    }
    storage.reserve(
        resumption.getOutput().toBuilder().setJob(StageIds.shown(id())).build(),
        history.submitter());
    limitOutput(resumption.getInputReadersList());
    kept.reserve();
    suspension = null;
    if (resumption.getMemoryBytes() > 0) {
      SubmitJob.Builder changed = spec.toBuilder();
      changed.getProgramBuilder().setMemoryBytes(resumption.getMemoryBytes());
      spec = changed.build();
    }
    retryBudget.clear();
    doubts.pardonPcs();
    storage.setInputIdle(id(), false);
    openLease(resumption.getLeader());
    history.resumed(time);
  }

  /** Gives up the work of a suspended job. */
  void abandon(String why) {
    suspension = null;
    release();
    history.abandoned(why);
  }

  private void release() {
    storage.releaseInput(id());
    kept.release();
    code().forEach(chunk -> storage.unpin(chunk.getObject().getId()));
    var written = new LongArrayList();
    winners.all().forEach(winner -> written.addAll(Tasks.objects(winner.getOutput())));
    storage.releaseSoon(written);
    leases.forEach(storage::closeLease);
  }

  /** Whether the output has its task's shape, and lies in three copies under this job's leases. */
  private boolean stored(Winner winner, AttemptDone done) {
    TaskOutput output = winner.getOutput();
    List<Long> ids = done.getStoredList().stream().map(each -> each.getObject().getId()).toList();
    return shuffle.fits(winner.getTask(), output)
        && ids.equals(Tasks.objects(output))
        && ids.stream().allMatch(id -> leases.contains(ObjectIds.lease(id)))
        && done.getStoredList().stream().allMatch(storage::acceptable);
  }

  private static Winner asWinner(TaskWon won) {
    AttemptDone done = won.getAttempt();
    return Winner.newBuilder()
        .setAttempt(done.getAttempt())
        .setTask(done.getTask())
        .setOutput(done.getResult().getOutput().toBuilder().clearInputTraits())
        .setMillis(done.getTimes().getRunMillis())
        .setPeer(won.getPeer())
        .setLocalInputBytes(won.getLocalInputBytes())
        .build();
  }

  private @Nullable String agree(TaskOutput output) {
    return agreement.add(InputAgreement.judged(output.getInputTraits()));
  }

  private void dropKeptRuns() {
    revoke(winner -> winner.getKeptFrom() != 0);
  }

  private void revoke(Predicate<Winner> doubted) {
    oust(winners.revoke(doubted), TaskName.getDefaultInstance());
    history.tasksChanged(winners);
  }

  /** Follows every change of the winners. */
  private void oust(List<Winner> ousted, TaskName replaced) {
    draft = null;
    for (Winner winner : ousted) {
      Tasks.objects(winner.getOutput()).forEach(storage::release);
      history.count(winner, splits.bytes(winner.getTask()), share(winner), -1);
      kept.ousted(winner);
      if (winner.getKeptFrom() == 0) {
        history.ousted(winner, !winner.getTask().equals(replaced));
      }
    }
    if (ousted.stream().anyMatch(winner -> winner.getKeptFrom() != 0)) {
      kept.report();
    }
  }

  /** The part of its splits' bands that a map covers. */
  private double share(Winner winner) {
    return (double) Integer.bitCount(shuffle.bandsOf(winner.getTask())) / shuffle.bands().size();
  }

  /** A map's input, for people. */
  private String input(TaskName task) {
    int files = splits.generators() > 0 ? 0 : splits.byFile(task).size();
    return switch (files) {
      case 0 -> "";
      case 1 -> splits.path(task.getSplits(0));
      default -> splits.path(task.getSplits(0)) + " and " + (files - 1) + " more";
    };
  }
}

package org.deskfarm.core.jobs.leader;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.schedule.Sizing;
import org.deskfarm.core.jobs.state.JobDigests;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.JobInput;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.JobWeight;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.SkippedInput;
import org.deskfarm.core.jobs.state.StageSpecs;
import org.deskfarm.core.jobs.state.WaitingJob;
import org.deskfarm.core.store.leader.JobMemoryLimit;
import org.deskfarm.core.store.state.CodeShelf;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Selection;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.Replication;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.Admitted;
import org.deskfarm.format.wire.ChosenFiles;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.ReusePlan;
import org.deskfarm.format.wire.SkippedChunks;
import org.deskfarm.format.wire.StageStart;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableWrite;
import org.deskfarm.format.wire.VersionRead;
import org.deskfarm.query.PlanSizes;
import org.jspecify.annotations.Nullable;

/**
 * The leader's decision on a submitted job: checks it, resolves its input and fills in its
 * defaults. It changes nothing. The outcome is logged, and {@link JobTable} applies it.
 */
public final class Admission {
  private static final int MAX_RUNNING = 1_000;
  private static final int MAX_REDUCERS = 10_000;
  private static final int MAX_MAPS = 1_000_000;
  private static final int MAX_TABLES = 1_000;
  private static final Duration LONGEST_DEADLINE = Duration.ofDays(366);
  private static final Duration LONGEST_HOLDER_WAIT = Duration.ofDays(1);

  /** The seats keep a submit, and each task's order repeats most of it. */
  private static final int MAX_BYTES = 1_000_000;

  /** The leader's index has so many bits for a split's number. */
  private static final int MAX_SPLITS = 1 << 29;

  /** No submit waits so long. If it seems to have, the submitter's PC has the wrong date. */
  private static final Duration LONGEST_WAIT = Duration.ofHours(12);

  private static final int LONGEST_SUMMARY_TEXT = 300;

  private final JobTable jobs;
  private final String release;
  private final JobStorage storage;
  private final JobMemoryLimit memory;
  final StatementTokens statementTokens;
  private boolean memoryWanted;
  private @Nullable Refused lastForMemory;

  public Admission(JobTable jobs, JobMemoryLimit memory, String release) {
    this.release = release;
    this.memory = memory;
    this.jobs = jobs;
    storage = jobs.storage();
    statementTokens = new StatementTokens(jobs);
  }

  /**
   * A refusal is logged like any other outcome. So if the request is a repeat of one that was
   * admitted, its caller still gets the first answer.
   *
   * @param slots those of the whole office
   */
  public Submission.Builder decide(SubmitJob typed, Identity user, int slots) {
    try {
      String output = onlyAnswers(typed) ? "" : storage.spelling(Paths.tidy(typed.getOutput()));
      typed
          .getShippedList()
          .forEach(file -> CodeShelf.requireOwn(Paths.tidy(file.getPath()), user));
      Selection fetched = storage.selection(user);
      typed.getReadMap().keySet().forEach(fetched::requireReadable);
      typed.getReadMap().forEach((name, version) -> checkUnchanged(name, version, user));
      SubmitJob.Builder job = typed.toBuilder().setOutput(output).clearRead().clearInputReaders();
      job.clearSnapshots().addAllSnapshots(fetched.snapshotsOf(typed.getInputsList()));
      if (TableChanges.isChange(job) && !output.isEmpty()) {
        statementTokens.complete(job, fetched.versions(), user);
        Optional<Submission.Builder> repeated =
            statementTokens.repeated(job.build(), fetched.versions(), user);
        if (repeated.isPresent()) {
          return repeated.get();
        }
      }
      checkOutputsOfEarlier(typed, typed.getReadMap().keySet(), Long.MAX_VALUE);
      Submission.Builder submission = admit(job.build(), user, slots);
      if (!submission.hasJoins()) {
        (submission.hasDeferred()
                ? submission.getDeferredBuilder()
                : submission.getAdmittedBuilder())
            .addAllInputReaders(fetched.readers())
            .addAllVersions(fetched.versions())
            .addAllTablesRead(TableChanges.tablesRead(fetched.origins(), jobs.histories()));
        if (!output.isEmpty() && !TableChanges.altersTable(typed)) {
          Admitted admitted =
              submission.hasDeferred() ? submission.getDeferred() : submission.getAdmitted();
          storage.checkOutputKeepsOwner(output, user, admitted.getInputReadersList());
        }
      }
      return submission;
    } catch (Refused refused) {
      return refuse(typed, refused);
    }
  }

  /** Counts a deadline that is a time of day from now, however long the submit has waited. */
  static SubmitJob dated(SubmitJob job, long now) {
    long left = job.getDeadlineAtMillis() - now;
    SubmitJob.Builder dated = job.toBuilder().clearDeadlineAtMillis();
    if (job.getDeadlineAtMillis() != 0
        && Math.abs(job.getDeadlineMillis() - left) < LONGEST_WAIT.toMillis()) {
      // 0 would mean that there is none.
      dated.setDeadlineMillis(left == 0 ? -1 : left);
    }
    return dated.build();
  }

  static Submission.Builder refuse(SubmitJob typed, Refused refused) {
    var summary =
        SubmitJob.newBuilder()
            .setName(shortened(typed.getName()))
            .addAllInputs(
                typed.getInputsList().stream()
                    .limit(MAX_RUNNING)
                    .map(Admission::shortened)
                    .toList())
            .addAllAfter(typed.getAfterList().stream().limit(MAX_RUNNING).toList())
            .setToken(shortened(typed.getToken()))
            .setPriority(typed.getPriority())
            .setCurrentInput(typed.getCurrentInput())
            .setOutput(shortened(typed.getOutput()))
            .setReplace(typed.getReplace());
    return Submission.newBuilder().setJob(summary).setRefusal(refused.toMessage());
  }

  private static String shortened(String text) {
    return text.substring(0, Math.min(text.length(), LONGEST_SUMMARY_TEXT));
  }

  /** The rest of the decision on a job whose wait is over. */
  Admitted.Builder start(WaitingJob waiting, List<PrincipalSet> readers, int slots) {
    SubmitJob job = waiting.spec();
    if (job.getProgram().hasQuery()) {
      checkViews(waiting.history());
    }
    Selection.Input input =
        select(job, waiting.history().submitter(), waiting.history().view().getSubmittedMillis());
    Admitted.Builder admitted = choose(job, input).clearInputReaders().addAllInputReaders(readers);
    Identity user = waiting.history().submitter();
    return job.getProgram().hasQuery()
        ? withTables(job, job.toBuilder(), user, admitted, input, slots)
        : size(job, user, admitted, input.files(), slots);
  }

  /**
   * Weighs a query's stage as any job, beside those that start with it, and returns what it will
   * take.
   */
  long checkRoom(LoggedQuery query, StageStart start, long besideBytes, int slots) {
    SubmitJob spec = StageSpecs.spec(query, start);
    long skipped = spec.getSkippedList().stream().mapToLong(SkippedChunks::getSerializedSize).sum();
    WorkBudget.fit(skipped);
    var splits =
        new JobInput(
            StageSpecs.input(query, start.getStage().getProgram()), spec, start.getSliceBytes());
    long waiting = Footprint.ofJob(splits.files()) + JobWeight.waiting(spec, splits);
    long work = JobWeight.work(spec, splits, slots);
    checkRoom(besideBytes + waiting + Footprint.ofMessage(start.getSerializedSize()), work, slots);
    return waiting + work;
  }

  /** Whether, since this was last asked, a job has lacked memory that a failed one is keeping. */
  boolean takeMemoryWanted() {
    boolean wanted = memoryWanted;
    memoryWanted = false;
    return wanted;
  }

  /** Whether this is a refusal for memory, some of which the log or running jobs have just now. */
  boolean memoryMayComeFree(Refused refused) {
    return refused.equals(lastForMemory)
        && (refused.toMessage().getReason() == Reason.UNAVAILABLE || !jobs.running().isEmpty());
  }

  private Submission.Builder admit(SubmitJob job, Identity user, int slots) {
    checkOptions(job);
    checkAfter(job);
    var pending = new PendingOutputs(jobs.unfinished(), job, user.name());
    job.getInputsList().forEach(pending::checkInput);
    if (pending.awaitsAny()) {
      job.getInputsList().forEach(storage.selection(user)::requireReadable);
    }
    Selection.Input input = pending.awaitsAny() ? null : select(job, user, Long.MAX_VALUE);
    Admitted.Builder admitted = input == null ? defer(job) : choose(job, input);
    var submission = Submission.newBuilder().setJob(job).setCodeDigest(JobDigests.code(job));
    if (!job.getToken().isEmpty() && !TableChanges.isChange(job)) {
      Optional<JobHistory> repeated =
          SubmitTokens.repeated(job, admitted.getFingerprint(), user, jobs, storage);
      if (repeated.isPresent()) {
        return submission.setJoins(repeated.get().id());
      }
    }
    if (jobs.running().size() + jobs.waiting().size() >= MAX_RUNNING) {
      throw new Refused(Reason.UNAVAILABLE, MAX_RUNNING + " jobs are running already");
    }
    if (TableChanges.writeOf(job) == TableWrite.MAKES_TABLE) {
      storage.tables().checkTurn(job.getOutput(), user);
    }
    if (!onlyAnswers(job)) {
      admitted.setOutput(
          storage.planOutput(job.getOutput(), user, job.getReplace(), TableChanges.writeOf(job)));
    }
    TableChanges.check(job, storage);
    if (job.getProgram().hasQuery()) {
      checkQuery(job, input == null);
    }
    if (input == null) {
      checkRoom(2 * Footprint.ofMessage(job.getSerializedSize()), 0, slots);
      return submission.setDeferred(admitted);
    } else if (job.getProgram().hasQuery()) {
      return submission.setAdmitted(
          withTables(job, submission.getJobBuilder(), user, admitted, input, slots));
    }
    return submission.setAdmitted(size(job, user, admitted, input.files(), slots));
  }

  private static boolean onlyAnswers(SubmitJob job) {
    return job.getProgram().hasQuery() && job.getOutput().isEmpty();
  }

  /** A client's plan is for the tables as it saw them, so only a query that has none can wait. */
  private static void checkQuery(SubmitJob query, boolean waits) {
    QueryPlan plan = query.getProgram().getQuery();
    if (waits && !plan.hasUnplanned()) {
      throw new Refused(Reason.INVALID, "a planned query can follow only jobs that have committed");
    } else if (query.getInputsCount() != plan.getTablesCount()) {
      throw new Refused(Reason.INVALID, "a query reads just the tables of its plan");
    } else if (plan.hasUnplanned()
        && (onlyAnswers(query)
            || plan.hasChange()
            || query.getShippedCount() + query.getSkippedCount() > 0)) {
      throw new Refused(Reason.INVALID, "only a SELECT with an output can be left unplanned");
    }
    FunctionCalls.check(query);
    within("a query's tables", query.getInputsCount(), 0, MAX_TABLES);
  }

  private Admitted.Builder withTables(
      SubmitJob query,
      SubmitJob.Builder logged,
      Identity user,
      Admitted.Builder admitted,
      Selection.Input input,
      int slots) {
    long bytes = 2 * Footprint.ofMessage(query.getSerializedSize());
    var rescans = new Rescans();
    rescans.allow(input.files());
    for (String table : query.getInputsList()) {
      FileList files = storage.selection(user).input(List.of(table)).files();
      int place = admitted.getTablesCount();
      if (place < query.getSkippedCount()) {
        FileList all = files.asReadBy(query.getProgram());
        if (!SkippedInput.fits(query.getSkipped(place), all)) {
          throw new Refused(Reason.CHANGED, table + " changed while the query was being planned");
        }
        var unskipped = UnskippedFiles.of(query, place, files);
        files = unskipped.files();
        logged.setSkipped(place, unskipped.skipped());
        admitted
            .setSkippedFiles(admitted.getSkippedFiles() + all.count() - files.count())
            .setSkippedFileBytes(
                admitted.getSkippedFileBytes()
                    + all.bytes()
                    - files.asReadBy(query.getProgram()).bytes());
      }
      rescans.add(files);
      admitted.addTables(files.ids());
      // A stage that reads it has a list of its own.
      bytes += 2 * Footprint.ofJob(files);
      WorkBudget.make(Footprint.ofWork(Footprint.ofJob(files)));
    }
    checkRoom(bytes, 0, slots);
    return admitted.clearInput();
  }

  private static Admitted.Builder defer(SubmitJob job) {
    checkApart(job, job.getInputsList().stream().map(Paths::tidyPattern).toList());
    return Admitted.newBuilder().setFingerprint(SubmitTokens.fingerprintWaiting(job));
  }

  private Selection.Input select(SubmitJob job, Identity user, long submittedMillis) {
    if (job.getAfterCount() > 0) {
      // First, since the next check names outputs.
      job.getInputsList().forEach(storage.selection(user)::requireReadable);
    }
    checkOutputsOfEarlier(job, job.getInputsList(), submittedMillis);
    Selection.Input input = storage.selection(user).input(job.getInputsList());
    if (!onlyAnswers(job)) {
      checkApart(job, input.named());
    }
    checkOptionsAreUsed(job, input.files());
    TableChanges.checkReadsRows(job, input.files());
    return input;
  }

  private Admitted.Builder choose(SubmitJob job, Selection.Input input) {
    ChosenFiles ids = input.files().ids();
    return Admitted.newBuilder()
        .setInput(ids)
        .addAllInputReaders(input.readers())
        .addAllVersions(input.versions())
        .addAllTablesRead(TableChanges.tablesRead(input.origins(), jobs.histories()))
        .setFingerprint(
            job.getToken().isEmpty() ? ByteString.EMPTY : SubmitTokens.fingerprint(job, ids))
        .addAllLeftOut(input.leftOut())
        .setLeftOutTotal(input.leftOutTotal())
        .setMapEmptyFiles(
            job.getProgram().hasStreaming() && job.getProgram().getRecords() == RecordKind.LINES);
  }

  private Admitted.Builder size(
      SubmitJob job, Identity user, Admitted.Builder admitted, FileList stored, int slots) {
    FileList files = stored.asReadBy(job.getProgram());
    var sizing =
        new Sizing(job.getInputsCount() > 0, files.bytes(), job.getMaps(), Math.max(1, slots));
    int reducers = job.hasReducers() ? job.getReducers() : sizing.reducers();
    boolean even =
        job.getEvenPartitions()
            && sizing.evenEnough(
                reducers, job.hasReducers(), job.getProgram().getDivisibleGroups());
    boolean splittable = job.getIndependentKeys() && reducers > 0 && sizing.ranges() > 1 && !even;
    admitted
        .setRelease(release)
        .setReducers(reducers)
        .setSliceBytes(sizing.sliceBytes())
        .setWantedRanges(splittable ? sizing.ranges() : 0);
    ReusePlanner.plan(job, user, files, admitted, storage);
    checkRoom(job.toBuilder().setReducers(admitted.getReducers()).build(), admitted, stored, slots);
    return admitted;
  }

  /** Weighs the job as the seats will cut it. */
  private void checkRoom(SubmitJob job, Admitted.Builder plan, FileList stored, int slots) {
    FileList files = plan.getMapEmptyFiles() ? stored : stored.withoutEmptyFiles();
    var splits = new JobInput(files, job, plan.getSliceBytes());
    if (splits.exactCount() > MAX_SPLITS) {
      throw new Refused(Reason.INVALID, "the input would be cut into too many splits");
    }
    long logged =
        Footprint.ofMessage((long) plan.build().getSerializedSize() + job.getSerializedSize());
    ReusePlan reuse = plan.getReuse();
    long reused = reuse.getJob() == 0 ? 0 : storage.states().footprint(reuse.getPath());
    checkRoom(
        Footprint.ofJob(files) + JobWeight.waiting(job, splits) + logged + reused,
        JobWeight.work(job, splits, slots),
        slots);
  }

  /** Failed jobs give way, if that could be enough. The job is then to be decided on again. */
  private void checkRoom(long waitingBytes, long workBytes, int slots) {
    try {
      memory.checkJob(waitingBytes, workBytes);
    } catch (Refused full) {
      long kept = jobs.suspended().stream().mapToLong(job -> JobWeight.whole(job, slots)).sum();
      memoryWanted = kept > 0 && memory.holdsJob(waitingBytes - kept, workBytes);
      lastForMemory = full;
      throw full;
    }
  }

  private void checkUnchanged(String typed, long version, Identity user) {
    if (!storage.stillOpensAs(typed, version, user)) {
      throw new Refused(Reason.CHANGED, typed + " kept changing while the job was being submitted");
    }
  }

  /** A query that waits has read only its views, whose text it carries. */
  private void checkViews(JobHistory query) {
    for (VersionRead view : query.recipe().getVersionsList()) {
      Selection now = storage.selection(query.submitter());
      now.requireReadable(view.getPath());
      if (!now.versions().contains(view)) {
        throw new Refused(
            Reason.INVALID,
            "the view %s was replaced or removed while the query waited; submit it again"
                .formatted(view.getPath()));
      }
    }
  }

  private void checkAfter(SubmitJob job) {
    within("jobs in --after", job.getAfterCount(), 0, MAX_RUNNING);
    job.getAfterList().forEach(id -> JobStates.requireFollowable(jobs.history(id).view()));
  }

  /**
   * A job that follows others means the versions that they wrote, and those that they followed. Of
   * these, one that had ended before the submit may have had its output removed.
   */
  private void checkOutputsOfEarlier(SubmitJob job, Collection<String> read, long submittedMillis) {
    Collection<JobHistory> chain =
        jobs.histories().chainOf(job.getCurrentInput() ? List.of() : job.getAfterList());
    Set<Long> writers = new HashSet<>(job.getAfterList());
    chain.forEach(earlier -> writers.add(earlier.id()));
    for (JobHistory earlier : chain) {
      String output = earlier.view().getOutput();
      boolean pruned =
          !job.getAfterList().contains(earlier.id())
              && earlier.endedAt() < submittedMillis
              && !storage.exists(output);
      if (!pruned
          && earlier.state() == JobState.COMMITTED
          && read.stream().anyMatch(typed -> readsOther(typed, output, chain, writers))) {
        throw new Refused(
            Reason.INVALID,
            "%s is no longer what job %d wrote; add --current-input to read it as it is"
                .formatted(output, earlier.id()));
      }
    }
  }

  /** An output is altered by a later one inside it too, which is no matter to that one's reader. */
  private boolean readsOther(
      String typed, String output, Collection<JobHistory> chain, Set<Long> writers) {
    if (!PendingOutputs.touches(typed, output)) {
      return false;
    }
    long writer = storage.writerOf(output);
    return !writers.contains(writer)
        || (!storage.holdsOutput(output, writer)
            && chain.stream()
                .map(job -> job.view().getOutput())
                .noneMatch(
                    inner ->
                        !Paths.within(output, inner)
                            && Paths.within(Paths.tidyPattern(typed), inner)));
  }

  private static void checkOptions(SubmitJob job) {
    if (job.getProgram().hasStage() || job.getSlicedCount() > 0 || job.hasLoads()) {
      throw new Refused(Reason.INVALID, "only the coordinator starts the stages of a query");
    } else if (job.getSkippedCount() > job.getProgram().getQuery().getTablesCount()) {
      throw new Refused(Reason.INVALID, "only a query's tables can have chunks skipped");
    }
    if (job.getProgram().getStreaming().getKeepFilesCount() > 0 && job.getPureMap()) {
      throw new Refused(
          Reason.INVALID, "--keep-files goes with neither --pure-map nor --incremental");
    }
    within("reducers", job.getReducers(), 0, MAX_REDUCERS);
    within(
        "maps",
        job.getMaps(),
        job.getInputsCount() == 0 && !job.getProgram().hasQuery() ? 1 : 0,
        MAX_MAPS);
    QueryPlan plan = job.getProgram().getQuery();
    if (plan.getSerializedSize() - plan.getChange().getLoads().getSerializedSize()
        > PlanSizes.MOST_BYTES) {
      throw new Refused(Reason.INVALID, PlanSizes.TOO_LARGE);
    }
    int bytes =
        job.toBuilder().clearMapsByFile().build().getSerializedSize() - plan.getSerializedSize();
    if (bytes > MAX_BYTES) {
      throw new Refused(
          Reason.INVALID,
          "a job's parameters, options and names may have %d bytes in all, and these have %d; ship a large table as a file, and name inputs by folder or pattern"
              .formatted(MAX_BYTES, bytes));
    }
    if (job.getDeadlineMillis() < -LONGEST_WAIT.toMillis()
        || job.getDeadlineMillis() > LONGEST_DEADLINE.toMillis()) {
      throw new Refused(Reason.INVALID, "a deadline must lie within a year from now");
    }
    if (job.hasLiveCopies()) {
      within("live copies", job.getLiveCopies(), Replication.COPIES - 1, Replication.COPIES + 1);
    }
    if (job.getHolderWaitMillis() < 0
        || job.getHolderWaitMillis() > LONGEST_HOLDER_WAIT.toMillis()) {
      throw new Refused(Reason.INVALID, "a job can wait for holders for a day at most");
    }
    if (!job.getPartSuffix().matches("[\\w.-]{0,20}")) {
      throw new Refused(Reason.INVALID, "a part file's name can't end in " + job.getPartSuffix());
    }
  }

  private static void checkOptionsAreUsed(SubmitJob job, FileList files) {
    var heads = IntStream.range(0, files.count()).mapToObj(i -> files.manifest(i).head().build());
    String unused = OptionsInForce.unused(job.getProgram().getText(), heads.iterator());
    if (unused != null) {
      throw new Refused(Reason.INVALID, unused);
    }
  }

  /** An output above the input would replace it. One below it would be read by the next run. */
  private static void checkApart(SubmitJob job, List<String> paths) {
    String output = job.getOutput();
    // A statement may read the table that it changes or replaces.
    TableWrite write = TableChanges.writeOf(job);
    if (TableChanges.altersTable(job)) {
      return;
    }
    Predicate<String> itself =
        path ->
            write == TableWrite.MAKES_TABLE
                && Spellings.composed(TableChanges.tableOf(path))
                    .equals(Spellings.composed(output));
    for (String named : paths) {
      if (Paths.within(named, output) && !itself.test(named)) {
        throw new Refused(
            Reason.INVALID, "the output " + output + " would replace the job's own input " + named);
      }
    }
    for (String typed : job.getInputsList()) {
      if (Selection.covers(typed, output) && !itself.test(typed)) {
        throw new Refused(
            Reason.INVALID,
            "the output %s is inside the input %s, so the next run would read it"
                .formatted(output, typed));
      }
    }
  }

  private static void within(String what, int count, int least, int most) {
    if (count < least || count > most) {
      throw new Refused(
          Reason.INVALID, "the number of " + what + " must be from " + least + " to " + most);
    }
  }
}

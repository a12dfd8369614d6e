package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.format.wire.Admitted;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.PlannedQuery;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.QueryImage;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SlicedRows;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.StageImage;
import org.deskfarm.format.wire.StageSize;
import org.deskfarm.format.wire.StageStart;
import org.deskfarm.format.wire.StageStarts;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;

/**
 * What the log knows of a query: its tables as they were at the submit, its stages, and the output
 * of each that has committed. All of those are kept until it ends, so any stage can run again.
 */
public final class LoggedQuery {
  public final JobHistory history;
  private final JobStorage storage;

  /** By their jobs' numbers, in the order in which they started. */
  private final Map<Long, StageImage> stages = new LinkedHashMap<>();

  private SubmitJob spec;
  private int serial;

  LoggedQuery(JobHistory history, SubmitJob spec, QueryImage image, JobStorage storage) {
    this.history = history;
    this.spec = spec;
    this.storage = storage;
    serial = image.getSerial();
    if (plan().hasChange()) {
      history.query().setChangedRows(0);
    }
    noteSkipped();
    image.getStagesList().forEach(stage -> stages.put(StageIds.of(id(), stage.getSerial()), stage));
  }

  JobImage.Builder image() {
    return history
        .image()
        .setSpec(spec)
        .setQuery(QueryImage.newBuilder().setSerial(serial).addAllStages(stages.values()));
  }

  public long id() {
    return history.id();
  }

  public SubmitJob spec() {
    return spec;
  }

  public QueryPlan plan() {
    return spec.getProgram().getQuery();
  }

  /** Changes whenever a stage starts or is given up. */
  public int serial() {
    return serial;
  }

  /** Running or committed, by their jobs' numbers. */
  public Map<Long, StageImage> stages() {
    return Collections.unmodifiableMap(stages);
  }

  /** By the stages' own numbers, as the cutter takes them. */
  public Map<Integer, StageSize> committed() {
    return stages.values().stream()
        .filter(StageImage::hasSize)
        .collect(Collectors.toMap(StageImage::getNumber, StageImage::getSize));
  }

  /** The jobs of those. */
  public List<Long> committedJobs() {
    return stages.keySet().stream().filter(job -> stage(job).hasSize()).toList();
  }

  public StageImage stage(long job) {
    return requireNonNull(stages.get(job));
  }

  /** Of a table, or of a committed stage. Until there is a plan, only those that lack a schema. */
  public FileList files(SqlSource source) {
    if (source.hasTable()) {
      FileList files = table(Objects.checkIndex(source.getTable(), spec.getInputsCount()));
      return plan().hasUnplanned() ? LatePlans.unjudged(plan(), source.getTable(), files) : files;
    }
    return storage.input(StageIds.outputOf(jobOf(source.getStage())));
  }

  /** The output of a committed stage that has written slices. */
  SlicedRows sliced(int number) {
    List<Long> hashes = stage(jobOf(number)).getFirstHashesList();
    List<Chunk> chunks = storage.input(StageIds.outputOf(jobOf(number))).manifest(0).chunks();
    if (hashes.size() != chunks.size() || !hashes.stream().sorted().toList().equals(hashes)) {
      throw new IllegalArgumentException("a stage's slices are not in the order of their hashes");
    }
    return SlicedRows.newBuilder()
        .setStage(number)
        .addAllChunks(chunks)
        .addAllFirstHashes(hashes)
        .build();
  }

  private long jobOf(int number) {
    return committedJobs().stream()
        .filter(each -> stage(each).getNumber() == number)
        .findFirst()
        .orElseThrow();
  }

  void setPriority(int priority) {
    spec = spec.toBuilder().setPriority(priority).build();
    history.setPriority(priority);
  }

  /** Adds the readers of one start to those of earlier starts. */
  void limitOutput(List<PrincipalSet> readers) {
    List<PrincipalSet> all =
        Stream.concat(spec.getInputReadersList().stream(), readers.stream()).distinct().toList();
    spec = spec.toBuilder().clearInputReaders().addAllInputReaders(all).build();
    storage.limitOutput(spec.getOutput(), history.submitter(), all);
  }

  void setMemory(long bytes) {
    SubmitJob.Builder changed = spec.toBuilder();
    changed.getProgramBuilder().setMemoryBytes(bytes);
    spec = changed.build();
  }

  /** The job of the one stage that has yet to commit, in a query that has failed at its last. */
  long lastStage() {
    return stages.keySet().stream().filter(job -> !stage(job).hasSize()).findFirst().orElseThrow();
  }

  /** The files of all its tables. */
  public Stream<FileList> tables() {
    return IntStream.range(0, spec.getInputsCount()).mapToObj(this::table);
  }

  /** Takes the plan that a task has made, and lets go of the files that it doesn't read. */
  void adopt(Winner planner) {
    PlannedQuery planned = planner.getOutput().getPlanned();
    List<FileList> whole = tables().toList();
    List<Long> frozen = frozenTables();
    SubmitJob.Builder changed = spec.toBuilder();
    changed.getProgramBuilder().setQuery(LatePlans.adopted(plan(), planner));
    spec = changed.build();
    for (int place = 0; place < whole.size(); place++) {
      BitSet needless = BitSet.valueOf(planned.getNeedless(place).asReadOnlyByteBuffer());
      storage.freezeInput(
          frozenAs(id(), spec, place),
          whole.get(place).only(file -> !needless.get(file)).withoutEmptyFiles());
    }
    frozen.forEach(storage::releaseInput);
    serial++;
    history.query().setStagesDone(0);
    history.setInputRecords(plan().getTablesList().stream().mapToLong(QueryTable::getRows).sum());
    noteSkipped();
  }

  /** The numbers under which its tables are frozen. */
  List<Long> frozenTables() {
    return IntStream.range(0, spec.getInputsCount())
        .mapToObj(place -> frozenAs(id(), spec, place))
        .toList();
  }

  /** Before it has a plan they are frozen whole, under the serials after their own. */
  static long frozenAs(long query, SubmitJob spec, int place) {
    boolean whole = spec.getProgram().getQuery().hasUnplanned();
    return StageIds.of(query, place + (whole ? spec.getInputsCount() : 0));
  }

  private void noteSkipped() {
    history
        .query()
        .setSkippedBytes(
            plan().getTablesList().stream().mapToLong(QueryTable::getSkippedBytes).sum());
  }

  void goStepwise() {
    SubmitJob.Builder changed = spec.toBuilder();
    changed.getProgramBuilder().getQueryBuilder().getLimitsBuilder().setStepwise(true);
    spec = changed.build();
    serial++;
    history.query().setStagesDone(0).setStepwise(true);
  }

  LoggedJob start(StageStart start, StageStarts decision, long time) {
    long job = StageIds.of(id(), serial);
    SubmitJob stageSpec = StageSpecs.spec(this, start);
    FileList input = StageSpecs.input(this, start.getStage().getProgram());
    stages.put(
        job,
        StageImage.newBuilder()
            .setNumber(start.getStage().getNumber())
            .setSerial(serial)
            .setRelease(decision.getRelease())
            .setStartedMillis(time)
            .build());
    serial += StageIds.PER_STAGE;
    storage.freezeInput(job, input);
    LoggedJob.code(stageSpec).forEach(chunk -> storage.pin(chunk.getObject().getId()));
    var image =
        JobImage.newBuilder()
            .setSpec(stageSpec)
            .setSliceBytes(start.getSliceBytes())
            .setByAdmin(history.submitter().role() == Identity.Role.ADMIN)
            .setRelease(decision.getRelease());
    image.getStatusBuilder().setJob(job).setUser(history.user()).setSubmittedMillis(time);
    var stageHistory = new JobHistory(image.build());
    stageHistory.started(
        Admitted.newBuilder().setReducers(start.getReducers()).build(),
        input.asReadBy(spec.getProgram()),
        time);
    var stage = new LoggedJob(image.build(), stageHistory, storage);
    stage.openLease(decision.getLeader());
    return stage;
  }

  /** In any way. */
  void stageEnded(LoggedJob job) {
    history.absorb(job.history);
    if (job.history.state() == JobState.COMMITTED && job.spec.getProgram().getStage().hasChange()) {
      ChangeOutput.countRows(job, history.query());
    }
    if (job.history.state() == JobState.COMMITTED && !job.publishes()) {
      StageImage.Builder stage = stage(job.id()).toBuilder().setSerialAtCommit(serial);
      job.winners
          .parts()
          .forEach(part -> stage.addAllFirstHashes(part.getOutput().getFirstHashesList()));
      stages.put(job.id(), stage.setSize(StageOutputs.size(job.winners.parts())).build());
    } else {
      stages.remove(job.id());
    }
  }

  /**
   * A committed stage, and all that started after its commit. A second run may give other rows, as
   * with ties, and its size may lead to another cut. So nothing that could have known it may stay.
   */
  List<Long> withSequels(long job) {
    int from = stage(job).getSerialAtCommit();
    return stages.keySet().stream()
        .filter(each -> each == job || stage(each).getSerial() >= from)
        .toList();
  }

  /** Forgets a committed stage, and returns the number under which its output is still frozen. */
  long takeOutput(long job) {
    stages.remove(job);
    serial++;
    return StageIds.outputOf(job);
  }

  private FileList table(int place) {
    return storage.input(frozenAs(id(), spec, place));
  }
}

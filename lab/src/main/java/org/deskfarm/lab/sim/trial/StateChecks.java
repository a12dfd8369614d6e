package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.StateRuns;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.lab.sim.trial.Contents.Row;
import org.jspecify.annotations.Nullable;

/**
 * Holds incremental jobs to what a full run would give, and their states to what may be kept. It
 * knows nothing of how runs are chosen for reuse.
 */
final class StateChecks {
  static final List<String> PATHS = List.of("/state0", "/state1");

  /** {@code rows} are what a pure map gives for the job's input, and null for any other. */
  private record Running(String state, @Nullable List<Row> rows) {}

  /** A job that may be retried, and its state as it was then. */
  private record Failed(Running job, Optional<KeptState> state) {}

  private static final Comparator<Row> ORDER =
      Comparator.comparingLong(Row::record).thenComparingInt(Row::key);

  private final Office office;
  private final NamespaceModel names;
  private final Map<Long, Running> running = new TreeMap<>();
  private final Map<Long, Failed> failed = new TreeMap<>();
  private final Map<String, Long> writers = new TreeMap<>();
  private boolean used;

  StateChecks(Office office, NamespaceModel names) {
    this.office = office;
    this.names = names;
  }

  static boolean isState(String path) {
    return PATHS.contains(path);
  }

  /** A state serves one job at a time, and a plan may be overtaken by a change to its state. */
  boolean mayRefuse(SubmitJob spec) {
    return spec.hasIncremental() && inUse(spec.getIncremental().getState());
  }

  void began(JobStatus job, SubmitJob spec, List<String> input) {
    if (!spec.hasIncremental()) {
      return;
    }
    used = true;
    String state = spec.getIncremental().getState();
    office.trace.require(!inUse(state), "two jobs have the state", state);
    Map<String, String> parameters = new TreeMap<>(spec.getProgram().getParametersMap());
    spec.getProgram().getReduceParametersList().forEach(parameters::remove);
    List<Row> rows = new ArrayList<>();
    for (String path : input) {
      for (long record : office.contents.records(names.chunks(path))) {
        rows.add(new Row(Code.namedKey(record, path, parameters), record, 0));
      }
    }
    rows.sort(ORDER);
    boolean pure = Code.of(spec.getProgram()).kind() == Code.Kind.NAMED;
    running.put(job.getJob(), new Running(state, pure ? rows : null));
  }

  void ended(JobStatus status) {
    Running job = running.remove(status.getJob());
    if (job == null) {
      return;
    }
    if (status.getState() != JobState.COMMITTED) {
      failed.put(status.getJob(), new Failed(job, state(job)));
      return;
    }
    office.trace.note(
        "job",
        status.getJob(),
        "reused",
        status.getFigures().getReusedInputBytes(),
        "of",
        status.getInputBytes(),
        status.getReuseNote());
    writers.put(job.state, status.getJob());
    List<Row> actual =
        office.history.books().files.getOrDefault(status.getOutput(), List.of()).stream()
            .flatMap(List::stream)
            .flatMap(chunk -> office.contents.rows(chunk).stream())
            .map(row -> new Row(row.key(), row.record(), 0))
            .sorted(ORDER)
            .toList();
    office.trace.require(
        job.rows == null || job.rows.equals(actual),
        "promise 2:",
        status.getOutput(),
        "differs from a full run's");
    office.trace.require(
        job.rows == null || !status.getReuseNote().contains("not pure"),
        "a pure map was taken for impure");
  }

  void retried(long id) {
    Failed before = failed.remove(id);
    if (before != null) {
      office.trace.require(
          !inUse(before.job.state) && state(before.job).equals(before.state),
          "a job was retried, though its state has changed:",
          id);
      running.put(id, before.job);
    }
  }

  /** Follows each record, once the model of the names has. */
  void applied(LogRecord record) {
    StoreRecord store = record.getStore();
    if (!used
        || !(record.hasJob() || record.hasAccess() || store.hasRemove() || store.hasEmptyTrash())) {
      return;
    }
    Books books = office.history.books();
    // An output has its input's records too, and would hide that the input is gone.
    List<Long> put = names.kept().filter(chunk -> office.contents.job(chunk) == 0).toList();
    Set<Long> alive = new HashSet<>(office.contents.records(put));
    books.states.forEach(
        (path, state) -> {
          office.trace.require(
              writers.getOrDefault(path, 0L) == state.getJob(),
              path,
              "is not that of the last job that committed");
          List<Long> runs = requireNonNull(books.files.get(path)).getFirst();
          office.trace.require(
              alive.containsAll(office.contents.records(runs)), path, "holds purged records");
          office.trace.require(
              runs.stream().allMatch(books.holders::containsKey), path, "has lost a run");
        });
    QuarantineChange change = record.getAccess().getQuarantine();
    if (record.getAccess().hasQuarantine() && !change.getClear()) {
      NavigableSet<Long> attempts = new TreeSet<>();
      office.attempts.stream()
          .filter(each -> each.pc.name().equals(change.getPeer()))
          .forEach(each -> attempts.add(each.task.getAttempt()));
      office.trace.require(
          kept()
              .noneMatch(
                  run -> !attempts.subSet(run - ObjectIds.PER_ATTEMPT, false, run, true).isEmpty()),
          "runs are kept that",
          change.getPeer(),
          "made before its quarantine");
    }
  }

  /** Whether a state has the object, or a running job has it from one. */
  boolean needs(long object) {
    return used && kept().anyMatch(id -> id == object);
  }

  private Stream<Long> kept() {
    Books books = office.history.books();
    List<Long> runs = new ArrayList<>();
    books
        .states
        .keySet()
        .forEach(path -> runs.addAll(requireNonNull(books.files.get(path)).getFirst()));
    for (JobImage job : books.jobs.values()) {
      StateRuns.objects(job.getKept().getBase()).forEach(run -> runs.add(run.getId()));
      job.getWinnersList().stream()
          .filter(map -> map.getKeptFrom() != 0)
          .forEach(map -> runs.addAll(Books.objects(map)));
    }
    return runs.stream();
  }

  private Optional<KeptState> state(Running job) {
    return Optional.ofNullable(office.history.books().states.get(job.state));
  }

  private boolean inUse(String state) {
    return running.values().stream().anyMatch(job -> job.state.equals(state));
  }
}

package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log with a model of its own, and holds each record against promises 1, 2, 3 and 5.
 */
final class Ledger {

  private record Put(BeginPut request, List<Long> chunks) {}

  private record Job(SubmitJob spec, List<Long> input) {}

  final Names names;
  private final Office office;
  private final Trace trace;
  private final Contents contents;
  private final Map<RequestId, Reply> answers = new HashMap<>();
  private final Map<Integer, Put> puts = new TreeMap<>();

  /**
   * The lists of chunks that jobs committed, by identity: a moved or restored name keeps its list.
   */
  private final Set<List<Long>> outputs = Collections.newSetFromMap(new IdentityHashMap<>());

  private final List<Long> code = new ArrayList<>();
  private final Map<Long, Job> running = new TreeMap<>();
  private final Map<Long, JobStatus> ended = new TreeMap<>();

  Ledger(Office office) {
    this.office = office;
    trace = office.trace;
    contents = office.contents;
    names = new Names(office.history);
  }

  List<Integer> openPuts() {
    return List.copyOf(puts.keySet());
  }

  List<Long> runningJobs() {
    return List.copyOf(running.keySet());
  }

  @Nullable JobStatus outcome(long job) {
    return ended.get(job);
  }

  /** The chunks that must stay readable: of files, the trash, code and running jobs' input. */
  Stream<Long> promised() {
    Stream<Long> pinned = running.values().stream().flatMap(job -> job.input.stream());
    return Stream.concat(Stream.concat(names.kept(), code.stream()), pinned);
  }

  void committed(LogRecord record, Reply reply) {
    Reply first = record.hasRequest() ? answers.putIfAbsent(record.getRequest(), reply) : null;
    if (first != null) {
      trace.require(first.equals(reply), "a repeated request got", reply, "after", first);
    } else if (record.hasStore()) {
      store(record.getStore(), reply);
    } else if (record.hasJob()) {
      job(record.getJob(), reply);
    }
  }

  /** A client was told that its change was made. */
  void acknowledged(Reply reply) {
    trace.require(answers.containsKey(reply.getId()), "the log lacks the acknowledged", reply);
  }

  /** Whether a file or a running job still needs the object. */
  boolean needs(long object) {
    long job = contents.job(object);
    return promised().anyMatch(id -> id == object)
        || (running.containsKey(job)
            && office.history.books().winners(job).stream()
                .anyMatch(winner -> Books.objects(winner).contains(object)));
  }

  private void store(StoreRecord record, Reply reply) {
    switch (record.getKindCase()) {
      case BEGIN_PUT, ADD_CHUNKS, COMMIT_PUT, ABORT_PUT -> {
        if (!reply.hasRefusal()) {
          put(record, reply);
        }
      }
      case MOVE -> {
        Move move = record.getMove();
        if (granted(reply, names.exists(move.getFrom()) && vacant(move.getTo()))) {
          names.create(move.getTo(), names.chunks(move.getFrom()));
          names.remove(move.getFrom(), true);
        }
      }
      case REMOVE -> {
        if (granted(reply, names.exists(record.getRemove().getPath()))) {
          names.remove(record.getRemove().getPath(), record.getRemove().getPurge());
        }
      }
      case RESTORE -> {
        String name = record.getRestore().getPath();
        if (granted(reply, names.inTrash(name) && vacant(name))) {
          names.restore(name);
        }
      }
      case EMPTY_TRASH -> names.emptyTrash();
      default -> {}
    }
  }

  private void put(StoreRecord record, Reply reply) {
    if (record.hasBeginPut()) {
      int lease = reply.getStore().getPutBegun().getLease();
      puts.put(lease, new Put(record.getBeginPut(), new ArrayList<>()));
    } else if (record.hasAddChunks()) {
      AddChunks added = record.getAddChunks();
      requireNonNull(puts.get(added.getLease()))
          .chunks
          .addAll(Books.objects(added.getChunksList().stream().map(PutChunk::getChunk)));
    } else if (record.hasCommitPut()) {
      Put put = requireNonNull(puts.remove(record.getCommitPut().getLease()));
      String name = put.request.getPath();
      trace.require(vacant(name), "a put took the name", name, "which was not free");
      requireSafe("promise 1: the put of " + name, put.chunks);
      if (put.request.getCode()) {
        code.addAll(put.chunks);
      } else {
        names.create(name, put.chunks);
      }
    } else {
      puts.remove(record.getAbortPut().getLease());
    }
  }

  private void job(JobRecord record, Reply reply) {
    JobStatus status = reply.getJob().getStatus();
    if (record.hasSubmit()) {
      submit(record.getSubmit(), reply);
    }
    Job job = running.get(status.getJob());
    if (job == null) {
      JobStatus earlier = ended.get(status.getJob());
      trace.require(earlier == null || earlier.equals(status), "an ended job changed:", status);
      return;
    }
    trace.require(
        job.spec.getPureMap() || record.getWon().getAttempt().getTask().getBands() == 0,
        "a map that is not declared pure ran for some bands only:",
        record);
    if (status.getState() == JobState.RUNNING) {
      return;
    }
    trace.note("job", status.getJob(), "is", status.getState(), status.getFailure());
    running.remove(status.getJob());
    names.reservationChanged(status.getOutput());
    ended.put(status.getJob(), status);
    if (status.getState() == JobState.COMMITTED) {
      commit(job, status);
    } else {
      boolean broken = Code.of(job.spec.getProgram()).kind() == Code.Kind.BROKEN;
      trace.require(broken || record.hasCancel(), "a sound job failed:", status.getFailure());
    }
  }

  /** The leader decided some time ago, so it may have refused what would be allowed by now. */
  private void submit(Submission submission, Reply reply) {
    SubmitJob spec = submission.getJob();
    String output = spec.getOutput();
    int askedAt = Integer.parseInt(spec.getName());
    boolean overtaken =
        Stream.concat(spec.getInputsList().stream(), Stream.of(output))
            .anyMatch(name -> names.touchedSince(askedAt, name));
    if (overtaken && reply.hasRefusal()) {
      return;
    }
    List<String> read =
        spec.getInputsList().stream()
            .distinct()
            .filter(name -> !readAsEmpty(submission, name, askedAt))
            .toList();
    boolean replaceable = spec.getReplace() && outputs.contains(names.chunks(output));
    boolean free = !reserved(output) && (replaceable || !names.exists(output));
    boolean apart = !spec.getInputsList().contains(output);
    if (granted(reply, free && apart && read.stream().allMatch(names::exists))) {
      List<Long> input = read.stream().flatMap(name -> names.chunks(name).stream()).toList();
      running.put(reply.getJob().getStatus().getJob(), new Job(spec, input));
      names.reservationChanged(output);
    }
  }

  /** Whether the leader rightly found no files in a folder, whatever has been put there since. */
  private boolean readAsEmpty(Submission submission, String name, int askedAt) {
    return submission.hasAdmitted()
        && names.heldSince(askedAt, name, Optional.of(List.of()))
        && submission.getAdmitted().getInput().getFoldersList().stream()
            .noneMatch(run -> run.getFolder().equals(name) || name.equals("/" + run.getFirst()));
  }

  /** Promises 2 and 5. Promise 3 follows, since the model's name changes here and nowhere else. */
  private void commit(Job job, JobStatus status) {
    String name = job.spec.getOutput();
    List<List<Long>> parts = office.history.books().files.getOrDefault(name, List.of());
    List<Long> chunks = new ArrayList<>();
    parts.forEach(chunks::addAll);
    List<Long> expected =
        job.spec.getInputsCount() > 0
            ? contents.records(job.input)
            : IntStream.range(0, job.spec.getMaps()).mapToObj(Code::generated).sorted().toList();
    List<Long> actual = contents.records(chunks);
    trace.require(actual.equals(expected), "promise 2:", name, "has", actual, "and not", expected);
    trace.require(
        status.getReducers() == 0 || grouped(parts, status.getReducers()),
        "promise 2:",
        name,
        "has keys out of place");
    JobFigures figures = status.getFigures();
    trace.require(
        figures.getInputRecords() == expected.size()
            && figures.getCountersOrDefault(Code.COUNTER, 0) == expected.size()
            && figures.getOutputRecords() == actual.size(),
        "the job's figures miscount its records:",
        figures);
    requireSafe("promise 1: the output " + name, chunks);
    names.create(name, chunks);
    outputs.add(chunks);
  }

  /** Whether each part file, after {@code _SUCCESS}, has just its partition's keys, in order. */
  private boolean grouped(List<List<Long>> files, int reducers) {
    return files.size() == 1 + reducers
        && IntStream.range(0, reducers)
            .allMatch(
                partition -> {
                  List<Integer> keys =
                      files.get(1 + partition).stream()
                          .flatMap(id -> contents.rows(id).stream())
                          .map(Contents.Row::key)
                          .toList();
                  return keys.equals(
                      keys.stream().filter(key -> key % reducers == partition).sorted().toList());
                });
  }

  private void requireSafe(String what, List<Long> chunks) {
    trace.require(chunks.stream().allMatch(contents::safe), what, "is short of copies");
  }

  private boolean vacant(String name) {
    return !names.exists(name) && !reserved(name);
  }

  private boolean reserved(String name) {
    return running.values().stream().anyMatch(job -> job.spec.getOutput().equals(name));
  }

  /** A change is made if, and only if, the model allows it. */
  private boolean granted(Reply reply, boolean allowed) {
    trace.require(allowed != reply.hasRefusal(), "the model disagrees with the answer", reply);
    return allowed && !reply.hasRefusal();
  }
}

package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.PutChunk;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log with a model of its own, and holds each record against promises 1, 2, 3 and 5.
 */
final class Ledger {

  private record Put(BeginPut request, List<Long> chunks) {}

  final NamespaceModel names;
  final StateChecks states;
  final JobLedger jobs;
  final QueryLedger queries;
  final RightsModel rights;
  final MergeModel merges;
  private final Office office;
  private final TrialLog trace;
  private final Contents contents;
  private final Map<RequestId, Reply> answers = new HashMap<>();
  private final Map<Integer, Put> puts = new TreeMap<>();

  private final List<Long> code = new ArrayList<>();

  Ledger(Office office) {
    this.office = office;
    trace = office.trace;
    contents = office.contents;
    names = new NamespaceModel(office.history);
    states = new StateChecks(office, names);
    rights = new RightsModel(office, names);
    merges = new MergeModel(office);
    jobs = new JobLedger(office, names, this::commit);
    queries = new QueryLedger(office, names, this::publish);
  }

  List<Integer> openPuts() {
    return List.copyOf(puts.keySet());
  }

  List<Long> runningJobs() {
    return jobs.unfinished();
  }

  @Nullable JobStatus outcome(long job) {
    return jobs.outcome(job);
  }

  /**
   * The chunks that must stay readable: of files, the trash, snapshots, code and running jobs'
   * input.
   */
  Stream<Long> promised() {
    return Stream.concat(
        Stream.of(
                names.kept(),
                code.stream(),
                names.snapshots().stream().flatMap(name -> names.chunks(name).stream()))
            .flatMap(chunks -> chunks),
        Stream.concat(jobs.pinned(), queries.pinned()));
  }

  void committed(LogRecord record, Reply reply) {
    Reply first = record.hasRequest() ? answers.putIfAbsent(record.getRequest(), reply) : null;
    if (first == null) {
      merges.follow(record, reply);
    }
    if (record.getJob().hasFailed()) {
      office.fences.requireRealFailure(record.getJob());
    }
    if (first != null) {
      trace.require(first.equals(reply), "a repeated request got", reply, "after", first);
    } else if (record.hasStore()) {
      store(record.getStore(), reply);
    } else if (QueryLedger.follows(record.getJob(), reply)) {
      queries.follow(record.getJob(), reply);
    } else if (record.hasJob()) {
      jobs.follow(record, reply);
    } else if (!reply.hasRefusal()) {
      access(record.getAccess());
    }
    if (record.hasJob() || record.getStore().hasRemove() || record.getStore().hasEmptyTrash()) {
      jobs.followPurges();
      queries.followPurges();
    } else if (record.getStore().hasChangeSnapshot()) {
      queries.followPurges();
    }
    if (first == null) {
      rights.follow(record, reply);
    }
    states.applied(record);
  }

  /** A client was told that its change was made, or refused. */
  void acknowledged(Reply reply) {
    Reply logged = answers.get(reply.getId());
    trace.require(
        logged != null && (logged.hasRefusal() == reply.hasRefusal() || certifies(logged)),
        "the log lacks the acknowledged",
        reply);
  }

  /** The simulator has no notary, so the certificate that follows such a change is refused. */
  private static boolean certifies(Reply logged) {
    return logged.getAccess().hasHolder();
  }

  /** Whether a file or a running job still needs the object, while the model follows the log. */
  boolean needs(long object) {
    if (office.history.forks()) {
      return false;
    }
    long job = contents.job(object);
    return promised().anyMatch(id -> id == object)
        || states.needs(object)
        || queries.isOfAnswer(object)
        || ((jobs.keeps(job) || queries.keeps(job))
            && office.history.books().winners(job).stream()
                .anyMatch(winner -> Books.objects(winner).contains(object)));
  }

  private void store(StoreRecord record, Reply reply) {
    boolean renames =
        record.hasCommitPut() || record.hasMove() || record.hasRemove() || record.hasRestore();
    trace.require(
        !renames || reply.hasRefusal() || !jobs.anyDue(),
        "a change went ahead of a job whose wait was over:",
        record);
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
          names.sharedWith(move.getTo()).addAll(names.sharedWith(move.getFrom()));
          names.remove(move.getFrom(), true);
        }
      }
      case REMOVE -> {
        if (!StateChecks.isState(record.getRemove().getPath())
            && granted(reply, names.exists(record.getRemove().getPath()))) {
          names.remove(record.getRemove().getPath(), record.getRemove().getPurge());
        }
      }
      case RESTORE -> {
        String name = record.getRestore().getPath();
        if (granted(reply, names.inTrash(name) && vacant(name))) {
          names.restore(name);
        }
      }
      case CHANGE_SNAPSHOT -> snapshot(record.getChangeSnapshot(), reply);
      case EMPTY_TRASH -> names.emptyTrash();
      default -> {}
    }
  }

  private void snapshot(SnapshotChange change, Reply reply) {
    String name = change.getPath() + "@" + change.getName();
    if (change.getRemove()) {
      if (granted(reply, names.exists(name))) {
        names.remove(name, true);
      }
    } else if (granted(reply, names.exists(change.getPath()) && !names.exists(name))) {
      names.create(name, names.chunks(change.getPath()));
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
      if (put.request.getMerge()) {
        put.chunks.retainAll(merges.chunks());
        names.remove(name, true);
      }
      trace.require(vacant(name), "a put took the name", name, "which was not free");
      requireSafe("promise 1: the put of " + name, put.chunks);
      if (put.request.getCode()) {
        code.addAll(put.chunks);
      } else {
        requireTagged(name, put.chunks);
        names.create(name, put.request.getMerge() ? merges.chunks() : put.chunks);
      }
    } else {
      puts.remove(record.getAbortPut().getLease());
    }
  }

  private void access(AccessRequest change) {
    if (change.hasGrantPriority()) {
      jobs.grants.granted(change.getGrantPriority().getPriority());
    } else if (change.hasQuarantine()) {
      jobs.followQuarantine(change.getQuarantine().getPeer());
    }
  }

  /** Promises 2 and 5. Promise 3 follows, since the model's name changes here and nowhere else. */
  private List<Long> commit(SubmitJob spec, List<Long> input, JobStatus status) {
    String name = spec.getOutput();
    List<List<Long>> parts = office.history.books().files.getOrDefault(name, List.of());
    List<Long> chunks = new ArrayList<>();
    parts.forEach(chunks::addAll);
    List<Long> expected =
        spec.getInputsCount() > 0
            ? contents.records(input)
            : IntStream.range(0, spec.getMaps()).mapToObj(Code::generated).sorted().toList();
    List<Long> actual = contents.records(chunks);
    trace.require(actual.equals(expected), "promise 2:", name, "has", actual, "and not", expected);
    // The kept files come between _SUCCESS and the parts.
    int kept =
        spec.getProgram().getStreaming().getKeepFilesCount() == 0
            ? 0
            : status.getMapsDone() + status.getRangesDone();
    trace.require(
        status.getReducers() == 0
            || grouped(parts.subList(kept, parts.size()), status.getReducers()),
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
    publish(name, chunks);
    return chunks;
  }

  private void publish(String name, List<Long> chunks) {
    requireSafe("promise 1: the output " + name, chunks);
    requireTagged(name, chunks);
    names.create(name, chunks);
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

  private void requireTagged(String name, List<Long> chunks) {
    trace.require(
        !office.keepsTags || chunks.stream().allMatch(id -> contents.tags(id) >= 3),
        "promise 1:",
        name,
        "got its name before three PCs had each tag");
  }

  private boolean vacant(String name) {
    return !names.exists(name) && !jobs.reserved(name);
  }

  /** A change is made if, and only if, the model allows it. */
  private boolean granted(Reply reply, boolean allowed) {
    trace.require(allowed != reply.hasRefusal(), "the model disagrees with the answer", reply);
    return allowed && !reply.hasRefusal();
  }
}

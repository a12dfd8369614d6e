package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SubmitJob;

/**
 * The model of queries: each answers for its tables as they were at its submit, and for no others.
 */
final class QueryLedger {
  private record Query(SubmitJob spec, List<Long> first, List<Long> second) {
    Stream<Long> chunks() {
      return Stream.concat(first.stream(), second.stream());
    }
  }

  private final Office office;
  private final TrialLog trace;
  private final NamespaceModel names;
  private final BiConsumer<String, List<Long>> publisher;
  private final Map<Long, Query> running = new TreeMap<>();
  private final Map<Long, JobStatus> ended = new TreeMap<>();

  private final List<List<Long>> outputs = new ArrayList<>();

  /** The chunks of the answers that are kept. */
  private final Map<Long, List<Long>> answers = new TreeMap<>();

  /** By kept answer, the chunks of its tables that were still stored at its commit. */
  private final Map<Long, List<Long>> sources = new TreeMap<>();

  /** The same for those that snapshots had, too. */
  private final Map<Long, List<Long>> lastingSources = new TreeMap<>();

  /** An answer may be given up while a reply that names it is on its way. */
  private final Map<Long, List<Long>> everKept = new TreeMap<>();

  /** {@code publisher} checks an output's chunks, and gives them their name. */
  QueryLedger(Office office, NamespaceModel names, BiConsumer<String, List<Long>> publisher) {
    this.office = office;
    this.names = names;
    this.publisher = publisher;
    trace = office.trace;
  }

  static boolean follows(JobRecord record, Reply reply) {
    return reply.getJob().getStatus().hasQuery()
        || record.getSubmit().getJob().getName().equals(QueryUser.NAME);
  }

  /** Whether a stage's winners must be kept. */
  boolean keeps(long stage) {
    return running.containsKey(StageIds.shown(stage));
  }

  /** The chunks of running queries' tables. */
  Stream<Long> pinned() {
    return running.values().stream().flatMap(Query::chunks);
  }

  /** By identity, as for a job. */
  @SuppressWarnings("ReferenceEquality")
  boolean wrote(String name) {
    return names.exists(name) && outputs.stream().anyMatch(chunks -> chunks == names.chunks(name));
  }

  boolean isOfAnswer(long object) {
    return answers.values().stream().anyMatch(chunks -> chunks.contains(object));
  }

  /** A client was told that a query has ended. */
  void told(JobStatus status) {
    JobStatus logged = ended.get(status.getJob());
    trace.require(
        logged != null && logged.getState() == status.getState(), "the log contradicts", status);
    trace.require(
        Books.objects(status.getQuery().getAnswer().getChunksList().stream())
            .equals(
                status.getQuery().hasAnswer()
                    ? everKept.get(status.getJob())
                    : answers.getOrDefault(status.getJob(), List.of())),
        "a client got another answer than the log has:",
        status);
  }

  void follow(JobRecord record, Reply reply) {
    JobStatus status = reply.getJob().getStatus();
    if (record.hasSubmit()) {
      submit(record.getSubmit().getJob(), reply);
    } else if (record.hasCancel() || record.hasAbandon()) {
      answers.remove(status.getJob());
    }
    Query query = running.get(status.getJob());
    if (query == null || status.getState() == JobState.RUNNING) {
      return;
    }
    trace.note("query", status.getJob(), "is", status.getState(), status.getFailure());
    ended.put(status.getJob(), status);
    if (status.getRetryUntilMillis() != 0) {
      trace.require(query.spec.getProgram().getShares() > 0, "a query was suspended:", status);
      return;
    }
    running.remove(status.getJob());
    trace.require(
        office.history.books().jobs.keySet().stream()
            .noneMatch(job -> StageIds.isStage(job) && StageIds.shown(job) == status.getJob()),
        "a stage outlived",
        status);
    if (status.getState() == JobState.COMMITTED) {
      commit(query, status);
    } else {
      trace.require(
          record.hasCancel() || query.spec.getProgram().getMemoryBytes() < Code.AMPLE_MEMORY,
          "a sound query failed:",
          status);
    }
  }

  /**
   * A purge takes the answers that were lying unread, and no others. So does the end of a purged
   * file's last snapshot.
   */
  void followPurges() {
    if (!answers.isEmpty()) {
      Set<Long> stored = stored();
      answers.keySet().removeIf(query -> !stored.containsAll(requireNonNull(sources.get(query))));
      Set<Long> lasting = lasting();
      answers
          .keySet()
          .removeIf(query -> !lasting.containsAll(requireNonNull(lastingSources.get(query))));
    }
  }

  private Set<Long> stored() {
    return names.kept().collect(Collectors.toSet());
  }

  private Set<Long> lasting() {
    return Stream.concat(
            names.kept(), names.snapshots().stream().flatMap(name -> names.chunks(name).stream()))
        .collect(Collectors.toSet());
  }

  private void submit(SubmitJob spec, Reply reply) {
    boolean allowed = spec.getInputsList().stream().allMatch(names::exists);
    trace.require(allowed != reply.hasRefusal(), "the model disagrees with the answer", reply);
    if (allowed) {
      running.put(
          reply.getJob().getStatus().getJob(),
          spec.getProgram().getShares() > 0
              ? new Query(spec, List.of(), List.of())
              : new Query(spec, names.chunks(spec.getInputs(0)), names.chunks(spec.getInputs(1))));
    }
  }

  private void commit(Query query, JobStatus status) {
    String output = query.spec.getOutput();
    List<Long> chunks =
        output.isEmpty()
            ? Books.objects(office.history.answer(status.getJob()).getChunksList().stream())
            : requireNonNull(office.history.books().files.get(output)).stream()
                .flatMap(List::stream)
                .toList();
    List<Contents.Row> rows =
        chunks.stream().flatMap(id -> office.contents.rows(id).stream()).toList();
    int items = query.spec.getProgram().getShares();
    trace.require(
        items > 0
            ? rows.stream()
                .map(Contents.Row::record)
                .sorted()
                .toList()
                .equals(LongStream.range(0, items).boxed().toList())
            : ModelQuery.isAnswer(
                rows, office.contents.records(query.first), office.contents.records(query.second)),
        "promise 2: query",
        status.getJob(),
        "answered",
        rows);
    if (output.isEmpty()) {
      answers.put(status.getJob(), chunks);
      sources.put(status.getJob(), query.chunks().filter(stored()::contains).toList());
      lastingSources.put(status.getJob(), query.chunks().filter(lasting()::contains).toList());
      everKept.put(status.getJob(), chunks);
    } else {
      publisher.accept(output, chunks);
      outputs.add(chunks);
    }
  }
}

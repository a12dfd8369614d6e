package org.deskfarm.lab.sim.trial;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.deskfarm.core.coordinator.Coordinator;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.lab.sim.VirtualLoop;
import org.jspecify.annotations.Nullable;

/**
 * The one log that every seat must agree on. A spare coordinator follows it too, and is rebuilt
 * from its own snapshot every few records, so that state that a snapshot forgets soon shows.
 */
final class AgreedLog {
  private static final int RECORDS_BETWEEN_CHECKS = 23;

  private record Step(LogRecord record, Reply reply, @Nullable List<ByteString> state) {}

  private final Office office;
  private final Loop idle;
  private final List<Step> steps = new ArrayList<>();
  private final Set<Long> terms = new HashSet<>();
  private Coordinator spare;
  private @Nullable Books books;
  private Supplier<Seating> seating = Seating::getDefaultInstance;
  private long fingerprint;

  /** Once the log may fork: the replica that last began to lead. */
  private @Nullable Replica leading;

  private boolean forks;

  AgreedLog(Office office) {
    this.office = office;
    idle = new VirtualLoop(office.timeline);
    spare = new Coordinator(idle);
  }

  /**
   * For seeds with {@link Disasters}, after which there is no one log. No model follows it then,
   * and {@link Receipts} judge the office from outside.
   */
  void letFork() {
    forks = true;
  }

  boolean forks() {
    return forks;
  }

  LogRecord lastRecord() {
    return steps.getLast().record();
  }

  int length() {
    return steps.size();
  }

  /** Of every record and the moment of its commit. Two runs that agree on it were the same. */
  long fingerprint() {
    return fingerprint;
  }

  /** As the leader of the latest term has it. */
  Seating seating() {
    return seating.get();
  }

  /** What the coordinator believes, as of the last commit. */
  Books books() {
    if (leading != null) {
      return new Books(leading.snapshot());
    } else if (books == null) {
      books = new Books(spare.snapshot());
    }
    return books;
  }

  /** What a recovery from a copy of the state would make of it. */
  Books recovered() {
    var copy = new Coordinator(idle);
    copy.restore(spare.snapshot());
    copy.recovered();
    return new Books(copy.snapshot());
  }

  /** Of a committed query with no output. */
  Manifest answer(long query) {
    return spare.jobs().queries().answers.of(query).orElseThrow();
  }

  void leads(String seat, Replica replica, Replica.Log log) {
    long term = log.seating().getTerm();
    office.trace.note(seat, "leads in term", term);
    office.trace.require(terms.add(term) || forks, "term", term, "has two leaders");
    if (office.upgrade != null && term > seating().getTerm()) {
      office.upgrade.leads(log.release());
    }
    if (term > seating().getTerm() || forks) {
      leading = forks ? replica : null;
      seating = log::seating;
    }
  }

  void applied(String seat, int number, LogRecord record, Reply reply, Replica replica) {
    if (forks) {
      if (replica.equals(leading)) {
        note(number, record, reply);
      }
      return;
    } else if (number == steps.size()) {
      commit(record);
    }
    Step step = steps.get(number);
    TrialLog trace = office.trace;
    trace.require(step.record.equals(record), seat, "has another record number", number);
    trace.require(step.reply.equals(reply), seat, "answers", reply, "and another", step.reply);
    trace.require(
        step.state == null || step.state.equals(replica.snapshot()),
        seat,
        "has another state after record",
        number);
  }

  private void commit(LogRecord record) {
    List<Winner> incumbents = office.fences.incumbents(record.getJob());
    Reply reply = spare.apply(record);
    books = null;
    note(steps.size(), record, reply);
    List<ByteString> state = null;
    if (steps.size() % RECORDS_BETWEEN_CHECKS == 0) {
      state = spare.snapshot();
      spare = new Coordinator(idle);
      spare.restore(state);
      office.trace.require(state.equals(spare.snapshot()), "a snapshot changed the state");
    }
    steps.add(new Step(record, reply, state));
    office.ledger.committed(record, reply);
    if (office.upgrade != null) {
      office.upgrade.committed(record.getJob());
    }
    office.fences.requireStanding(record.getJob().getJob(), incumbents);
  }

  private void note(int number, LogRecord record, Reply reply) {
    fingerprint =
        ObjectIds.hash(fingerprint + office.timeline.micros()) + record.toByteString().hashCode();
    office.trace.note(
        "log",
        number,
        record.hasJob() ? record.getJob() : record.getStore(),
        reply.hasRefusal() ? reply.getRefusal() : "");
  }
}

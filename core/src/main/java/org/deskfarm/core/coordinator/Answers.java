package org.deskfarm.core.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.quorum.client.Caller;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.format.wire.CallerImage;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.RequestId;

/**
 * The answers to recent changes, so that a repeated request changes nothing twice. They are dropped
 * by count or size and never by age: a caller may wait all night for a quorum. A request whose
 * answer may have been dropped is not applied, and is not called refused either.
 */
final class Answers {
  static final int CALLERS = 10_000;

  /** Callers are also dropped while the answers take more than this. */
  static final long MOST_BYTES = 16_000_000;

  private static final long BYTES_BESIDES_AN_ANSWER = 50;

  private static final class Asker {
    final NavigableMap<Long, Reply> answers = new TreeMap<>();
    final long horizon;
    long forgotten = -1;
    long last;

    Asker(long horizon) {
      this.horizon = horizon;
    }
  }

  private final SequencedMap<Long, Asker> callers = new LinkedHashMap<>();
  private long changes;
  private long horizon;
  private long bytes;

  Answers(CoordinatorImage saved) {
    changes = saved.getChanges();
    horizon = saved.getHorizon();
    for (CallerImage image : saved.getCallersList()) {
      var caller = new Asker(image.getHorizon());
      caller.forgotten = image.getForgotten();
      caller.last = image.getLast();
      image.getAnswersList().forEach(reply -> caller.answers.put(reply.getId().getSerial(), reply));
      callers.put(image.getCaller(), caller);
      bytes += image.getAnswersList().stream().mapToLong(Answers::bytes).sum();
    }
  }

  void save(CoordinatorImage.Builder image) {
    image.setChanges(changes).setHorizon(horizon);
    callers.forEach(
        (id, caller) ->
            image
                .addCallersBuilder()
                .setCaller(id)
                .setForgotten(caller.forgotten)
                .setLast(caller.last)
                .setHorizon(caller.horizon)
                .addAllAnswers(caller.answers.values()));
  }

  /** The number of the next change. */
  long stamp() {
    return changes + 1;
  }

  /** Makes the change, unless it has been made: then gives the answer that it gave. */
  Reply once(LogRecord record, Supplier<Reply.Builder> change) {
    RequestId id = record.getRequest();
    Asker caller = callers.computeIfAbsent(id.getCaller(), _ -> new Asker(horizon));
    callers.putLast(id.getCaller(), caller);
    caller.last = ++changes;
    while (callers.size() > CALLERS || (bytes > MOST_BYTES && callers.size() > 1)) {
      Asker dropped = requireNonNull(callers.pollFirstEntry()).getValue();
      horizon = dropped.last;
      bytes -= dropped.answers.values().stream().mapToLong(Answers::bytes).sum();
    }
    Reply known = caller.answers.get(id.getSerial());
    if (known != null) {
      return known;
    }
    if (id.getSerial() <= caller.forgotten && record.getStamp() == 0) {
      var refused = new Refused(Reason.UNAVAILABLE, "the request is too old to be repeated safely");
      return Reply.newBuilder().setRefusal(refused.toMessage()).build();
    }
    if (id.getSerial() <= caller.forgotten
        || (record.getStamp() != 0 && record.getStamp() <= caller.horizon)) {
      return Reply.newBuilder().setForgotten(true).build();
    }
    Reply reply = change.get().setId(id).build();
    caller.answers.put(id.getSerial(), reply);
    bytes += bytes(reply);
    if (caller.answers.size() > Caller.REMEMBERED_CHANGES) {
      Map.Entry<Long, Reply> oldest = caller.answers.pollFirstEntry();
      caller.forgotten = oldest.getKey();
      bytes -= bytes(oldest.getValue());
    }
    return reply;
  }

  /** About how much of a seat's memory they take. */
  long footprint() {
    return Footprint.ofMessage(bytes);
  }

  private static long bytes(Reply answer) {
    return BYTES_BESIDES_AN_ANSWER + answer.getSerializedSize();
  }

  /** Turns a refusal into the reply that carries it. */
  static Reply.Builder orRefusal(Supplier<Reply.Builder> action) {
    try {
      return action.get();
    } catch (Refused refused) {
      return Reply.newBuilder().setRefusal(refused.toMessage());
    }
  }
}

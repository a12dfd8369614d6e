package org.deskfarm.core.coordinator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.CallerImage;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.RequestId;

/**
 * The answers to recent changes, so that a repeated request changes nothing twice. They are dropped
 * by count and never by age: a caller may wait all night for a quorum.
 */
final class Answers {
  private static final int CALLERS = 10_000;
  private static final int PER_CALLER = 256;

  private static final class Caller {
    final NavigableMap<Long, Reply> answers = new TreeMap<>();
    long forgotten = -1;
  }

  private final SequencedMap<Long, Caller> callers = new LinkedHashMap<>();

  Answers(List<CallerImage> images) {
    for (CallerImage image : images) {
      var caller = new Caller();
      caller.forgotten = image.getForgotten();
      image.getAnswersList().forEach(reply -> caller.answers.put(reply.getId().getSerial(), reply));
      callers.put(image.getCaller(), caller);
    }
  }

  List<CallerImage> images() {
    return callers.entrySet().stream()
        .map(
            entry ->
                CallerImage.newBuilder()
                    .setCaller(entry.getKey())
                    .setForgotten(entry.getValue().forgotten)
                    .addAllAnswers(entry.getValue().answers.values())
                    .build())
        .toList();
  }

  /** Makes the change, unless it has been made: then gives the answer that it gave. */
  Reply once(RequestId id, Supplier<Reply.Builder> change) {
    Caller caller = callers.computeIfAbsent(id.getCaller(), _ -> new Caller());
    callers.putLast(id.getCaller(), caller);
    if (callers.size() > CALLERS) {
      callers.pollFirstEntry();
    }
    Reply known = caller.answers.get(id.getSerial());
    if (known != null) {
      return known;
    }
    if (id.getSerial() <= caller.forgotten) {
      var refused = new Refused(Reason.UNAVAILABLE, "the request is too old to be repeated safely");
      return Reply.newBuilder().setRefusal(refused.toMessage()).build();
    }
    Reply reply = change.get().setId(id).build();
    caller.answers.put(id.getSerial(), reply);
    if (caller.answers.size() > PER_CALLER) {
      caller.forgotten = caller.answers.pollFirstEntry().getKey();
    }
    return reply;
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

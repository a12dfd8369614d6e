package org.deskfarm.core.quorum.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.SeatMessage;

/**
 * Lets one long append at a time be on its way to each member. One that times out is mostly still
 * travelling, and copies would slow that link further, so they go without their entries. An answer
 * to any of them, however late, lets the next go whole (journal/messages-on-slow-links.md).
 */
final class LongAppends {
  private static final int LONG_BYTES = 8_000;

  /** The library numbers a term's messages to each member, and an answer repeats the number. */
  private record Serial(int term, long flow) {
    boolean isOrPrecedes(Serial other) {
      return term == other.term && flow <= other.flow;
    }
  }

  private final Predicate<Member> follows;
  private final Map<Member, Serial> unanswered = new HashMap<>();

  LongAppends(Predicate<Member> follows) {
    this.follows = follows;
  }

  SeatMessage.Builder trim(Member to, SeatMessage.Builder message) {
    if (message.getAppend().getSerializedSize() > LONG_BYTES) {
      var serial = new Serial(message.getTerm(), message.getAppend().getTag().getFlow());
      if (awaits(to, serial)) {
        message.getAppendBuilder().clearEntries();
      } else {
        unanswered.keySet().removeIf(follows.negate());
        unanswered.put(to, serial);
      }
    }
    return message;
  }

  void answered(Member from, SeatMessage answer) {
    if (awaits(from, new Serial(answer.getTerm(), answer.getAppended().getTag().getFlow()))) {
      unanswered.remove(from);
    }
  }

  private boolean awaits(Member member, Serial since) {
    Serial sent = unanswered.get(member);
    return sent != null && sent.isOrPrecedes(since);
  }
}

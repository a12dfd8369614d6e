package org.deskfarm.core.quorum.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.SeatMessage;

/** Holds the Raft library's messages until its step is over, and some until the disk has synced. */
final class Outbox implements Transport {
  /** Where a member's messages go. */
  public interface Sender {
    void send(Member to, SeatMessage.Builder message);
  }

  private record Outgoing(Member to, SeatMessage.Builder message) {}

  private final RaftLogStore journal;
  private final Fuse fuse;
  private final Sender sender;
  private final LongSupplier lastIndex;
  private final List<Outgoing> held = new ArrayList<>();

  Outbox(RaftLogStore journal, Fuse fuse, Sender sender, LongSupplier lastIndex) {
    this.journal = journal;
    this.fuse = fuse;
    this.sender = sender;
    this.lastIndex = lastIndex;
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    fuse.guard(
        () ->
            held.add(
                new Outgoing(
                    RaftModels.member(target),
                    RaftMessages.encode(message, lastIndex.getAsLong()))));
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  void discard() {
    held.clear();
  }

  void flush() {

    List<Outgoing> messages = List.copyOf(held);
    held.clear();
    messages.forEach(this::dispatch);
  }

  /**
   * Answers and ballots are promises about the disk, so they wait for it. A leader's entries are
   * not: they travel while it syncs them, and its own copy counts only afterwards.
   */
  private void dispatch(Outgoing outgoing) {
    SeatMessage.Builder message = outgoing.message();
    boolean promise =
        message.hasAppended()
            || (message.hasBallot() && !message.getBallot().getTrial())
            || (message.hasVote() && !message.getVote().getTrial());
    if (promise) {
      journal.whenSynced(() -> sender.send(outgoing.to(), message));
    } else {
      sender.send(outgoing.to(), message);
    }
  }
}

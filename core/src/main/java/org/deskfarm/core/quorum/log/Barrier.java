package org.deskfarm.core.quorum.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.Reply;

/**
 * Lets a leader decide on the very state that the decision's records will be applied to. A decision
 * waits until the log has drained, and other records wait for that one decision, not for those
 * behind it. Raft commits an entry only after the entries that it was appended to, so the decision
 * still holds if another leader commits it.
 */
public final class Barrier {
  private record Held(LogRecord record, Consumer<Reply> applied) {}

  private final Loop loop;
  private final BiConsumer<LogRecord, Consumer<Reply>> log;
  private final Deque<Runnable> decisions = new ArrayDeque<>();
  private final Deque<Runnable> sequels = new ArrayDeque<>();
  private final Deque<Runnable> asked = new ArrayDeque<>();
  private final Deque<Held> held = new ArrayDeque<>();
  private int unapplied;
  private boolean deciding;

  /** {@code log} appends a record, and later passes on what applying it gave. */
  public Barrier(Loop loop, BiConsumer<LogRecord, Consumer<Reply>> log) {
    this.loop = loop;
    this.log = log;
  }

  public void append(LogRecord record, Consumer<Reply> applied) {
    if (deciding || !waiting()) {
      pass(record, applied);
    } else {
      held.add(new Held(record, applied));
    }
  }

  /**
   * A decision that another asks for is its sequel: nothing comes between the two, not even a
   * sequel that was asked for earlier.
   */
  public void decide(Runnable decision) {
    (deciding ? asked : decisions).add(decision);
    advanceSoon();
  }

  /** Whether any decision waits for the log to drain, or is being taken. */
  public boolean busy() {
    return deciding || waiting();
  }

  /** Decisions go one after another, so none may also wait for the loop's backlog. */
  private void advanceSoon() {
    loop.executeFirst(this::advance);
  }

  private boolean waiting() {
    return !decisions.isEmpty() || !sequels.isEmpty() || !asked.isEmpty();
  }

  private void pass(LogRecord record, Consumer<Reply> applied) {
    unapplied++;
    log.accept(
        record,
        reply -> {
          if (--unapplied == 0 && waiting()) {
            advanceSoon();
          }
          applied.accept(reply);
        });
  }

  private void advance() {
    while (unapplied == 0 && waiting()) {
      deciding = true;
      try {
        (sequels.isEmpty() ? decisions : sequels).remove().run();
      } finally {
        deciding = false;
        asked.reversed().forEach(sequels::addFirst);
        asked.clear();
      }
      while (sequels.isEmpty() && !held.isEmpty()) {
        Held next = held.remove();
        pass(next.record, next.applied);
      }
    }
  }
}

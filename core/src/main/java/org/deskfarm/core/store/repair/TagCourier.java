package org.deskfarm.core.store.repair;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.format.wire.SealedTag;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.format.wire.TagOrder;

/** Takes batches of tags to peers, and knows which have yet to be answered for. */
public final class TagCourier {
  private static final class Sent {
    final long sum;
    final long at;
    private Consumer<Boolean> outcome;

    Sent(long sum, long at, Consumer<Boolean> outcome) {
      this.sum = sum;
      this.at = at;
      this.outcome = outcome;
    }

    void end(boolean synced) {
      Consumer<Boolean> once = outcome;
      outcome = _ -> {};
      once.accept(synced);
    }
  }

  private final Loop loop;
  private final Map<Member, Deque<Sent>> unanswered = new LinkedHashMap<>();

  /** Those that have lately failed to write tags. */
  private final Map<Member, Long> failedAt = new LinkedHashMap<>();

  public TagCourier(Loop loop) {
    this.loop = loop;
  }

  /** Whether it keeps tags, and has neither failed to write some nor sat on some for long. */
  public boolean serves(Member member) {
    return member.reconciled
        && member.session.disk().hasTagsDigest()
        && !stuck(member)
        && !failedAt.containsKey(member);
  }

  /** Whether it also is under no suspicion. */
  public boolean isWorthWaitingFor(Member member) {
    return serves(member) && !member.session.quiet(loop.now());
  }

  /** To a peer that {@link #serves}. {@code outcome} hears once whether it synced them in time. */
  public void send(Member to, TagBatch batch, Consumer<Boolean> outcome) {
    to.order(TagOrder.newBuilder().setKeep(batch));
    long sum = batch.getTagsList().stream().mapToLong(SealedTag::getDigest).sum();
    unanswered.computeIfAbsent(to, _ -> new ArrayDeque<>()).add(new Sent(sum, loop.now(), outcome));
  }

  public void kept(Member holder, long sum, boolean failed) {
    if (failed) {
      failedAt.put(holder, loop.now());
    }
    Deque<Sent> sent = unanswered.get(holder);
    // The answer may be to an order of an earlier session.
    if (sent != null && sent.getFirst().sum == sum) {
      Sent first = sent.removeFirst();
      if (sent.isEmpty()) {
        unanswered.remove(holder);
      }
      first.end(!failed);
    }
  }

  public void left(Member holder) {
    Deque<Sent> sent = unanswered.remove(holder);
    if (sent != null) {
      sent.forEach(each -> each.end(false));
    }
  }

  public void stopWaitingForStuck() {
    failedAt.values().removeIf(at -> loop.now() - at > TagReader.STUCK_MILLIS);
    unanswered.entrySet().stream()
        .filter(each -> stuck(each.getKey()))
        .flatMap(each -> each.getValue().stream())
        .toList()
        .forEach(sent -> sent.end(false));
  }

  private boolean stuck(Member holder) {
    Deque<Sent> sent = unanswered.get(holder);
    return sent != null && loop.now() - sent.getFirst().at > TagReader.STUCK_MILLIS;
  }
}

package org.deskfarm.core.transfer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Place;
import org.jspecify.annotations.Nullable;

/**
 * The targets that have just taken a chunk of a task's output, and may take a few more. That saves
 * the leader most questions about where to store (journal/company-night.md).
 */
public final class RecentChains {
  /** A larger output is spread more widely, by asking. */
  public static final int MOST_CHUNKS = 8;

  /** From the start of its last write, so a slow chain is soon left. */
  private static final long FRESH_MILLIS = 5_000;

  /** The {@code targets} complete the {@code holders}, and have been given so many chunks. */
  record Chain(Place wish, List<String> holders, List<Contact> targets, int chunks, long beganAt) {}

  private final LongSupplier clock;
  private final Suspects suspects;
  private final Deque<Chain> idle = new ArrayDeque<>();

  RecentChains(LongSupplier clock, Suspects suspects) {
    this.clock = clock;
    this.suspects = suspects;
  }

  Chain open(Place wish, List<String> holders, List<Contact> targets) {
    return new Chain(wish, holders, List.copyOf(targets), 1, clock.getAsLong());
  }

  /** It is the caller's alone, until it has {@link #delivered}. */
  synchronized @Nullable Chain take(Place wish, List<String> holders) {
    idle.removeIf(this::isSpent);
    for (Chain chain : idle) {
      if (chain.wish.equals(wish) && chain.holders.equals(holders)) {
        idle.remove(chain);
        return new Chain(wish, holders, chain.targets, chain.chunks + 1, clock.getAsLong());
      }
    }
    return null;
  }

  synchronized void delivered(Chain chain) {
    idle.add(chain);
  }

  private boolean isSpent(Chain chain) {
    return chain.chunks >= MOST_CHUNKS
        || clock.getAsLong() - chain.beganAt > FRESH_MILLIS
        || chain.targets.stream().map(Contact::getName).anyMatch(suspects::contains);
  }
}

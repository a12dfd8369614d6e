package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.env.Timing;
import org.jspecify.annotations.Nullable;

/** The opinions of one task so far, and the PCs that it waits for. */
final class DoubtedTask {
  /** How a new opinion stands to the best before it. */
  enum Standing {
    WORSE,
    /** It differs from the best, which no PC can give any more. */
    LAPSED,
    /** The same PC has given two outputs with as many doubts, so their lengths prove nothing. */
    RANDOM,
    /** It is the best now, but may be longer than others only by chance. */
    UNCONFIRMED,
    SOUND
  }

  enum Wait {
    /** For some more PCs, of which any will do. */
    SURVEY,
    PRESENT,
    ABSENT
  }

  /** What a task's doubts are known by, without those that no two runs word alike. */
  record Doubts(int count, List<String> repeated) {}

  private record Given(String peer, long digest) {}

  /** So often may the best PC have more doubts than it had, before those are taken to last. */
  private static final int MOST_LAPSES = 3;

  final Map<String, Integer> vainTries = new HashMap<>();

  /** The PC whose output had no doubt, but was shorter than a doubted one, or outvoted. */
  @Nullable String dissenter;

  /** An output with no doubt was outvoted, so no doubted one can count either. */
  boolean contested;

  @Nullable Rematch rematch;

  private final Map<String, Opinion> opinions = new LinkedHashMap<>();
  private final Set<Given> former = new HashSet<>();
  private final Set<String> awaited = new HashSet<>();
  private Wait wait = Wait.PRESENT;
  private long waitsUntil;
  private Opinion best;
  private int lapses;

  /** A rematch has shown that its runs differ, so two that agree do so by chance. */
  private boolean varies;

  DoubtedTask(Opinion first) {
    best = first;
    opinions.put(first.peer(), first);
  }

  /** Of those with the fewest doubts, the longest. */
  Opinion best() {
    return best;
  }

  Collection<Opinion> opinions() {
    return opinions.values();
  }

  Set<String> asked() {
    return opinions.keySet();
  }

  Standing add(Opinion latest, boolean bestIsGone) {
    Opinion earlier = opinions.put(latest.peer(), latest);
    if (earlier != null) {
      former.add(new Given(earlier.peer(), earlier.digest()));
    }
    boolean lastWord = bestIsGone || latest.peer().equals(best.peer());
    Standing standing;
    if (latest.count() != best.count()) {
      standing =
          latest.count() < best.count() || (lastWord && !latest.differs(best))
              ? Standing.SOUND
              : Standing.WORSE;
    } else if (lastWord
        && earlier != null
        && earlier.count() == latest.count()
        && earlier.differs(latest)) {
      standing = Standing.RANDOM;
    } else if (latest.records() == best.records()) {
      standing = latest.differs(best) && !isUnanimous() ? Standing.UNCONFIRMED : Standing.SOUND;
    } else {
      standing = latest.records() > best.records() ? Standing.UNCONFIRMED : Standing.WORSE;
    }
    if (standing == Standing.WORSE && latest.count() > best.count()) {
      return latest.peer().equals(best.peer()) ? lapse() : standing;
    }
    best = standing == Standing.WORSE ? best : latest;
    return standing;
  }

  /** What the script misses may have gone from every PC, as a shared file does. */
  private Standing lapse() {
    if (++lapses < MOST_LAPSES) {
      return Standing.WORSE;
    }
    lapses = 0;
    Optional<Opinion> heir = rivals().filter(any -> any.records() == best.records()).findFirst();
    best = heir.orElse(best);
    return heir.isPresent() ? Standing.WORSE : Standing.LAPSED;
  }

  /**
   * An output of as many records on which two PCs agree, if this PC alone never gave it. Its fewer
   * doubts then prove nothing: it may have failed before it met the harmless ones.
   */
  Optional<Opinion> outvoting(Opinion lone) {
    List<Opinion> others =
        opinions.values().stream().filter(any -> !any.peer().equals(lone.peer())).toList();
    if (varies || others.stream().anyMatch(any -> !any.differs(lone))) {
      return Optional.empty();
    }
    Set<Long> digests = new HashSet<>();
    for (Opinion other : others) {
      if (other.count() > lone.count()
          && other.records() == lone.records()
          && !former.contains(new Given(lone.peer(), other.digest()))
          && !digests.add(other.digest())) {
        return Optional.of(other);
      }
    }
    return Optional.empty();
  }

  /** Goes on as if the PC with the longer output had drawn its shortest at once. */
  void settle(Rematch settled) {
    opinions.put(settled.longer.peer(), settled.least());
    best = best.equals(settled.longer) ? settled.least() : best;
    rematch = null;
    varies = true;
    contested = false;
    awaited.clear();
  }

  /** The PCs whose outputs were as good as the best. */
  List<String> bestPeers() {
    return Stream.concat(Stream.of(best), rivals())
        .filter(any -> any.records() == best.records())
        .map(Opinion::peer)
        .distinct()
        .toList();
  }

  /** Whether the number of doubts has always told the number of records. */
  boolean isUnanimous() {
    return rivals().allMatch(any -> any.records() == best.records());
  }

  Doubts doubts() {
    List<String> repeated = new ArrayList<>(best.doubts());
    rivals().forEach(each -> repeated.retainAll(each.doubts()));
    return new Doubts(best.count(), repeated);
  }

  private Stream<Opinion> rivals() {
    return opinions.values().stream().filter(any -> any.count() == best.count());
  }

  /** After a nap's time any PC tries again, in case it has been given what it lacks. */
  void await(Wait wait, Stream<String> peers, long now) {
    this.wait = wait;
    waitsUntil = now + Timing.NAP_MILLIS;
    awaited.clear();
    peers.forEach(awaited::add);
  }

  Set<String> awaited() {
    return awaited;
  }

  boolean waitsFor(Wait kind) {
    return wait == kind && !awaited.isEmpty();
  }

  void stopWaitingFor(Wait kind) {
    if (wait == kind) {
      awaited.clear();
    }
  }

  void review(Set<String> withASay, long now) {
    awaited.removeIf(
        peer -> now >= waitsUntil || (wait != Wait.ABSENT && !withASay.contains(peer)));
  }
}

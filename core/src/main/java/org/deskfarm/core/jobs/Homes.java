package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Which peer gathers each unfinished range while the maps run, and so is the best place to reduce
 * it. A peer's ranges are consecutive where they can be, so that one read fetches them.
 */
final class Homes {
  private static final long TINY_BYTES = 500_000;

  private final Job job;
  private final Map<Integer, Integer> claims = new HashMap<>();
  private final NavigableSet<Integer> homeless = new TreeSet<>();
  private final Map<Hand, NavigableSet<Integer>> homes = new LinkedHashMap<>();

  /** Hundreds of idle peers may ask at once, and the answer is the same for all. */
  private long noneSpareAt = Long.MIN_VALUE;

  Homes(Job job) {
    this.job = job;

    review();
  }

  /** Drops the ranges that have been won, and takes back those whose winner was put out. */
  void review() {
    var unfinished = new TreeSet<Integer>();
    for (int range = 0; range < job.shuffle.ranges().count(); range++) {
      if (job.winners.open(Tasks.reduce(range))) {
        unfinished.add(range);
      }
    }
    for (var home : homes.entrySet()) {
      if (home.getValue().retainAll(unfinished)) {
        tell(home.getKey());
      }
    }
    homes.values().forEach(ranges -> ranges.forEach(unfinished::remove));
    homeless.clear();
    homeless.addAll(unfinished);
  }

  int rangesOn(String floor) {
    return homes.keySet().stream()
        .filter(hand -> hand.session.floor().equals(floor))
        .mapToInt(hand -> at(hand).size())
        .sum();
  }

  /** Shares the ranges that have no home among these peers out between them, by slots. */
  void settle(Set<Hand> hands) {
    homes.keySet().stream().filter(hand -> !hands.contains(hand)).toList().forEach(this::evict);
    if (homeless.isEmpty() || hands.isEmpty()) {
      return;
    }
    Map<Hand, Integer> extra = new LinkedHashMap<>();
    Comparator<Hand> emptiest =
        Comparator.comparingDouble(
            hand -> (at(hand).size() + extra.getOrDefault(hand, 0) + 1.0) / hand.slots());
    Map<Hand, Integer> turns = turns(hands);
    var queue = new PriorityQueue<>(emptiest.thenComparing(turns::get).thenComparing(Hand::name));
    queue.addAll(hands);
    for (int left = homeless.size(); left > 0; left--) {
      Hand hand = queue.remove();
      extra.merge(hand, 1, Integer::sum);
      queue.add(hand);
    }
    extra.forEach(
        (hand, count) -> {
          for (int i = 0; i < count; i++) {
            homes.computeIfAbsent(hand, _ -> new TreeSet<>()).add(homeless.removeFirst());
          }
          tell(hand);
        });
  }

  /** Keeps what a joining peer has gathered, where no other peer has been given it since. */
  void adopt(Hand hand, List<Integer> ranges) {
    for (int range : ranges) {
      if (homeless.remove(range)) {
        homes.computeIfAbsent(hand, _ -> new TreeSet<>()).add(range);
      }
    }
    tell(hand);
  }

  /** The peer has left, or is no longer trusted with this job. True if a range is unfinished. */
  boolean evict(Hand hand) {
    boolean hadAny = at(hand).stream().anyMatch(range -> job.winners.open(Tasks.reduce(range)));
    homeless.addAll(at(hand));
    if (homes.remove(hand) != null) {
      tell(hand);
    }
    return hadAny;
  }

  void claim(int range) {
    claims.merge(range, 1, Integer::sum);
  }

  void release(int range) {
    claims.merge(range, -1, Integer::sum);
  }

  boolean contested(int range) {
    return claims.getOrDefault(range, 0) > 1;
  }

  /** The largest range that waits for this peer. */
  @Nullable Integer own(Hand hand) {
    return waiting(at(hand)).stream()
        .max(Comparator.comparingLong(job.shuffle::bytes))
        .orElse(null);
  }

  /**
   * A range that is worth fetching all over again to an idle peer: one that is tiny or has no home,
   * or whose home seems asleep or is short of slots rather than of bandwidth.
   *
   * @param slow whether a reduce takes so long that even one wave is worth saving
   * @param anyWillDo whether a range without a home goes to whoever asks first. In a crowd that is
   *     often a cold newcomer, so it waits a moment to be {@linkplain #settle settled}.
   */
  @Nullable Integer spare(boolean slow, boolean anyWillDo, long now) {
    List<Integer> longest = anyWillDo ? waiting(homeless) : List.of();
    if (longest.isEmpty() && now != noneSpareAt) {
      for (var home : homes.entrySet()) {
        Hand hand = home.getKey();
        List<Integer> queue = waiting(home.getValue());
        if (queue.size() > longest.size()
            && (hand.session.quiet(now)
                || job.shuffle.bytes(queue.getLast()) < TINY_BYTES
                || (((slow && hand.load(now) >= hand.slots()) || queue.size() > hand.slots())
                    && !fetching(hand)))) {
          longest = queue;
        }
      }
    }
    noneSpareAt = longest.isEmpty() ? now : noneSpareAt;
    return longest.isEmpty() ? null : longest.getLast();
  }

  /** With fewer ranges than peers, floors take turns, and so do the machines of a floor. */
  private static Map<Hand, Integer> turns(Set<Hand> hands) {
    Map<Hand, Integer> turns = new HashMap<>();
    Map<String, Integer> onMachine = new HashMap<>();
    Map<String, Integer> onFloor = new HashMap<>();
    List<Hand> queue = new ArrayList<>(hands);
    for (Hand hand : queue) {
      turns.put(hand, onMachine.merge(hand.session.info().getMachine(), 1, Integer::sum));
    }
    queue.sort(Comparator.comparing(turns::get));
    queue.forEach(hand -> turns.put(hand, onFloor.merge(hand.session.floor(), 1, Integer::sum)));
    return turns;
  }

  private boolean fetching(Hand hand) {
    return hand.attempts.stream()
        .anyMatch(attempt -> attempt.job == job.id() && attempt.stage == Stage.FETCHING);
  }

  private List<Integer> waiting(Collection<Integer> ranges) {
    List<Integer> waiting = new ArrayList<>(ranges);
    waiting.removeIf(
        range -> claims.getOrDefault(range, 0) > 0 || !job.winners.open(Tasks.reduce(range)));
    return waiting;
  }

  private Collection<Integer> at(Hand hand) {
    Collection<Integer> ranges = homes.get(hand);
    return ranges == null ? List.of() : ranges;
  }

  private void tell(Hand hand) {
    var gather = Gather.newBuilder().setJob(job.id()).addAllRanges(at(hand));
    hand.order(JobOrder.newBuilder().setGather(gather));
  }
}

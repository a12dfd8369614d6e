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
import java.util.function.ToIntFunction;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Which peer gathers each unfinished range while the maps run, and so is the best place to reduce
 * it. A peer's ranges are consecutive where they can be, so that one read fetches them, and lie in
 * its floor's band. A peer that leaves keeps its ranges for as long as gathering them again would
 * take, if the job can wait.
 */
final class Homes {
  private static final long TINY_BYTES = 500_000;

  private static final double GATHERED_BYTES_PER_MILLI = 50_000;

  private record Absence(List<Integer> ranges, long until) {}

  private final Job job;
  private final Office office;
  private final Bands bands;
  private final RangeSizes sizes;
  private final Map<String, Absence> absences = new LinkedHashMap<>();
  private final Map<Integer, Integer> claims = new HashMap<>();
  private final NavigableSet<Integer> homeless = new TreeSet<>();
  private final Map<Hand, NavigableSet<Integer>> homes = new LinkedHashMap<>();

  /** By floor. Hundreds of idle peers may ask at once, and the answer is the same for all. */
  private final Map<String, Long> noneSpareAt = new HashMap<>();

  private boolean stale = true;

  Homes(Job job, Office office, Bands bands, RangeSizes sizes) {
    this.job = job;
    this.office = office;
    this.bands = bands;
    this.sizes = sizes;
    review(false);
  }

  /** The job has been laid out, or a range has been won or put out. */
  void invalidate() {
    stale = true;
  }

  /**
   * Drops the ranges that have been won, and takes back those whose winner was put out.
   *
   * @param patient whether there is still time to wait for absent homes
   */
  void review(boolean patient) {
    stale |= absences.values().removeIf(absence -> !patient || office.now() >= absence.until);
    if (!stale) {
      return;
    }
    stale = false;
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
    absences.values().forEach(absence -> absence.ranges.forEach(unfinished::remove));
    homeless.clear();
    homeless.addAll(unfinished);
  }

  /** Shares the ranges that have no home out between those of these peers that read their band. */
  void settle(Set<Hand> hands) {
    homes.keySet().stream().filter(hand -> !hands.contains(hand)).toList().forEach(this::evict);
    for (Band band : job.shuffle.bands()) {
      int first = band.getFirstRange();
      NavigableSet<Integer> ranges = homeless.subSet(first, true, first + band.getRanges(), false);
      if (!ranges.isEmpty()) {
        settle(ranges, hands.stream().filter(hand -> bands.reads(hand, first)).toList());
      }
    }
  }

  /** By slots, as far as the peers' disks have room. */
  private void settle(NavigableSet<Integer> ranges, List<Hand> hands) {
    if (hands.isEmpty()) {
      return;
    }
    Map<Hand, Integer> extra = new LinkedHashMap<>();
    ToIntFunction<Hand> next = hand -> at(hand).size() + extra.getOrDefault(hand, 0) + 1;
    double finalBytes = sizes.mean() / Math.max(job.winners.mapped(), Double.MIN_NORMAL);
    Map<Hand, Integer> turns = turns(hands);
    var queue =
        new PriorityQueue<>(
            Comparator.comparing(
                    (Hand hand) ->
                        next.applyAsInt(hand) * finalBytes > hand.session.disk().getFreeBytes())
                .thenComparingDouble(hand -> (double) next.applyAsInt(hand) / hand.slots())
                .thenComparing(turns::get)
                .thenComparing(Hand::name));
    queue.addAll(hands);
    for (int left = ranges.size(); left > 0; left--) {
      Hand hand = queue.remove();
      extra.merge(hand, 1, Integer::sum);
      queue.add(hand);
    }
    extra.forEach(
        (hand, count) -> {
          for (int i = 0; i < count; i++) {
            homes.computeIfAbsent(hand, _ -> new TreeSet<>()).add(ranges.removeFirst());
          }
          tell(hand);
        });
  }

  /** The band has moved, so its ranges need homes on its new floor. */
  void moved() {
    for (Hand hand : List.copyOf(homes.keySet())) {
      if (!at(hand).stream().allMatch(range -> bands.reads(hand, range))) {
        evict(hand);
      }
    }
  }

  /** Returns whether the peer had an unfinished range. The maps have {@code slackMillis} to run. */
  boolean left(Hand hand, long slackMillis) {
    List<Integer> ranges = List.copyOf(at(hand));
    boolean hadAny = evict(hand);
    long cost = (long) (ranges.stream().mapToLong(sizes::bytes).sum() / GATHERED_BYTES_PER_MILLI);
    long wait = Math.min(Math.min(cost, slackMillis - cost), Losses.NAP_MILLIS);
    if (hadAny && wait > 0) {
      ranges.forEach(homeless::remove);
      absences.put(hand.name(), new Absence(ranges, office.now() + wait));
    }
    return hadAny;
  }

  /** The peer is back. Its ranges are its own again if it {@linkplain #adopt still has them}. */
  void joined(Hand hand) {
    Absence absence = absences.remove(hand.name());
    if (absence != null) {
      homeless.addAll(absence.ranges);
      invalidate();
    }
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

  private boolean evict(Hand hand) {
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
    return waiting(at(hand)).stream().max(Comparator.comparingLong(sizes::bytes)).orElse(null);
  }

  /**
   * A range that is worth fetching all over again to an idle peer: one that is tiny or has no home,
   * or whose home seems asleep or is short of slots rather than of bandwidth.
   *
   * @param slow whether a reduce takes so long that even one wave is worth saving
   * @param anyWillDo whether a range without a home goes to whoever asks first. In a crowd that is
   *     often a cold newcomer, so it waits a moment to be {@linkplain #settle settled}.
   */
  @Nullable Integer spare(Hand idle, boolean slow, boolean anyWillDo, Crossing crossing) {
    long now = office.now();
    List<Integer> longest = anyWillDo ? waiting(homeless) : new ArrayList<>();
    longest.removeIf(range -> !bands.reads(idle, range));
    if (longest.isEmpty()
        && now != noneSpareAt.getOrDefault(idle.session.floor(), Long.MIN_VALUE)) {
      for (var home : homes.entrySet()) {
        Hand hand = home.getKey();
        List<Integer> queue = waiting(home.getValue());
        if (queue.size() <= longest.size()) {
          continue;
        }
        long bytes = sizes.bytes(queue.getLast());
        boolean behind =
            ((slow && hand.load(now) >= hand.slots()) || queue.size() > hand.slots())
                && !fetching(hand);
        if ((hand.session.quiet(now) || bytes < TINY_BYTES || behind)
            && (bands.reads(idle, queue.getLast())
                || crossing.worthIt(bytes, (double) queue.size() / hand.slots()))) {
          longest = queue;
        }
      }
    }
    if (longest.isEmpty()) {
      noneSpareAt.put(idle.session.floor(), now);
    }
    return longest.isEmpty() ? null : longest.getLast();
  }

  /** Whether fetching a range across the trunk beats waiting so many waves at its home. */
  interface Crossing {
    boolean worthIt(long bytes, double waves);
  }

  /** With fewer ranges than peers, floors take turns, and so do the machines of a floor. */
  private static Map<Hand, Integer> turns(List<Hand> hands) {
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
        range ->
            claims.getOrDefault(range, 0) > 0
                || !job.winners.open(Tasks.reduce(range))
                || !job.winners.mapsComplete(job.shuffle.bandOf(range).getNumber()));
    return waiting;
  }

  private Collection<Integer> at(Hand hand) {
    Collection<Integer> ranges = homes.get(hand);
    return ranges == null ? List.of() : ranges;
  }

  private void tell(Hand hand) {
    var gather =
        Gather.newBuilder()
            .setJob(job.id())
            .addAllRanges(at(hand))
            .addAllBands(job.shuffle.bands());
    hand.order(JobOrder.newBuilder().setGather(gather));
  }
}

package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Usage;
import org.deskfarm.format.GroupSummaries;
import org.deskfarm.format.KeyRanges;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.GroupSummary;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * The exactly-once ledger of one job. In each band, no split belongs to two winning maps, and every
 * winning reduce has read just the runs of the winning maps. Where different maps cover a split's
 * bands, they agree on all that it emitted. A winning merge has read just the summaries of its
 * segments' winners.
 */
public final class Winners {
  /** How the leader's memory follows the ledger. */
  public interface Listener {
    void entered(Winner winner);

    void ousted(Winner winner);
  }

  private final int splits;
  private final Shuffle shuffle;
  private final NavigableMap<Long, Winner> maps = new TreeMap<>();
  private final NavigableMap<Integer, Winner> reduces = new TreeMap<>();
  private int partitionsDone;

  // By band: the splits that are won, how many they are, and the sum of the runs' digests.
  private final BitSet[] won = new BitSet[Shuffle.MOST_BANDS];
  private final int[] wonCount = new int[Shuffle.MOST_BANDS];
  private final long[] digest = new long[Shuffle.MOST_BANDS];

  /**
   * What each split emitted, by the last map that covered only some bands. Empty before one has.
   */
  private int[] splitHashes;

  private @Nullable Listener listener;
  private long weight;
  private long namedFiles;
  private Usage usage = Usage.NONE;

  Winners(int splits, Shuffle shuffle, ByteString splitHashes) {
    this.splits = splits;
    this.shuffle = shuffle;
    this.splitHashes = PackedHashes.unpack(splitHashes);
    Arrays.setAll(won, _ -> new BitSet());
  }

  public void watch(@Nullable Listener listener) {
    this.listener = listener;
  }

  /** About how much of a seat's memory they take. */
  long weight() {
    return weight;
  }

  /** How many files they have named themselves: kept ones, and partitions'. */
  long namedFiles() {
    return namedFiles;
  }

  private static int namedFiles(Winner winner) {
    return winner.getOutput().getFilesCount() + winner.getOutput().getWrittenCount();
  }

  /** The room that they take. */
  public Usage usage() {
    return usage;
  }

  public Collection<Winner> maps() {
    return maps.values();
  }

  public Collection<Winner> reduces() {
    return reduces.values();
  }

  public Stream<Winner> all() {
    return Stream.concat(maps().stream(), reduces().stream());
  }

  ByteString splitHashes() {
    return PackedHashes.pack(splitHashes);
  }

  /** The winners that write the job's part files, in the files' order. */
  public Collection<Winner> parts() {
    return reduceTasks() == 0 ? maps() : reduces();
  }

  /** Those, and the maps before them that have kept files. */
  List<Winner> published() {
    Stream<Winner> keepers =
        reduceTasks() == 0
            ? Stream.empty()
            : maps().stream().filter(map -> map.getOutput().getFilesCount() > 0);
    return Stream.concat(keepers, parts().stream()).toList();
  }

  /** The parts' winners, file by file. */
  List<List<Winner>> files() {
    if (reduceTasks() == 0) {
      return maps().stream().map(List::of).toList();
    }
    Map<Integer, List<Winner>> files = new TreeMap<>();
    reduces.forEach(
        (range, winner) ->
            files
                .computeIfAbsent(shuffle.ranges().partition(range), _ -> new ArrayList<>())
                .add(winner));
    return List.copyOf(files.values());
  }

  public int reduceTasks() {
    return shuffle.ranges().count();
  }

  int merges() {
    return shuffle.ranges().merges();
  }

  /** How many partitions have a winner for each of their ranges. */
  int partitionsDone() {
    return partitionsDone;
  }

  /** Whether every range of this one's partition has a winner. */
  private boolean partitionIsDone(int range) {
    KeyRanges all = shuffle.ranges();
    IntPredicate within =
        other -> other >= 0 && other < all.count() && all.partition(other) == all.partition(range);
    return IntStream.iterate(range, within, other -> other + 1).allMatch(reduces::containsKey)
        && IntStream.iterate(range, within, other -> other - 1).allMatch(reduces::containsKey);
  }

  /** The winner of exactly this task. */
  public @Nullable Winner of(TaskName task) {
    Winner winner = task.hasRange() ? reduces.get(task.getRange()) : maps.get(place(task));
    return winner != null && winner.getTask().equals(task) ? winner : null;
  }

  /** The bands in which a split has been won. */
  public int won(int split) {
    int mask = 0;
    for (int band = 0; band < shuffle.bands().size(); band++) {
      mask |= won[band].get(split) ? 1 << band : 0;
    }
    return mask;
  }

  /** A copy of the splits that have been won in a band. */
  public BitSet wonIn(int band) {
    return (BitSet) won[band].clone();
  }

  /** Whether the task is one of this job's, and no part of it has been won. */
  public boolean open(TaskName task) {
    if (task.getSample() || !shuffle.laidOut()) {
      return false;
    } else if (task.hasRange()) {
      int range = task.getRange();
      return range >= 0 && range < reduceTasks() && !reduces.containsKey(range);
    }
    // A map of all bands is named in one way only: with no mask.
    if (task.getBands() < 0
        || (task.getBands() > 0 && (task.getBands() >= shuffle.allBands() || shuffle.mapsOnce()))) {
      return false;
    }
    int previous = -1;
    for (int split : task.getSplitsList()) {
      if (split <= previous || split >= splits || (won(split) & shuffle.bandsOf(task)) != 0) {
        return false;
      }
      previous = split;
    }
    return previous >= 0;
  }

  /** The part of the input that has been won, from 0 to 1, averaged over the bands. */
  public double mapped() {
    return splits == 0
        ? 1
        : (double) Arrays.stream(wonCount).sum() / splits / shuffle.bands().size();
  }

  public double mapped(int band) {
    return splits == 0 ? 1 : (double) wonCount[band] / splits;
  }

  public boolean mapsComplete(int band) {
    return shuffle.laidOut() && wonCount[band] == splits;
  }

  public boolean mapsComplete() {
    for (int band = 0; shuffle.allBands() >> band != 0; band++) {
      if (!mapsComplete(band)) {
        return false;
      }
    }
    return true;
  }

  /** Whether the task is a merge, and one of its segments has no winner. */
  public boolean awaitsSegments(TaskName task) {
    return shuffle.isMerge(task)
        && !shuffle.ranges().segments(task.getRange()).allMatch(reduces::containsKey);
  }

  /** What the task is to merge. Empty for any other task, and while it awaits segments. */
  List<GroupSummary> summaries(TaskName task) {
    return !shuffle.isMerge(task) || awaitsSegments(task)
        ? List.of()
        : GroupSummaries.of(
            shuffle.ranges(),
            task.getRange(),
            range -> requireNonNull(reduces.get(range)).getOutput());
  }

  public boolean complete() {
    return mapsComplete() && reduces.size() == reduceTasks();
  }

  /** Whether this attempt may win, in place of the attempt {@code replaces} if that isn't 0. */
  boolean admits(Winner winner, long replaces) {
    TaskName task = winner.getTask();
    Winner old = of(task);
    if (old == null ? !open(task) : old.getAttempt() != replaces) {
      return false;
    } else if (task.hasRange()) {
      return readTheWinners(winner);
    }
    return task.getBands() == 0
        || (winner.getOutput().getSplitHashesCount() == task.getSplitsCount()
            && disputed(task, winner.getOutput()).isEmpty());
  }

  /** The splits on which a map disagrees with the winners of their other bands. */
  public List<Integer> disputed(TaskName task, TaskOutput output) {
    if (!open(task) && of(task) == null) {
      // It has lost to another map, perhaps to one of all bands, which leaves no hashes.
      return List.of();
    }
    List<Integer> disputed = new ArrayList<>();

    for (int i = 0; i < Math.min(task.getSplitsCount(), output.getSplitHashesCount()); i++) {
      int split = task.getSplits(i);
      if ((won(split) & ~shuffle.bandsOf(task)) != 0
          && splitHashes[split] != Long.hashCode(output.getSplitHashes(i))) {
        disputed.add(split);
      }
    }
    return disputed;
  }

  /** Enters an admitted winner, and returns the winners that it puts out. */
  List<Winner> add(Winner winner) {
    TaskName task = winner.getTask();
    List<Winner> ousted = new ArrayList<>();
    Winner old = of(task);
    long[] digestsBefore = digest.clone();
    if (old != null) {
      remove(old);
      ousted.add(old);
    }
    if (task.hasRange()) {
      reduces.put(task.getRange(), winner);
      partitionsDone += partitionIsDone(task.getRange()) ? 1 : 0;
      if (old != null && shuffle.ranges().hasSegment(task.getRange())) {
        ousted.addAll(voidStaleReduces());
      }
    } else {
      winner = withoutHashes(winner);
      maps.put(place(task), winner);
      count(winner, 1);
      // A random map may have run again: what was reduced from its first output is void.
      if (shuffle.bands().stream()
          .anyMatch(
              band ->
                  digest[band.getNumber()] != digestsBefore[band.getNumber()]
                      && anyReduced(band))) {
        ousted.addAll(voidStaleReduces());
      }
    }
    weight += JobWeight.of(winner);
    namedFiles += namedFiles(winner);
    usage = usage.plus(JobUsage.of(winner));
    if (listener != null) {
      listener.entered(winner);
    }
    return ousted;
  }

  /** Takes out winners, whose work must then be done again. Returns them and any that read them. */
  List<Winner> revoke(Predicate<Winner> doubted) {
    List<Winner> ousted = new ArrayList<>(all().filter(doubted).toList());
    ousted.forEach(this::remove);
    ousted.addAll(voidStaleReduces());
    return ousted;
  }

  /** Works the whole ledger out again from the winners alone, as the last check before a commit. */
  boolean audit() {
    return List.copyOf(reduces.keySet()).equals(IntStream.range(0, reduceTasks()).boxed().toList())
        && shuffle.bands().stream().allMatch(this::audit);
  }

  /** The band's maps tile the input, and its reduces got every record of their runs. */
  private boolean audit(Band band) {
    var covered = new BitSet();
    long claimed = 0;
    long digests = 0;
    long records = 0;
    long hash = 0;
    for (Winner map : maps()) {
      if ((shuffle.bandsOf(map.getTask()) >> band.getNumber() & 1) != 0) {
        TaskName task = map.getTask();
        int count = task.getSplitsCount();
        for (int i = 0; i < count; i++) {
          covered.set(task.getSplits(i));
        }
        claimed += count;
      }
      for (MapOutput run : map.getOutput().getRunsList()) {
        if (run.getBand() == band.getNumber()) {
          digests += run.getDigest();
          records += run.getRecords();
          hash += run.getRecordsHash();
        }
      }
    }
    int first = band.getFirstRange();
    for (Winner reduce : reduces.subMap(first, first + band.getRanges()).values()) {
      if (shuffle.isMerge(reduce.getTask())
          ? !readTheWinners(reduce)
          : reduce.getOutput().getPiecesDigest() != digests) {
        return false;
      }
      records -= reduce.getOutput().getRecordsRead();
      hash -= reduce.getOutput().getRecordsHash();
    }
    return claimed == splits && covered.nextClearBit(0) == splits && records == 0 && hash == 0;
  }

  private void remove(Winner winner) {
    if (winner.getTask().hasRange()) {
      partitionsDone -= partitionIsDone(winner.getTask().getRange()) ? 1 : 0;
      reduces.remove(winner.getTask().getRange());
    } else {
      maps.remove(place(winner.getTask()));
      count(winner, -1);
    }
    weight -= JobWeight.of(winner);
    namedFiles -= namedFiles(winner);
    usage = usage.minus(JobUsage.of(winner));
    if (listener != null) {
      listener.ousted(winner);
    }
  }

  private void count(Winner map, int sign) {
    TaskName task = map.getTask();
    for (int band : Tasks.bands(shuffle.bandsOf(task)).toArray()) {
      task.getSplitsList().forEach(split -> won[band].set(split, sign > 0));
      wonCount[band] += sign * task.getSplitsCount();
    }
    map.getOutput().getRunsList().forEach(run -> digest[run.getBand()] += sign * run.getDigest());
  }

  /** The hashes are kept once for each split, and not with each of its maps. */
  private Winner withoutHashes(Winner map) {
    TaskName task = map.getTask();
    if (task.getBands() != 0 && splitHashes.length == 0) {
      splitHashes = new int[splits];
    }
    for (int i = 0; task.getBands() != 0 && i < map.getOutput().getSplitHashesCount(); i++) {
      splitHashes[task.getSplits(i)] = Long.hashCode(map.getOutput().getSplitHashes(i));
    }
    return map.toBuilder().setOutput(map.getOutput().toBuilder().clearSplitHashes()).build();
  }

  private boolean anyReduced(Band band) {
    return !reduces.subMap(band.getFirstRange(), band.getFirstRange() + band.getRanges()).isEmpty();
  }

  private List<Winner> voidStaleReduces() {
    List<Winner> stale =
        new ArrayList<>(reduces().stream().filter(reduce -> !readTheWinners(reduce)).toList());
    stale.forEach(this::remove);
    if (!stale.isEmpty()) {
      // And the merges that read those.
      stale.addAll(voidStaleReduces());
    }
    return stale;
  }

  private boolean readTheWinners(Winner reduce) {
    if (shuffle.isMerge(reduce.getTask())) {
      return !awaitsSegments(reduce.getTask())
          && reduce.getOutput().getPiecesDigest()
              == GroupSummaries.digest(summaries(reduce.getTask()));
    }
    int band = shuffle.bandOf(reduce.getTask().getRange()).getNumber();
    return mapsComplete(band) && reduce.getOutput().getPiecesDigest() == digest[band];
  }

  /** Differs between any two maps that can both win, and rises with their first splits. */
  private static long place(TaskName map) {
    return (long) map.getSplits(0) << Shuffle.MOST_BANDS | map.getBands();
  }
}

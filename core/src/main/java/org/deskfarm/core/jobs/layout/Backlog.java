package org.deskfarm.core.jobs.layout;

import java.util.Arrays;
import java.util.BitSet;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Shuffle;
import org.deskfarm.format.wire.TaskName;

/** Which bands of which splits of a job nobody has won or is working on. */
public final class Backlog {
  /** Even an empty file costs about as much as this many bytes. */
  private static final long LEAST_WEIGHT = 64_000;

  private final LoggedJob job;
  private final int splits;

  /** The splits that are pending in any band, and for each split the mask of those bands. */
  private final BitSet anyPending = new BitSet();

  private final BitSet returned = new BitSet();
  private final byte[] pending;
  private final int[] pendingCount = new int[Shuffle.MOST_BANDS];

  private final int bands;

  /** By split and then band, the attempts under way. */
  private final byte[] claims;

  /** Until a job is laid out, it has one band. */
  public Backlog(LoggedJob job) {
    this.job = job;
    splits = job.splits.count();
    pending = new byte[splits];
    bands = job.shuffle.bands().size();
    claims = new byte[Math.multiplyExact(splits, bands)];
    Arrays.fill(pending, (byte) job.shuffle.allBands());
    for (int band = 0; band < bands; band++) {
      BitSet won = job.winners.wonIn(band);
      pendingCount[band] = splits - won.cardinality();
      long[] words = won.toLongArray();
      for (int word = 0; word < words.length; word++) {
        for (long bits = words[word]; bits != 0; bits &= bits - 1) {
          pending[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] ^= (byte) (1 << band);
        }
      }
      won.flip(0, splits);
      anyPending.or(won);
    }
  }

  public boolean isEmpty() {
    return anyPending.isEmpty();
  }

  /** The splits that are pending in the band that has most. */
  public int size() {
    return Arrays.stream(pendingCount).max().orElse(0);
  }

  /** Whether the split has become pending since this was last asked of it. */
  boolean takeReturned(int split) {
    boolean was = returned.get(split);
    returned.clear(split);
    return was && pending[split] != 0;
  }

  /** A mask of bands. */
  public int pending(int split) {
    return pending[split] & 0xff;
  }

  /** The first split from this one on that is pending in any band, or -1. */
  public int next(int split) {
    return anyPending.nextSetBit(split);
  }

  /** About how much input is pending in a band. */
  public long pendingWeight(int band) {
    return pendingCount[band] * meanWeight();
  }

  long totalWeight() {
    return splits * meanWeight();
  }

  /** What no kept run stands for. */
  long newWeight() {
    return (splits - job.kept.reusedSplits()) * meanWeight();
  }

  public long meanWeight() {
    return Math.max(LEAST_WEIGHT, Math.ceilDiv(job.history.inputBytes(), Math.max(1, splits)));
  }

  public long weight(int split) {
    return Math.max(LEAST_WEIGHT, job.splits.likelyBytes(split));
  }

  public long weight(TaskName map) {
    return map.getSplitsList().stream().mapToLong(this::weight).sum();
  }

  public void claim(TaskName task) {
    count(task, 1);
  }

  public void release(TaskName task) {
    count(task, -1);
  }

  /** The task has won, or has been put out. */
  public void refresh(TaskName task) {
    task.getSplitsList().forEach(this::refresh);
  }

  /** Whether more than one attempt is working on some part of this task. */
  public boolean contested(TaskName task) {
    for (int mask = job.shuffle.bandsOf(task); mask != 0; mask &= mask - 1) {
      int band = Integer.numberOfTrailingZeros(mask);
      for (int i = 0; i < task.getSplitsCount(); i++) {
        if (claims[task.getSplits(i) * bands + band] > 1) {
          return true;
        }
      }
    }
    return false;
  }

  /** The same for its first split alone, which is enough to know a map that has a backup. */
  public boolean doubled(TaskName task) {
    return claims[
            task.getSplits(0) * bands + Integer.numberOfTrailingZeros(job.shuffle.bandsOf(task))]
        > 1;
  }

  private void count(TaskName task, int change) {
    for (int mask = job.shuffle.bandsOf(task); mask != 0; mask &= mask - 1) {
      int band = Integer.numberOfTrailingZeros(mask);
      for (int i = 0; i < task.getSplitsCount(); i++) {
        claims[task.getSplits(i) * bands + band] += (byte) change;
      }
    }
    refresh(task);
  }

  private void refresh(int split) {
    int open = ~job.winners.won(split);
    int mask = 0;
    for (int band = 0; band < bands; band++) {
      int bit = claims[split * bands + band] == 0 ? open >> band & 1 : 0;
      pendingCount[band] += bit - (pending[split] >> band & 1);
      mask |= bit << band;
    }
    if (pending[split] == 0 && mask != 0) {
      returned.set(split);
    }
    pending[split] = (byte) mask;
    anyPending.set(split, mask != 0);
  }
}

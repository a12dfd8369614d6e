package org.deskfarm.core.jobs.state;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.StateRuns;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.TaskName;

/**
 * Works out from scratch which splits a kept state's runs hold. A job believes its state, so this
 * is done as one is written, and again before it is reused.
 */
public final class StateCoverage {
  private final KeptState state;
  private final int[] starts;
  private final int splits;

  /** By band. */
  private final BitSet[] held;

  private StateCoverage(KeptState state) {
    this.state = state;
    starts = StateRuns.fileStarts(state);
    splits = starts[starts.length - 1];
    held = new BitSet[Math.max(1, state.getLayout().getBandRangesCount())];
  }

  /**
   * Whether no band holds a split twice, the base has whole files of cohort 0, and no map mixes
   * cohorts. Splits may be missing, since a job maps those again.
   */
  public static boolean isSound(KeptState state) {
    return new StateCoverage(state).addAll();
  }

  /** Whether it is sound, and misses no split. The base then has just the files that it claims. */
  static boolean isExact(KeptState state) {
    var coverage = new StateCoverage(state);
    return coverage.addAll()
        && Stream.of(coverage.held).allMatch(band -> band.cardinality() == coverage.splits);
  }

  private boolean addAll() {
    return state.getSplitHashes().size() == (long) splits * Integer.BYTES
        && addBase()
        && state.getMapsList().stream().allMatch(map -> add(map.getTask()));
  }

  private boolean addBase() {
    var base = new BitSet();
    for (int file = 0; file < state.getFilesCount(); file++) {
      if (state.getFiles(file).getInBase()) {
        if (state.getFiles(file).getCohort() != 0) {
          return false;
        }
        base.set(starts[file], starts[file + 1]);
      }
    }
    Arrays.setAll(held, _ -> (BitSet) base.clone());
    return state.hasBase() != base.isEmpty();
  }

  private boolean add(TaskName map) {
    if (map.getSplitsCount() == 0 || splits == 0) {
      return false;
    }
    long cohort = cohort(map.getSplits(0));
    for (int split : map.getSplitsList()) {
      if (split < 0 || split >= splits || cohort(split) != cohort) {
        return false;
      }
      for (int band = 0; band < held.length; band++) {
        if (map.getBands() == 0 || (map.getBands() >> band & 1) != 0) {
          if (held[band].get(split)) {
            return false;
          }
          held[band].set(split);
        }
      }
    }
    return true;
  }

  private long cohort(int split) {
    return state.getFiles(JobInput.runOf(split, starts)).getCohort();
  }
}

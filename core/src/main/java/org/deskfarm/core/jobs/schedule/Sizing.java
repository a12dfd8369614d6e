package org.deskfarm.core.jobs.schedule;

import org.deskfarm.core.jobs.layout.MapSizer;
import org.deskfarm.core.jobs.layout.Sampler;

/**
 * Into how many maps and reduces a job is cut, where it doesn't say.
 *
 * @param hasInput false for a job that only generates data
 * @param askedMaps 0 if the job leaves them to the scheduler
 * @param slots those of the whole office
 */
public record Sizing(boolean hasInput, long inputBytes, int askedMaps, int slots) {
  /** Unless the job asks for more reducers. */
  private static final int MAX_REDUCERS = 10_000;

  /** Every map is told of each range, and reports its size. */
  private static final int MAX_REDUCES = 20_000;

  /** Several waves of reduces even out skew, and make a departure cheap. */
  private static final int REDUCES_PER_SLOT = 3;

  /** Large reduces get more waves, since the last one leaves most slots idle. */
  private static final int MOST_REDUCES_PER_SLOT = 8;

  private static final long USUAL_INPUT_PER_REDUCE = 500_000_000;

  /** A range must fit on one PC's disk, however few PCs are on at the submit. */
  private static final long MOST_INPUT_PER_REDUCE = 4_000_000_000L;

  /** Each reduce reads a piece of each map, and a smaller piece costs more to fetch than to use. */
  private static final long LEAST_INPUT_PER_PIECE = 64_000;

  /** So few are worth having however small their pieces. */
  private static final int FEW_REDUCES = 128;

  private static final long LEAST_INPUT_PER_REDUCER = 16_000_000;
  private static final long LEAST_INPUT_PER_RANGE = 4_000_000;

  /** Unless the job asks for more maps, input is not spread more thinly than this. */
  public static final long LEAST_SLICE_BYTES = 4_000_000;

  public long mapBytes() {
    return askedMaps > 0 ? inputBytes / askedMaps : MapSizer.usualBytes(inputBytes, slots);
  }

  /** The key ranges that are wanted, if the job's partitions may be split. */
  public int ranges() {
    return hasInput ? (int) Math.min(reduces(), inputBytes / LEAST_INPUT_PER_RANGE) : reduces();
  }

  /**
   * Whether so many hashed partitions need no sample. Long reduces repay one anyway, since it parts
   * the busiest keys from each other and from the rest. So does a job that could split a busy key,
   * unless it is small. A small input's sample would take as long as its maps, so its partitions
   * are enough unless the job {@code chose} their number.
   */
  public boolean evenEnough(int partitions, boolean chose, boolean divisibleGroups) {
    return (partitions >= ranges() || (hasInput && !chose))
        && inputBytes <= (divisibleGroups ? 1 : partitions) * Sampler.LONG_REDUCE_INPUT;
  }

  public int reducers() {
    return Math.clamp(inputBytes / LEAST_INPUT_PER_REDUCER, 1, Math.min(MAX_REDUCERS, reduces()));
  }

  public long sliceBytes() {
    return askedMaps > 0
        ? Math.max(1, mapBytes())
        : Math.max(LEAST_SLICE_BYTES, inputBytes / slots);
  }

  private int reduces() {
    int most =
        hasInput
            ? Math.clamp(mapBytes() / LEAST_INPUT_PER_PIECE, FEW_REDUCES, MAX_REDUCES)
            : MAX_REDUCERS;
    return Math.min(
        most,
        Math.clamp(
            inputBytes / USUAL_INPUT_PER_REDUCE,
            REDUCES_PER_SLOT * slots,
            (int)
                Math.max(
                    MOST_REDUCES_PER_SLOT * (long) slots, inputBytes / MOST_INPUT_PER_REDUCE)));
  }
}

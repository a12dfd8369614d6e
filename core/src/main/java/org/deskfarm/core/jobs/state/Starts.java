package org.deskfarm.core.jobs.state;

import java.util.BitSet;
import org.deskfarm.core.env.DamagedState;

/**
 * Where each of some runs of splits starts, and then where the last ends. No snapshot has these, so
 * the seats never compare them, and each has a parity bit instead.
 */
final class Starts {
  private final int[] values;
  private final BitSet odd = new BitSet();

  Starts(int runs) {
    values = new int[runs + 1];
  }

  void set(int run, int start) {
    values[run] = start;
    odd.set(run, isOdd(start));
  }

  int get(int run) {
    if (odd.get(run) != isOdd(values[run])) {
      throw new DamagedState("a job's splits");
    }
    return values[run];
  }

  int length(int run) {
    return get(run + 1) - get(run);
  }

  boolean covers(int run, int position) {
    return position >= get(run) && position < get(run + 1);
  }

  int runOf(int position) {
    int run = JobInput.runOf(position, values);
    // A search that a damaged start misleads ends beside it.
    var _ = length(run);
    return run;
  }

  private static boolean isOdd(int value) {
    return Integer.bitCount(value) % 2 == 1;
  }
}

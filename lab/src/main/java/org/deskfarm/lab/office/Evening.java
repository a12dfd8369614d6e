package org.deskfarm.lab.office;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import org.deskfarm.lab.local.Trace;

/**
 * One evening of the office model, for a night at full size to start from. Times count from that
 * day's midnight.
 *
 * @param holders for each modelled chunk, the numbers of the PCs that held it as the job was due
 * @param changes every PC's comings and goings, from midnight on
 * @param dozes when each began and ceased to be off and within call
 */
public record Evening(int day, List<IntList> holders, List<Change> changes, List<Change> dozes) {
  public static final long EXODUS_START = 17 * Clock.HOUR;
  public static final long JOB_START = Clock.JOB_START;
  public static final long DEADLINE = Clock.JOB_START + Clock.NIGHT;

  /** The PCs that are taken to be alike agree on who is there after so long. */
  public static final long HORIZON_MILLIS = 20 * Clock.MINUTE;

  private static final long EXODUS_END = EXODUS_START + 10 * Clock.MINUTE;

  public record Change(long millis, int pc, Trace.Event event) {
    /** It joins, or crashes. */
    public Change(long millis, int pc, boolean present) {
      this(millis, pc, present ? Trace.Event.JOIN : Trace.Event.CRASH);
    }
  }

  /** With no PC that can be woken. */
  public Evening(int day, List<IntList> holders, List<Change> changes) {
    this(day, holders, changes, List.of());
  }

  public BitSet presentAt(long millis) {
    return stateAt(changes, millis);
  }

  /** With those that can be woken, and as the buildings will be that are emptying just then. */
  public BitSet withinCallAfter(long millis) {
    BitSet pcs = presentAt(millis + HORIZON_MILLIS);
    pcs.or(stateAt(dozes, millis + HORIZON_MILLIS));
    return pcs;
  }

  private static BitSet stateAt(List<Change> changes, long millis) {
    var present = new BitSet();
    changes.stream()
        .takeWhile(change -> change.millis <= millis)
        .forEach(change -> present.set(change.pc, change.event.bringsBack()));
    return present;
  }

  /** The same, if all who are there as the exodus begins or ends were there throughout. */
  public Evening calm() {
    BitSet present = presentAt(EXODUS_START);
    present.or(presentAt(EXODUS_END));
    return new Evening(
        day, holders, present.stream().mapToObj(n -> new Change(0, n, true)).toList());
  }
}

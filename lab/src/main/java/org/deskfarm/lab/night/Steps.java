package org.deskfarm.lab.night;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** What {@link CountedCode} counts into. One thread plays one night at a time. */
public final class Steps {
  /** A field, since a call for each block of code would slow it by far more. */
  public static long taken;

  private static final LongArrayList beforeInitialisers = new LongArrayList();

  private Steps() {}

  /** Only the first night of a process initialises a class, so that must not count. */
  public static void initialiserBegins() {
    beforeInitialisers.push(taken);
  }

  public static void initialiserEnds() {
    taken = beforeInitialisers.popLong();
  }
}

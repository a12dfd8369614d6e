package org.deskfarm.api;

/**
 * A value that is an exact sum of doubles, so that a {@link Combiner} gives the same answer however
 * the records are shared among maps. A map sets it to a double, {@code combine} calls {@link
 * Total#add}, and a reducer adds each record's to a {@link DoubleSum}.
 */
public final class SumField extends Field {
  SumField(int index) {
    super(index, false);
  }
}

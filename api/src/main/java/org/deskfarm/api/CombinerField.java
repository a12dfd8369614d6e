package org.deskfarm.api;

/** A whole number that only a {@link Combiner} sets. It is zero in a record as a map emitted it. */
public final class CombinerField {
  /** Negative while the records have no room for it. */
  int index = -1;

  CombinerField() {}
}

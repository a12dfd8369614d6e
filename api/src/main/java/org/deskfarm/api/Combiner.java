package org.deskfarm.api;

/**
 * Implemented by a job whose records can be folded together before they leave the map, as counts
 * can. The engine folds as many records as it likes, or none, so the reducer must give the same
 * answer either way.
 */
public interface Combiner {
  /** Folds {@code next} into {@code total}. They are equal in every field that is not a value. */
  void combine(Total total, Tuple next);
}

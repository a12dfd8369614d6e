package org.deskfarm.api;

/**
 * The records that share a key, one at a time, in the order of the job's {@code sortBy} fields.
 * They stream past, so a group may be far larger than memory.
 *
 * <p>The key's fields can be read at any time. Other fields can be read only after {@link #next}
 * has returned true.
 */
public abstract class Group extends Tuple {
  protected Group() {}

  /**
   * Moves to the group's next record. A group has at least one.
   *
   * @throws IllegalStateException if it has already returned false: a group can be read only once
   */
  public abstract boolean next();

  /** Whether {@link #next} has returned false. */
  public boolean ended() {
    throw new UnsupportedOperationException();
  }
}

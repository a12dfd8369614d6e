package org.deskfarm.api;

/** One part of the records that a job's maps send to its reducers. See {@link Job}. */
public abstract sealed class Field permits LongField, DoubleField, DateField, TextField, SumField {
  final int index;

  /** Inverting a number's bits reverses its order, so the engine only ever sorts upwards. */
  final long flip;

  Field(int index, boolean descending) {
    this.index = index;
    this.flip = descending ? -1 : 0;
  }

  /** Maps a double's bits to a long of the same order, and back. */
  static long ordered(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}

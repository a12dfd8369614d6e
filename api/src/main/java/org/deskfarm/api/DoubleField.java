package org.deskfarm.api;

/** A floating-point number. As a key it compares as {@link Double#compare} does. */
public final class DoubleField extends Field {
  DoubleField(int index, boolean descending) {
    super(index, descending);
  }
}

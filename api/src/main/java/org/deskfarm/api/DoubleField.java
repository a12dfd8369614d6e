package org.deskfarm.api;

/**
 * A floating-point number. In a key, -0.0 becomes 0.0, and all NaNs are equal and sort above every
 * number.
 */
public final class DoubleField extends Field {
  final boolean isKey;

  DoubleField(int index, boolean descending, boolean isKey) {
    super(index, descending);
    this.isKey = isKey;
  }
}

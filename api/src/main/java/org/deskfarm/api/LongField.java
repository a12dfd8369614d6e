package org.deskfarm.api;

/** A signed 64-bit integer. */
public final class LongField extends Field {
  LongField(int index, boolean descending) {
    super(index, descending);
  }
}

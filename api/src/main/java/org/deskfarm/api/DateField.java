package org.deskfarm.api;

/** A day in the ISO calendar. */
public final class DateField extends Field {
  DateField(int index, boolean descending) {
    super(index, descending);
  }
}

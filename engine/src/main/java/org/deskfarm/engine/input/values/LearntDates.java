package org.deskfarm.engine.input.values;

/** What has been learnt of one layout of stored dates, for all the tables that have it. */
public final class LearntDates {
  /** By all of a date's parts, until one is known to be the day. */
  public final DateCache days = new DateCache();

  public final DateCache months = new DateCache();
  public int dayPart = -1;
}

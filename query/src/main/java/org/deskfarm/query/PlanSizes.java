package org.deskfarm.query;

/** What a query may weigh, whether a client plans it or it waits on the cluster. */
public final class PlanSizes {
  /** It holds the longest statement, or the plan of its 100,000 values. It goes into the log. */
  public static final int MOST_BYTES = 8_000_000;

  public static final String TOO_LARGE =
      "The statement's plan has more than 8 MB. Put a long list in a table.";

  private PlanSizes() {}
}

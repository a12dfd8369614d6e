package org.deskfarm.examples;

import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Summary;

/**
 * A 64-bit sum that is right or refused. Unlike {@link Math#addExact}, it lets a running total pass
 * the limit and come back, so the outcome does not depend on the order of the terms.
 */
final class ExactSum {
  private final String name;
  private long sum;
  private long wraps;

  ExactSum(String name) {
    this.name = name;
  }

  void reset() {
    sum = 0;
    wraps = 0;
  }

  void add(long term) {
    wraps += wraps(sum, term);
    sum += term;
  }

  /** For a term that is itself a sum, and has wrapped so often. */
  void addWraps(long count) {
    wraps += count;
  }

  void addTo(Summary summary) {
    summary.add(sum).add(wraps);
  }

  void addFrom(Summary summary) {
    add(summary.nextLong());
    addWraps(summary.nextLong());
  }

  /** 1 if adding these passes the upper limit, -1 if it passes the lower, and otherwise 0. */
  static int wraps(long sum, long term) {
    long next = sum + term;
    return ((sum ^ next) & (term ^ next)) < 0 ? Long.signum(term) : 0;
  }

  long value() {
    if (wraps != 0) {
      throw new BadRecordException(name + " does not fit in 64 bits");
    }
    return sum;
  }
}

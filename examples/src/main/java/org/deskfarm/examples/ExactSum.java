package org.deskfarm.examples;

import org.deskfarm.api.BadRecordException;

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
    long next = sum + term;
    if (((sum ^ next) & (term ^ next)) < 0) {
      wraps += Long.signum(term);
    }
    sum = next;
  }

  long value() {
    if (wraps != 0) {
      throw new BadRecordException(name + " does not fit in 64 bits");
    }
    return sum;
  }
}

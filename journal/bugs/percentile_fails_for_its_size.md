# A percentile failed for its size

**Found by** a model, as a tester of SQL.

**How it showed.** `quantile_cont(loss, 1 - 1/200)`, a descending percentile and the median of dates ran out of memory.

**Cause.** Tasks shared only unsigned decimal fractions, of doubles and short decimals.

**Fix.** They share any constant fraction from either end, and floats, long decimals, dates, timestamps and medians of text.

**Test.** `PercentilesTest`.

**Cost.** None. Interpolated times of day and intervals still need one task.

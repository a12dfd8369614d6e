# A forecast was far too hopeful, above all after a failover

**Found by** a model, as auditor.

**How it showed.** With five tasks of about 120 s, a new leader forecast 28 s with 93 s left, so a late job was not shown as late. The test was taken off main when it failed.

**Cause.** Two causes. A new leader knew neither when an attempt had begun nor when it last stepped. And any leader took a pace only from two steps, so it priced the slow tasks as the quickest. The first guess blamed the failover alone; the same story without one forecast 4 s with 44 s left.

**Fix.** The host dates the attempt's stage and its last step. One step gives a pace until there is a second. While no task has finished, there is no earlier run, and over a tenth of the attempts show no pace, there is no forecast; `late` goes by the lower bound.

**Test.** `ForecastFailoverTest`. Its first story is the deleted test, unchanged; before the fix 4 seeds of 5 gave no forecast, and the fifth 24 s for 44. Now all five are within a second. `ProgressRateTest` no longer demands that a new leader know nothing.

**Cost.** Two numbers in each report of progress. Counting a single step first gave 50 to 74 s for 124 to 146 s when the slower tasks had yet to step, which led to the last rule. Departures are still not foreseen.

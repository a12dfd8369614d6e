# `job explain` blamed the PC that redid a frozen one's work

**Found by** a model, as a tester.

**How it showed.** It never named the frozen PC, and gave a fraction of the loss.

**Cause.** The leader kept only that a task was repeated.

**Fix.** It keeps who lost it, and when that began. See [the reports](../truthful-reports.md).

**Test.** `TimeTableTest.thePcThatLostTheTaskIsNamedWithTheTimeThatItCost` and `PhaseFindingsTest`.

**Cost.** An entry in the leader's memory for each task that was lost.

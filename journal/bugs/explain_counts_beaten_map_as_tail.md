# `job explain` counted a beaten map as a tail

**Found by** a model, as a tester.

**How it showed.** The maps ended seconds after the reduces had begun.

**Cause.** A phase ended when its last attempt was stopped.

**Fix.** It ends no later than the leader saw it finished. See [the reports](../truthful-reports.md).

**Test.** `JobTimeTest.aBeatenAttemptThatIsStoppedLateMakesNoTail`.

**Cost.** None.

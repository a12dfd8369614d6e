# The advice for a total dropped claims

**Found by** a model, as a tester of the fixes to reading CSV.

**How it showed.** The refusal named `--skip-prefix Total`, which also left out "Total loss": 9450 became 450.

**Cause.** The advice was the bare label.

**Fix.** It is the row as written, up to and with the delimiter after the label. A prefix that ends with the delimiter is not looked for inside quotes, or it would match "Total, by fire".

**Test.** `SameRowsTest.theAdviceForATotalLeavesOutNothingElse`.

**Cost.** In a file of tabs, the user has to type a tab.

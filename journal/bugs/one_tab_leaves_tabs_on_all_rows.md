# One tab in a value left a tab on every other row

Found by a model, as tester of input. A Streaming reducer passed on 201 lines of CSV, one with a tab in a value. The next job saw `open<TAB>` in the other 200.

**Cause.** Streaming adds a tab only to a line that has none. `Misfits` dropped last tabs only if every line ended in one.

**Fix.** Under delimiters other than the tab, last tabs are dropped if every line holds a tab somewhere.

**Test.** `NamedOutputTest.aLineThatHeldATabLeavesNoneOnTheOthers`, which failed before.

**Left.** If some line has no tab at all, as when a reducer adds a line of its own, the others keep theirs.

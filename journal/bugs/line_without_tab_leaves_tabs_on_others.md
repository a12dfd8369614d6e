# One line without a tab left tabs on the others

**Found by** a model, on reading its own fix to outputs.

**How it showed.** A reducer passed on CSV lines with the tab that Streaming had given them, and printed one line of its own. The others' last values kept their tabs.

**Cause.** Last tabs were dropped only if every line had a tab somewhere.

**Fix.** In a script's CSV output a last tab is never part of a value, whatever the other lines have. Two of `Misfits`' flags went with the condition.

**Test.** `NamedOutputTest.aLineWithoutATabLeavesNoneOnTheOthers`.

**Cost.** A last value that really ends with a tab needs quotes. A script's CSV output is always read as text, and not by column.

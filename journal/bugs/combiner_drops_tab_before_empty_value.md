# A combiner dropped the tab before an empty value

**Found by** a model, as tester of scripts.

**How it showed.** With `--combiner uniq --output-columns c,d`, the line `a<TAB>` was committed as `a`, and the output was then refused as a table.

**Cause.** A combiner is fed a tab after a line that had none, so every last tab that it wrote was taken for that one.

**Fix.** A last tab is dropped only once the task has fed such a line.

**Test.** `HadoopCompatibilityTest.aCombinerKeepsTheTabBeforeAnEmptyValue`, which failed before, and `aCombinerAddsNoTabToALineThatHadNone`.

**Cost.** None. A task with both kinds of line still loses the tab.

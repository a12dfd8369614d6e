# A job's named output was split at a guessed delimiter

**Found by** a model, as tester of input files.

**How it showed.** Lines of `Surname, Ann<TAB>flag`, the flag mostly empty, came back split at the comma: 300 of 300 rows with one reducer, and 149 with four.

**Cause.** The commit stored only the columns' names, and each part's first 64 rows decided its delimiter.

**Fix.** Tasks report the delimiters that all their lines fit, and the commit stores the result for every part. See [reading a job's output](../named-output.md).

**Test.** `NamedOutputTest`, and `TablesIT.anOutputIsSplitAtItsTabsWhateverItsFieldsHold`.

**Cost.** A scan of named output that is written as text. Lines that two delimiters fit need `--delimiter`.

**On the way.** I first took it that no line of a named output gains a tab. A job with no reducer script still adds one, so each way of splitting is also tried without it.

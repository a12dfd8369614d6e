# An older output's parts were read in different ways

**Found by** a model, on reading its own fix to outputs.

**How it showed.** In an output written below feature level 2, a part whose only line was too short was split at a comma, and the other parts at their tabs. Last tabs were dropped from one part and kept in the next.

**Cause.** Those outputs name only their columns, so each part's first rows chose its delimiter.

**Fix.** Each reader reports its part's guess, and parts of one folder that differ are refused. A last tab is dropped from each line of a CSV part, if any of its first rows has one.

**Test.** `NamedOutputTest.thePartsOfAnOlderOutputAreReadAlikeOrRefused`.

**Cost.** Below level 2 only the parts that one map or one `get` reads are compared, since older seats would not replay the refusal.

# A peeked value could split its record

**Found by** a model, as tester of the Java API and Streaming. `append(row.peekText(note))` committed two rows as three
lines.

**Cause.** Only the copy that `getText` makes was marked as a record's value.

**Fix.** All three readers mark their views, and `wrap` passes the mark on.

**Test.** `MistakesTest.aJobMayWriteLineBreaksOfItsOwnButNotAValuesByAccident`. It failed on the old code.

**Cost.** One store in each `peekText`, and a scan when it is appended. Not timed. `Text.asValue` is public, since the
readers are in another package.

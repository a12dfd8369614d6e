# A partition's column came back with another type

**Found by** a model, as a tester of SQL.

**How it showed.** Text codes became numbers, long numbers and truths became text, and `p` was lost beside `p_`.

**Cause.** The type was stored nowhere, and was guessed again from each night's values.

**Fix.** `Manifest.partitions` has the names and types. A value that no name can give back, such as an infinite date, fails the query.

**Test.** `StoredAnswersIT.partitionsAndSnapshotsChangeNoAnswer`.

**Cost.** Each file's manifest has those names. Outputs of 0.6.0 are still guessed.

# A snapshot's name became part of a folder's value

**Found by** a model, as a tester of SQL.

**How it showed.** In a snapshot of `line=motor`, the column `line` was `motor@q4`.

**Cause.** The path was parsed as it is spelled.

**Fix.** The leader says which of a path's names is a snapshot's, and `FilePlace` takes the ending off that one. A value such as `ann@home` stays whole.

**Test.** `StoredAnswersIT.aSnapshotsNameIsNoPartOfAFoldersValue`.

**Cost.** A number in each listed file and split.

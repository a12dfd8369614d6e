# One partition of a Delta table was read with its replaced rows

**Found by** a model, as tester of clients and connectors.

**How it showed.** `--input /delta` was refused, but `/delta/year=2024` and `/delta/year=*` gave 65 for a table that holds 35.

**Cause.** A table's log was noticed only below the named paths.

**Fix.** `Selection` notes the logs that it passes on the way to a match, and jobs and `get --table` refuse. Files that are named outright are still read, and so is the log itself.

**Test.** `AwkwardFilesIT.aPartOfATableThatHasALogIsReadOnlyFileByFile`.

**Cost.** An unrelated folder inside a table's is refused too. A log at the top of the store is ignored, or one put would stop everybody's jobs. A partition that was put without its log can't be told.

# --types or --index shut out a job's options

**Found by** a model, as tester of tables.

**How it showed.** A job's `--decimal-mark` and `--skip-prefix` applied to one file, and not to the same bytes with an index.

**Cause.** Any stored option counted as a whole way of reading.

**Fix.** Options that don't tell how a file was saved are merged with the job's.

**Test.** `MergedOptionsIT.aJobsOptionsApplyToAFileThatSaysNothingAgainstThem`.

**Cost.** Such options no longer shield a file from a job's. A file with, say, its own `--encoding` still takes neither the job's mark nor its prefix, as the manual says.

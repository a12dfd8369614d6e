# A waiting job shipped a table that had been closed or purged

**Found by** a model, as tester of rights.

**How it showed.** A job that waited with `--after` started with a stored table that had been unshared and purged, and committed its rows.

**Cause.** What a job ships from the store was checked only at the submit, and the job had pinned its copy.

**Fix.** `LateStarts` checks the sources of shipped files as it does [frozen input](retry_reads_input_moved_out_of_reach.md), and adds their readers to the output's limits.

**Test.** `LateStartsTest` makes eight kinds of change before a waiting job's start and before a retry.

**Cost.** The copy stays on the PCs until the wait ends. The purge names the job, so it can be cancelled.

**What failed, or was passed over.** The history's mark of a purged input would have been quicker to test, but it may take one file for another, and says nothing of a move.

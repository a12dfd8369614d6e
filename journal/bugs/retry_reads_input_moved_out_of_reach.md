# A retry read input that had been moved out of reach

**Found by** a model, as tester of rights.

**How it showed.** `job retry` gave a user the records of a file that its owner had since moved to a private folder.

**Cause.** The retry checked the names as they were typed, which no longer held the file, and then read the frozen files.

**Fix.** `HeldFiles` finds each frozen file by its content, in the tree, the trash and the snapshots. The user must be able to read it in one of those places. A file in the trash is judged as if it were restored.

**Test.** `LateStartsTest` makes eight kinds of change before a waiting job's start and before a retry.

**Cost.** A retry walks the tree once, until it has found every file.

**What failed, or was passed over.** Requiring each file to be at its old path would be simpler, but a job could then not be retried once a correction had replaced one.

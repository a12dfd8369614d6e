# A backup and a table's read did not wait for woken PCs

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** A holder took 30 s to rise, and `admin backup` gave up after 6. `get --table` failed at once if only sleepers had a vector of dead rows.

**Cause.** Waiting for a woken holder was written into the reading of a file's chunks alone.

**Fix.** It is `RetryPacer`'s, and vectors are fetched as chunks are.

**Test.** `WakeIT`.

**Cost.** None.

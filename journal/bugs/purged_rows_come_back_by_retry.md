# A retry committed rows that had been purged

A failed job kept its input for 16 hours, whatever became of the files. After `put --replace` and `trash empty`, `job retry` committed the erased row.

A purge now ends the kept work of every job that read the file. See [what a purge must reach](../purging.md).

Tests: `PurgedInputTest`, `ErasureIT`.

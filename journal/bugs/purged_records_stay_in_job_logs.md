# A purged record stayed in a job's logs, and on every seat

A mapper's traceback quoted a record. It went into the coordinator's log, and no command removed it.

A purge now erases the messages of the jobs that read the file, and the members rewrite their logs. See [what a purge must reach](../purging.md).

Tests: `PurgedInputTest`, `ErasureIT`.

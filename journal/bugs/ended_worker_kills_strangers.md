# Ending a worker could kill another process's children

**Seen:** by reading, never in a run. It needs an id to be reused between a worker's last report and its end, which can be minutes apart.

**Cause:** the peer kills the processes of that report, each with its children. A handle knows when its own process has ended, but children are listed by the parent's id alone.

**Fix:** `ProcessTree.kill` does nothing for a process that has ended.

**Test:** `ProcessTreeTest`, with the handle of an ended process whose id a live shell has.

# Tags lacked the limits of trashed files and of snapshots

**Found by** a model, reading the code.

**How it showed.** In a test, the tags of a file that had been removed from a private output had neither that output's limit nor its folder's closure.

**Cause.** Both are kept beside the trash's item or the snapshot, and tags had only each node's own rights.

**Fix.** They go into the tag as the rights of the item's top, or [of the snapshot's files](recovered_snapshot_opens_private_output.md).

**Test.** `TaggedRightsTest`. It reads the tags; no recovery was run for it.

**Cost.** Those tags are a little longer.

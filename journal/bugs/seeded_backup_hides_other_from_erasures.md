# A copied backup folder hid the first

**Found by** a model, as tester of the operator's tools.

**How it showed.** A second folder began as a copy of the first. Pruning either emptied the list of remainders.

**Cause.** Folders were told apart by their identity alone, which a copy shares.

**Fix.** They go by identity and path. A new path starts with the oldest moment of its identity.

**Test.** `PlantedMarkerTest.pruningACopyOfABackupLeavesTheOtherListed`

**Cost.** A folder that was only moved stays listed under its old path, until `--forget`.

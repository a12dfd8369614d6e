# Full disks deleted parity that was a chunk's last sound form

**Found by** a model, as tester of recorded suspicions. Three copies had rotted, and a refused put had the disks make
room.

**Cause.** `Evictor` went by the number of copies. So did the regrouping after a purge, and the widening of groups in a
growing cluster.

**Fix.** All three have the group's chunks read first. From feature level 2, the record of time names the groups that
may be planned again. See [Reading before giving up](../sound-copies.md).

**Test.** `FullDisksTest.parityStaysUntilAChunkWhoseCopiesHaveRottedIsRebuilt`,
`ParityTest.aPurgeDoesNotDissolveTheParityThatARottenNeighbourNeeds` and `aGrowingClusterDoesNotDissolveItEither`. All
fail with the fix taken out.

**Cost.** Giving up parity reads up to three copies of each chunk in its group.

**Wrong turns.** Pacing those readings like trims freed room too slowly for a job. Naming each group as soon as it
passed left groups narrow, because neighbours are widened together; they are now named in batches.

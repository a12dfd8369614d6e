# A restore named one of a hundred lost files

**Found by** a model, as tester of the operator's tools.

**How it showed.** Small files shared a damaged chunk, and only the first was reported.

**Cause.** The list of objects kept one path for each.

**Fix.** The moment is walked again for the lost objects.

**Test.** `BackupRunTest.everyFileOfALostChunkIsNamed`.

**Cost.** One more walk of the moment, in the client.

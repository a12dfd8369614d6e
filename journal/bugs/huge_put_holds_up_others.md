# The commit of a million files holds up other requests (open: no time)

**Found by** a model, in [the journal](../suspicions-tried.md).

**How it shows.** The last part of the commit takes 5.5 s of each seat's thread, with the JVM's quick compiler alone. Other requests wait, and none is lost. A busy leader keeps its place for 15 s.

**Cause.** The earlier parts are only kept. The last one builds the whole folder, so that it appears in one step.

**What a fix needs.** Each part would build its share of a folder that has no name yet. Snapshots would have to hold that folder, the seats would have to weigh it, and a resumed put to drop it. The last step would still have to count each chunk's copies.
That changes the replicated state for a gain in speed alone, so it was not tried.

**Test.** `LongCommitTest`, expected to fail.

# Sharing a snapshot opened a colleague's output

**Found by** a model, as tester of rights and quotas.

**How it showed.** Ann could not share Bob's output in her folder, but sharing a snapshot of the folder did.

**Cause.** A snapshot's own grants were added to every set of its readers.

**Fix.** The limits of what others own in it are kept apart, and no grant lifts them. They follow the folder until something leaves it, and are then stored.

**Test.** `WritersTest.herSnapshotKeepsTheLimitOfHisOutput`

**Cost.** The whole snapshot stays closed, and `share` says why. Snapshots that had diverged under 0.4.0 have lost those limits.

# A purge during a sync's listing stopped the leader

**Found by** a model, as tester of the store.

**How it showed.** Files were purged from a folder of 60,000 while `sync` listed it.

**Cause.** A listing is of one moment, but each page asks whether its files are lost. That looked up the parity group of an object that had left the table.

**Fix.** An object that has left the table is not lost.

**Test.** `ReadsTest.aSyncsListingOutlastsAPurgeBetweenItsPages`

**Cost.** None.

**On the way.** Of the other paged answers, only `fsck` consults the table, and it allowed for this.
